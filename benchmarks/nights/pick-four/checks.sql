-- The stored tickets are the history and the acknowledged sales.
SELECT count(*) FROM ticket HAVING count(*) <> :scale + (SELECT count(*) FROM sale WHERE is_committed);
SELECT count(*) FROM wager HAVING count(*) <> 2 * (SELECT count(*) FROM ticket);
SELECT serial, md5(serial::text), draw_no, terminal_no, sequence_no, price_cents, bet_code, digits, stake_cents FROM sale WHERE is_committed
EXCEPT ALL SELECT ticket_no, barcode, draw_no, terminal_no, sequence_no, price_cents, bet_code, digits, stake_cents
FROM ticket JOIN wager USING (ticket_no) WHERE board = 1;

SELECT serial FROM sale WHERE draw_no NOT IN (21, 22) OR draw_no = 21 AND start_nanos > (SELECT min(end_nanos) FROM sale WHERE draw_no = 22);
SELECT serial FROM sale s JOIN terminal t USING (terminal_no) JOIN bet_type b USING (bet_code)
WHERE (s.is_active, s.price_cents, s.payout_cents)
    IS DISTINCT FROM (t.is_active, 2 * stake_cents * (10100 + agent_no % 8 * 100) / 10000, stake_cents * odds);

-- Sequence numbers have no gaps, and each liability is the sum of the sales up to it.
SELECT serial FROM sale WHERE is_committed
QUALIFY sequence_no <> row_number() OVER (PARTITION BY terminal_no ORDER BY sequence_no)
    OR liability_cents <> sum(payout_cents) OVER (PARTITION BY draw_no, digits ORDER BY liability_cents);
FROM liability EXCEPT SELECT draw_no, digits, sum(payout_cents) FROM sale WHERE is_committed GROUP BY 1, 2;

SELECT ticket_no, prize_cents FROM ticket WHERE draw_no = 21
EXCEPT SELECT ticket_no, sum(stake_cents * odds) FILTER (substr(digits, first_digit, digit_count) = substr('4711', first_digit, digit_count))
FROM wager JOIN bet_type USING (bet_code) GROUP BY 1;
WITH expected AS (
    SELECT agent_no, 21, sum(price_cents), round(sum(price_cents * commission_percent * 0.01))
    FROM ticket JOIN terminal USING (terminal_no) JOIN agent USING (agent_no) WHERE draw_no = 21 GROUP BY 1)
(FROM expected EXCEPT ALL FROM agent_invoice) UNION ALL (FROM agent_invoice EXCEPT ALL FROM expected);

-- Each winning ticket that was presented is paid exactly once.
SELECT barcode, ticket_no, prize_cents, count(*) FILTER (is_committed), prize_cents IS NOT NULL FROM claim GROUP BY 1, 2, 3
EXCEPT SELECT barcode, ticket_no, prize_cents, (prize_cents IS NOT NULL)::integer, paid_at IS NOT NULL FROM ticket;

SELECT terminal_no, ticket_count, sales_cents FROM shift_total
EXCEPT SELECT m.terminal_no, count(ticket_no), coalesce(sum(price_cents), 0)
FROM terminal m LEFT JOIN ticket t ON t.terminal_no = m.terminal_no AND sold_at::date = date '2025-03-20' GROUP BY 1;
