\transaction sale 90
\sample 0.5 SELECT terminal_no FROM terminal ORDER BY 1
\sample 0.7 SELECT lpad((n * 1111 % 10000)::text, 4, '0') AS digits FROM generate_series(0, 9999) AS n ORDER BY n
\sample 1 SELECT bet_code FROM bet_type ORDER BY odds DESC, 1
\sample 1 SELECT 50 * n AS stake_cents FROM generate_series(1, 4) AS n ORDER BY n
BEGIN;
SELECT min(draw_no) AS draw_no FROM draw WHERE status = 'O';
SELECT t.is_active, 2 * :stake_cents * (10000 + r.basis_points) / 10000 AS price_cents, :stake_cents * b.odds AS payout_cents
FROM terminal t JOIN agent a USING (agent_no) JOIN tax_rate r USING (state_code), bet_type b
WHERE t.terminal_no = :terminal_no AND b.bet_code = :bet_code
  AND r.valid_from = (SELECT max(valid_from) FROM tax_rate WHERE state_code = a.state_code AND valid_from <= date '2025-03-22');
\require is_active
UPDATE terminal SET last_sequence_no = last_sequence_no + 1 WHERE terminal_no = :terminal_no RETURNING last_sequence_no AS sequence_no;
INSERT INTO ticket (ticket_no, barcode, draw_no, terminal_no, sequence_no, price_cents, sold_at)
VALUES (:serial, md5(:serial::text), :draw_no, :terminal_no, :sequence_no, :price_cents, localtimestamp);
INSERT INTO wager VALUES (:serial, 1, :bet_code, :digits, :stake_cents);
INSERT INTO wager VALUES (:serial, 2, 'BACK2', :digits, :stake_cents);
INSERT INTO liability AS l VALUES (:draw_no, :digits, :payout_cents)
ON CONFLICT (draw_no, digits) DO UPDATE SET payout_cents = l.payout_cents + excluded.payout_cents
RETURNING l.payout_cents AS liability_cents, l.payout_cents <= 50000000 AS is_within_limit;
\require is_within_limit
COMMIT;

\transaction claim 7
\sample 0.5 SELECT barcode FROM ticket WHERE draw_no = 20 AND ticket_no % 10 = 0 ORDER BY 1 LIMIT 50000
BEGIN;
SELECT t.ticket_no, t.prize_cents, d.status = 'P' AND t.prize_cents > 0 AND t.paid_at IS NULL AS is_payable
FROM ticket t JOIN draw d USING (draw_no) WHERE t.barcode = :barcode;
\require is_payable
UPDATE ticket SET paid_at = localtimestamp WHERE ticket_no = :ticket_no;
COMMIT;

\transaction shift_total 3
\sample 0 SELECT terminal_no FROM terminal
SELECT count(*) AS ticket_count, coalesce(sum(price_cents), 0) AS sales_cents
FROM ticket WHERE terminal_no = :terminal_no AND sold_at >= timestamp '2025-03-20' AND sold_at < timestamp '2025-03-21';
