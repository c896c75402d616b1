-- A platform on which 200 charities each run a monthly raffle with consecutively numbered tickets. Keys are natural
-- and composite, and no table has a distribution clause. Months 1 to 4 are past, and 5 and 6 are on sale.
CREATE TABLE charities (charity_id integer PRIMARY KEY, slug text NOT NULL UNIQUE, cause text NOT NULL);
CREATE TABLE raffles (
    raffle_id integer PRIMARY KEY, charity_id integer NOT NULL, month integer NOT NULL, is_on_sale boolean NOT NULL,
    UNIQUE (charity_id, month));
CREATE TABLE ticket_counters (raffle_id integer PRIMARY KEY, last_number integer NOT NULL);
CREATE TABLE price_breaks (min_quantity integer PRIMARY KEY, unit_pence integer NOT NULL);
CREATE TABLE settings (name text PRIMARY KEY, value text NOT NULL);
CREATE TABLE supporters (supporter_id bigint PRIMARY KEY, email text NOT NULL UNIQUE, payment_count integer NOT NULL);
CREATE TABLE payments (
    payment_id bigint PRIMARY KEY, provider_reference uuid NOT NULL UNIQUE, supporter_id bigint NOT NULL,
    raffle_id integer NOT NULL, quantity integer NOT NULL, amount_pence integer NOT NULL);
CREATE TABLE entries (raffle_id integer, ticket_number integer, payment_id bigint NOT NULL, PRIMARY KEY (raffle_id, ticket_number));
CREATE TABLE drawn_numbers (raffle_id integer, prize_rank integer, ticket_number integer NOT NULL, PRIMARY KEY (raffle_id, prize_rank));
CREATE TABLE awards (
    raffle_id integer, prize_rank integer, ticket_number integer, supporter_id bigint NOT NULL, prize_pence integer NOT NULL,
    PRIMARY KEY (raffle_id, prize_rank, ticket_number));

INSERT INTO charities SELECT n, 'charity-' || n, (ARRAY['health', 'animals', 'sport', 'arts'])[1 + n % 4] FROM generate_series(0, 199) AS n;
INSERT INTO raffles SELECT (month - 1) * 200 + charity_id, charity_id, month, month >= 5 FROM charities, generate_series(1, 6) AS month;
INSERT INTO price_breaks VALUES (1, 200), (3, 180), (5, 160), (10, 150);
INSERT INTO settings VALUES ('sales.enabled', 'true'), ('sales.max_quantity', '10'), ('mail.sender', 'raffle@example.com');
INSERT INTO supporters SELECT n, 'supporter' || n || '@example.com', 0 FROM generate_series(1, :scale / 10) AS n;
INSERT INTO payments
SELECT n, gen_random_uuid(), 1 + floor(power(random(), 2) * (:scale / 10)), (n - 1) * 5 / :scale * 200 + floor(power(random(), 2) * 200), 3, 540
FROM generate_series(1::bigint, :scale) AS n;
INSERT INTO entries
SELECT raffle_id, row_number() OVER (PARTITION BY raffle_id ORDER BY payment_id), payment_id FROM payments, generate_series(1, 3);
INSERT INTO ticket_counters SELECT raffle_id, count(payment_id) FROM raffles LEFT JOIN entries USING (raffle_id) GROUP BY 1;

BEGIN;
CREATE INDEX ON entries (payment_id);
COMMIT;
