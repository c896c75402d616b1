-- An online 5-of-40 lottery as an object-relational mapper would define it: random uuid keys, an index
-- for each association, and no distribution clause. Each game has 20 past draws and two open ones.
CREATE TABLE games (id integer PRIMARY KEY, code text NOT NULL UNIQUE, line_price numeric(8, 2) NOT NULL);
CREATE TABLE game_draws (
    id integer PRIMARY KEY, game_id integer NOT NULL, round integer NOT NULL, closes_at timestamp NOT NULL,
    state text NOT NULL, winning_numbers integer[]);
CREATE TABLE prize_tiers (id integer PRIMARY KEY, game_id integer NOT NULL, match_count integer NOT NULL, amount numeric(12, 2) NOT NULL);
CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, country text NOT NULL, weekly_limit numeric(10, 2) NOT NULL);
CREATE TABLE wallets (customer_id bigint PRIMARY KEY, balance numeric(12, 2) NOT NULL CHECK (balance >= 0), version integer NOT NULL);
CREATE TABLE daily_spending (customer_id bigint, day date, amount numeric(12, 2) NOT NULL, PRIMARY KEY (customer_id, day));
CREATE TABLE orders (
    id uuid PRIMARY KEY, customer_id bigint NOT NULL, draw_id integer NOT NULL, total numeric(10, 2) NOT NULL,
    created_at timestamp NOT NULL DEFAULT localtimestamp);
CREATE TABLE order_lines (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), order_id uuid NOT NULL, numbers integer[] NOT NULL);
CREATE TABLE winnings (
    line_id uuid PRIMARY KEY, customer_id bigint NOT NULL, draw_id integer NOT NULL, match_count integer NOT NULL,
    amount numeric(12, 2) NOT NULL);

INSERT INTO games VALUES (1, 'LOTTO', 2.50), (2, 'MINI', 1.00), (3, 'DAILY', 1.50);
INSERT INTO game_draws
SELECT round * 10 + id, id, round, timestamp '2025-01-04 20:00' + round * interval '7 days',
       CASE WHEN round <= 20 THEN 'settled' ELSE 'open' END, NULL
FROM games, generate_series(1, 22) AS round;
INSERT INTO prize_tiers
SELECT id * 10 + match_count, id, match_count, line_price * (CASE match_count WHEN 3 THEN 4 WHEN 4 THEN 80 ELSE 5000 END)
FROM games, generate_series(3, 5) AS match_count;
INSERT INTO customers
SELECT n, 'customer' || n || '@example.com', (ARRAY['DE', 'FR', 'ES', 'IT', 'PL', 'SE'])[1 + n % 6], CASE WHEN n % 10 = 0 THEN 40 ELSE 50000 END
FROM generate_series(1, :scale / 10) AS n;
INSERT INTO wallets SELECT id, CASE WHEN id % 7 = 0 THEN 10 ELSE 100000 END, 0 FROM customers;
INSERT INTO daily_spending SELECT id, date '2025-05-31' - age, 5 FROM customers, generate_series(2, 10, 4) AS age;
INSERT INTO orders
SELECT gen_random_uuid(), 1 + floor(power(random(), 1.5) * (:scale / 10)), (1 + n % 21) * 10 + 1 + n / 21 % 3, 2 + n % 4,
       timestamp '2025-01-04 20:00' + (n % 21 + random()) * interval '7 days'
FROM generate_series(1, :scale) AS n;
INSERT INTO order_lines (order_id, numbers)
SELECT id, CASE WHEN random() < 0.05 THEN ARRAY[7, 14, 21, 28, 35]
                ELSE ARRAY[1 + floor(random() * 8), 9 + floor(random() * 8), 17 + floor(random() * 8),
                           25 + floor(random() * 8), 33 + floor(random() * 8)]::integer[] END
FROM orders, generate_series(1, 2);

BEGIN;
CREATE INDEX ON game_draws (game_id);
CREATE INDEX ON orders (customer_id, created_at);
CREATE INDEX ON orders (draw_id);
CREATE INDEX ON order_lines (order_id);
CREATE INDEX ON winnings (customer_id);
COMMIT;
