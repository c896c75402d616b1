-- The range-* scripts read a few rows of range_rows by its primary key, alone or for each of 1,000 probes.
DROP TABLE IF EXISTS range_rows, range_probes;
CREATE TABLE range_rows (id bigint PRIMARY KEY, amount bigint NOT NULL, owner_id bigint NOT NULL);
CREATE TABLE range_probes (probe_id bigint PRIMARY KEY, first_id bigint NOT NULL, other_id bigint NOT NULL);
INSERT INTO range_rows SELECT n, n % 1000, n * 7919 % 1000003 FROM generate_series(1::bigint, 10000000) AS n;
INSERT INTO range_probes SELECT n, n * 2654435761 % 10000000, n * 40503777 % 10000000 FROM generate_series(1::bigint, 1000) AS n;
ANALYZE range_rows, range_probes;
