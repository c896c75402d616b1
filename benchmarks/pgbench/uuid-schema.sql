-- A history of :row_count rows with random uuid keys. PostgreSQL loads it in key order, which is
-- its fastest way; Lepanto loads it unordered, so that all of its segments overlap.
DROP TABLE IF EXISTS bench_vouchers;
CREATE TABLE bench_vouchers (
    voucher_id uuid PRIMARY KEY, owner_id bigint NOT NULL, amount_cents bigint NOT NULL,
    code text NOT NULL, claimed_at timestamp);
INSERT INTO bench_vouchers
SELECT md5(id::text)::uuid, id, id % 100000, md5((-id)::text), NULL
FROM generate_series(1, :row_count) AS id :load_order;
VACUUM ANALYZE bench_vouchers;
