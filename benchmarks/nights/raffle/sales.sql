\transaction entry 80
\sample 0.5 SELECT slug FROM charities ORDER BY charity_id
\sample 0.5 SELECT 'supporter' || 2 * n || '@example.com' AS email FROM generate_series(1, :scale / 10) AS n ORDER BY n
\sample 1 SELECT n AS quantity FROM generate_series(1, 11) AS n ORDER BY n
BEGIN;
SELECT bool_and(CASE name WHEN 'sales.enabled' THEN value = 'true' ELSE :quantity <= value::integer END) AS is_allowed
FROM settings WHERE name LIKE 'sales.%';
\require is_allowed
SELECT r.raffle_id FROM raffles r JOIN charities c USING (charity_id) WHERE c.slug = :slug AND r.is_on_sale ORDER BY r.month LIMIT 1;
SELECT :quantity * unit_pence AS amount_pence FROM price_breaks WHERE min_quantity <= :quantity ORDER BY min_quantity DESC LIMIT 1;
INSERT INTO supporters VALUES (:serial, :email, 1)
ON CONFLICT (email) DO UPDATE SET payment_count = supporters.payment_count + 1 RETURNING supporter_id;
INSERT INTO payments VALUES (:serial, :uuid, :supporter_id, :raffle_id, :quantity, :amount_pence);
UPDATE ticket_counters SET last_number = last_number + :quantity WHERE raffle_id = :raffle_id RETURNING last_number;
INSERT INTO entries SELECT :raffle_id, n, :serial FROM generate_series(:last_number - :quantity + 1, :last_number) AS n;
COMMIT;

\transaction receipt 10
\sample 0 SELECT provider_reference FROM payments ORDER BY 1 LIMIT 50000
SELECT s.email, min(e.ticket_number) AS first_number, max(e.ticket_number) AS last_number
FROM payments p JOIN supporters s USING (supporter_id) JOIN entries e USING (payment_id)
WHERE p.provider_reference = :provider_reference GROUP BY s.email;

\transaction progress 10
\sample 0.5 SELECT raffle_id, last_number AS initial_number FROM ticket_counters WHERE raffle_id BETWEEN 800 AND 999 ORDER BY 1
SELECT coalesce(max(ticket_number), 0) AS sold_count FROM entries WHERE raffle_id = :raffle_id;
