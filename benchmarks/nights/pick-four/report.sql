SELECT a.state_code, count(*), sum(t.price_cents), count(t.prize_cents), coalesce(sum(t.prize_cents), 0)
FROM ticket t JOIN terminal USING (terminal_no) JOIN agent a USING (agent_no)
WHERE t.draw_no = 21 GROUP BY ROLLUP (a.state_code) ORDER BY 1 NULLS LAST;

SELECT w.digits, count(*), sum(w.stake_cents::bigint * b.odds) AS payout_cents
FROM wager w JOIN ticket t USING (ticket_no) JOIN bet_type b USING (bet_code)
WHERE t.draw_no <= 21 GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20;

SELECT * FROM (
    SELECT a.state_code, a.name, i.sales_cents, rank() OVER (PARTITION BY a.state_code ORDER BY i.sales_cents DESC) AS sales_rank
    FROM agent_invoice i JOIN agent a USING (agent_no) WHERE i.draw_no = 21) ranked
WHERE sales_rank <= 3 ORDER BY state_code, sales_rank, name;

SELECT extract(hour FROM sold_at), count(*), count(DISTINCT terminal_no) FROM ticket WHERE draw_no <= 21 GROUP BY 1 ORDER BY 1;

SELECT terminal_no, count(*), count(prize_cents) FROM ticket WHERE draw_no <= 21
GROUP BY 1 HAVING count(prize_cents) * 10 > count(*) ORDER BY 3 DESC, 1 LIMIT 25;

SELECT d.draw_date, w.bet_code, sum(w.stake_cents)
FROM draw d JOIN ticket t USING (draw_no) JOIN wager w USING (ticket_no) WHERE d.status = 'P' GROUP BY 1, 2 ORDER BY 1, 2;
