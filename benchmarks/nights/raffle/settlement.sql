UPDATE raffles SET is_on_sale = false WHERE month = 5;

INSERT INTO drawn_numbers
SELECT c.raffle_id, prize_rank, 1 + floor(random() * c.last_number)
FROM raffles r JOIN ticket_counters c USING (raffle_id), generate_series(1, 5) AS prize_rank
WHERE r.month = 5 AND c.last_number > 0;

-- The five tickets on either side of a drawn number get a consolation prize.
INSERT INTO awards
SELECT d.raffle_id, d.prize_rank, e.ticket_number, p.supporter_id, CASE WHEN e.ticket_number = d.ticket_number THEN 100000 / d.prize_rank ELSE 500 END
FROM drawn_numbers d
JOIN entries e ON e.raffle_id = d.raffle_id AND e.ticket_number BETWEEN d.ticket_number - 5 AND d.ticket_number + 5
JOIN payments p USING (payment_id);
