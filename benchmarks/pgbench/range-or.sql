SELECT count(*), sum(amount) FROM range_probes JOIN range_rows ON id = first_id OR id = other_id;
