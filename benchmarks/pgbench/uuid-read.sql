\set id random(1, :row_count)
SELECT owner_id, amount_cents, code FROM bench_vouchers WHERE voucher_id = md5(:id::text)::uuid;
