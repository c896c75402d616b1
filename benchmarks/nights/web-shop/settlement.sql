UPDATE game_draws SET state = 'closed' WHERE round = 21;

UPDATE game_draws SET winning_numbers = ARRAY[game_id, 14, 19, 28, 40] WHERE round = 21;

INSERT INTO winnings
SELECT m.line_id, m.customer_id, m.draw_id, m.match_count, t.amount
FROM (SELECT l.id AS line_id, o.customer_id, o.draw_id, d.game_id,
             (SELECT count(*) FROM unnest(l.numbers) AS n WHERE n = ANY (d.winning_numbers)) AS match_count
      FROM game_draws d JOIN orders o ON o.draw_id = d.id JOIN order_lines l ON l.order_id = o.id
      WHERE d.state = 'closed') m
JOIN prize_tiers t ON t.game_id = m.game_id AND t.match_count = m.match_count;

-- Winners are paid into the wallets from which they go on buying.
UPDATE wallets SET balance = balance + w.amount
FROM (SELECT customer_id, sum(amount) AS amount FROM winnings GROUP BY customer_id) w
WHERE w.customer_id = wallets.customer_id;

UPDATE game_draws SET state = 'settled' WHERE state = 'closed';
