\set id random(1000000000, 9000000000000000000)
INSERT INTO bench_vouchers VALUES (md5(:id::text)::uuid, 1, 1000, md5(:id::text), NULL);
