-- A four-digit numbers game with fixed odds, sold in shops. Its administrator has replicated the small tables.
-- Draws 1 to 20 are past, and 21 and 22 are open.
CREATE TABLE draw (draw_no integer PRIMARY KEY, draw_date date NOT NULL, status char(1) NOT NULL, result char(4)) DISTRIBUTED REPLICATED;
CREATE TABLE bet_type (bet_code varchar(8) PRIMARY KEY, first_digit integer NOT NULL, digit_count integer NOT NULL, odds integer NOT NULL) DISTRIBUTED REPLICATED;
CREATE TABLE tax_rate (state_code char(2), valid_from date, basis_points integer NOT NULL, PRIMARY KEY (state_code, valid_from)) DISTRIBUTED REPLICATED;
CREATE TABLE agent (agent_no integer PRIMARY KEY, name varchar(40) NOT NULL, state_code char(2) NOT NULL, commission_percent numeric(4, 2) NOT NULL);
CREATE TABLE terminal (terminal_no integer PRIMARY KEY, agent_no integer NOT NULL, is_active boolean NOT NULL, last_sequence_no integer NOT NULL);
CREATE TABLE liability (draw_no integer, digits char(4), payout_cents bigint NOT NULL, PRIMARY KEY (draw_no, digits));
CREATE TABLE ticket (
    ticket_no bigint PRIMARY KEY, barcode varchar(32) NOT NULL UNIQUE, draw_no integer NOT NULL, terminal_no integer NOT NULL,
    sequence_no integer NOT NULL, price_cents integer NOT NULL, sold_at timestamp NOT NULL,
    prize_cents bigint, paid_at timestamp);
CREATE TABLE wager (
    ticket_no bigint, board smallint, bet_code varchar(8) NOT NULL, digits char(4) NOT NULL, stake_cents integer NOT NULL,
    PRIMARY KEY (ticket_no, board));
CREATE TABLE agent_invoice (
    agent_no integer, draw_no integer, sales_cents bigint NOT NULL, commission_cents bigint NOT NULL, PRIMARY KEY (agent_no, draw_no));

INSERT INTO draw
SELECT n, date '2025-03-01' + n, CASE WHEN n <= 20 THEN 'P' ELSE 'O' END, CASE WHEN n <= 20 THEN lpad((n * 487)::text, 4, '0') END
FROM generate_series(1, 22) AS n;
INSERT INTO bet_type VALUES ('STRAIGHT', 1, 4, 5000), ('FRONT3', 1, 3, 500), ('BACK3', 2, 3, 500), ('FRONT2', 1, 2, 50), ('BACK2', 3, 2, 50);
INSERT INTO tax_rate
SELECT 'S' || state, make_date(year, 1, 1), 100 * state + 50 * (year - 2023) FROM generate_series(0, 7) AS state, generate_series(2023, 2026) AS year;
INSERT INTO agent SELECT n, 'Agent ' || n, 'S' || n % 8, 5 + n % 4 * 0.25 FROM generate_series(1, 4000) AS n;
INSERT INTO terminal SELECT n, 1 + n % 4000, n % 200 <> 0, 0 FROM generate_series(1, 10000) AS n;
INSERT INTO ticket
SELECT n, md5(n::text), 1 + (n - 1) * 21 / :scale, 1 + floor(power(random(), 2) * 10000), 0, 210,
       timestamp '2025-03-01' + (n * 21.0 / :scale)::float8 * interval '1 day', CASE WHEN n % 20 = 0 AND n * 21 < :scale * 20 THEN 5000 END, NULL
FROM generate_series(1::bigint, :scale) AS n;
INSERT INTO wager
SELECT ticket_no, board, (ARRAY['STRAIGHT', 'FRONT3', 'BACK3', 'FRONT2', 'BACK2'])[1 + floor(power(random(), 2) * 5)::integer],
       lpad((floor(power(random(), 3) * 10000)::integer * 1111 % 10000)::text, 4, '0'), 100
FROM ticket, generate_series(1, 2) AS board;

BEGIN;
CREATE INDEX ON ticket (terminal_no, sold_at);
COMMIT;
