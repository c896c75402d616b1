SELECT c.slug, a.ticket_number, s.email
FROM awards a JOIN raffles r USING (raffle_id) JOIN charities c USING (charity_id) JOIN supporters s USING (supporter_id)
WHERE a.prize_pence = 100000 ORDER BY 1;

SELECT c.cause, r.month, sum(p.amount_pence), count(DISTINCT p.supporter_id)
FROM payments p JOIN raffles r USING (raffle_id) JOIN charities c USING (charity_id) WHERE NOT r.is_on_sale GROUP BY 1, 2 ORDER BY 1, 2;

SELECT count(*), count(*) FILTER (WHERE p.quantity <> e.entry_count)
FROM payments p JOIN (SELECT payment_id, count(*) AS entry_count FROM entries GROUP BY 1) e USING (payment_id) WHERE p.raffle_id < 1000;

SELECT count(*) FILTER (WHERE ticket_number <> previous_number + 1), count(*)
FROM (SELECT ticket_number, lag(ticket_number, 1, 0) OVER (PARTITION BY raffle_id ORDER BY ticket_number) AS previous_number
      FROM entries WHERE raffle_id IN (SELECT raffle_id FROM raffles WHERE month = 5)) numbered;

SELECT r.raffle_id, latest.ticket_number, latest.payment_id
FROM raffles r, LATERAL (SELECT * FROM entries e WHERE e.raffle_id = r.raffle_id ORDER BY ticket_number DESC LIMIT 1) latest
WHERE r.month = 5 ORDER BY 1;

SELECT charity_count, count(*)
FROM (SELECT supporter_id, count(DISTINCT r.charity_id) AS charity_count FROM payments JOIN raffles r USING (raffle_id) WHERE r.month <= 5 GROUP BY 1) s
GROUP BY 1 ORDER BY 1;
