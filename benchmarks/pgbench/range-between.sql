SELECT count(*), sum(amount) FROM range_probes JOIN range_rows ON id BETWEEN first_id AND first_id + 9;
