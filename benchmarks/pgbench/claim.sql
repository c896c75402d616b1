\set purchase_id random(1, 4000000)
UPDATE bench_prizes SET claimed_at = localtimestamp
WHERE purchase_id = :purchase_id AND line_number = 1 AND claimed_at IS NULL
RETURNING prize_cents;
