-- :row_count tickets with a unique barcode, which is unrelated to the distribution key.
DROP TABLE IF EXISTS bench_coded_tickets, bench_indexed_rows, bench_plain_rows, bench_row_codes;
CREATE TABLE bench_coded_tickets (
    ticket_id bigint PRIMARY KEY, barcode bigint NOT NULL, numbers bigint NOT NULL, stake_cents integer NOT NULL);
INSERT INTO bench_coded_tickets
SELECT id, id * 2654435761 % 4294967311, id * id % 13983816, 200 FROM generate_series(1::bigint, :row_count) AS id;
BEGIN;
CREATE UNIQUE INDEX ON bench_coded_tickets (barcode);
COMMIT;
VACUUM ANALYZE bench_coded_tickets;

CREATE TABLE bench_indexed_rows (id bigint PRIMARY KEY, code bigint NOT NULL UNIQUE);
CREATE TABLE bench_plain_rows (id bigint PRIMARY KEY, code bigint NOT NULL);
CREATE TABLE bench_row_codes (code bigint PRIMARY KEY, id bigint NOT NULL);
