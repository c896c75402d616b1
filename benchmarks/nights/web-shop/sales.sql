\transaction checkout 85
\sample 0.7 SELECT id AS customer_id FROM customers ORDER BY id
\sample 1 SELECT code FROM games ORDER BY id
\sample 0.8 SELECT ARRAY[1 + n % 8, 9 + n / 8 % 8, 17 + n / 64 % 8, 25 + n / 512 % 8, 33 + n / 4096] AS first_numbers FROM generate_series(0, 32767) AS n
\sample 0 SELECT ARRAY[1 + n % 8, 9 + n / 8 % 8, 17 + n / 64 % 8, 25 + n / 512 % 8, 33 + n / 4096] AS second_numbers FROM generate_series(0, 32767) AS n
BEGIN;
SELECT d.id AS draw_id, 2 * g.line_price AS total
FROM game_draws d JOIN games g ON g.id = d.game_id
WHERE g.code = :code AND d.state = 'open' ORDER BY d.closes_at LIMIT 1;
SELECT coalesce(sum(s.amount), 0) AS spent, coalesce(sum(s.amount), 0) + :total <= c.weekly_limit AS is_within_limit
FROM customers c LEFT JOIN daily_spending s ON s.customer_id = c.id AND s.day > date '2025-05-31' - 7
WHERE c.id = :customer_id GROUP BY c.weekly_limit;
\require is_within_limit
SELECT balance, version, balance >= :total AS is_covered FROM wallets WHERE customer_id = :customer_id FOR UPDATE;
\require is_covered
INSERT INTO orders (id, customer_id, draw_id, total) VALUES (:uuid, :customer_id, :draw_id, :total);
INSERT INTO order_lines (order_id, numbers) VALUES (:uuid, :first_numbers), (:uuid, :second_numbers);
UPDATE wallets SET balance = :balance - :total, version = :version + 1 WHERE customer_id = :customer_id;
INSERT INTO daily_spending VALUES (:customer_id, date '2025-05-31', :total)
ON CONFLICT (customer_id, day) DO UPDATE SET amount = daily_spending.amount + excluded.amount;
COMMIT;

\transaction view_order 10
\sample 0 SELECT id AS order_id FROM orders ORDER BY id LIMIT 50000
SELECT o.total, d.round, count(*) AS line_count
FROM orders o JOIN game_draws d ON d.id = o.draw_id JOIN order_lines l ON l.order_id = o.id
WHERE o.id = :order_id GROUP BY o.total, d.round;

\transaction list_orders 5
\sample 0 SELECT id AS customer_id FROM customers
SELECT id AS order_id, total FROM orders
WHERE customer_id = :customer_id AND created_at < timestamp '2025-06-01' ORDER BY created_at DESC LIMIT 10;
