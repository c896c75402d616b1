\set id random(1, :row_count)
UPDATE bench_vouchers SET claimed_at = localtimestamp
WHERE voucher_id = md5(:id::text)::uuid AND claimed_at IS NULL
RETURNING amount_cents;
