-- The tables of the pgbench scripts. With -v distribution= they are plain PostgreSQL.
DROP TABLE IF EXISTS bench_draws, bench_purchases, bench_tickets, bench_accounts, bench_prizes,
    bench_raffle_entries;

CREATE TABLE bench_draws (draw_id integer PRIMARY KEY, status text NOT NULL) :distribution;
CREATE TABLE bench_purchases (
    purchase_id bigint PRIMARY KEY, draw_id integer NOT NULL, retailer_id integer NOT NULL,
    terminal_id integer NOT NULL, player_id bigint, amount_cents integer NOT NULL,
    sold_at timestamp NOT NULL);
CREATE TABLE bench_tickets (
    purchase_id bigint, line_number smallint, draw_id integer NOT NULL, numbers bigint NOT NULL,
    stake_cents integer NOT NULL, receipt bytea, PRIMARY KEY (purchase_id, line_number));
CREATE TABLE bench_accounts (
    player_id bigint PRIMARY KEY, balance_cents bigint NOT NULL CHECK (balance_cents >= 0));
CREATE TABLE bench_prizes (
    purchase_id bigint, line_number smallint, prize_cents bigint NOT NULL, claimed_at timestamp,
    PRIMARY KEY (purchase_id, line_number));
CREATE TABLE bench_raffle_entries (serial_number bigint PRIMARY KEY, purchase_id bigint NOT NULL);

INSERT INTO bench_draws VALUES (41, 'open');
INSERT INTO bench_accounts SELECT id, 1000000000 FROM generate_series(1, 1000000) AS id;
INSERT INTO bench_prizes SELECT id, 1, 1000, NULL FROM generate_series(1, 4000000) AS id;
VACUUM ANALYZE bench_draws, bench_accounts, bench_prizes;
