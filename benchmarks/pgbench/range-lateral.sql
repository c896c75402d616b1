SELECT sum(total) FROM range_probes, LATERAL (SELECT sum(amount) AS total FROM range_rows WHERE id BETWEEN first_id AND first_id + 9) totals;
