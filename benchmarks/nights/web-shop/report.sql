SELECT g.code, w.match_count, count(*), sum(w.amount)
FROM winnings w JOIN game_draws d ON d.id = w.draw_id JOIN games g ON g.id = d.game_id
GROUP BY 1, 2 ORDER BY 1, 2;

SELECT c.country, count(*), count(DISTINCT o.customer_id), sum(o.total)
FROM orders o JOIN customers c ON c.id = o.customer_id JOIN game_draws d ON d.id = o.draw_id
WHERE d.round = 21 GROUP BY 1 ORDER BY 1;

SELECT d.round, sum(o.total), sum(o.total) - lag(sum(o.total)) OVER (ORDER BY d.round)
FROM orders o JOIN game_draws d ON d.id = o.draw_id WHERE d.state = 'settled' GROUP BY 1 ORDER BY 1;

SELECT number, count(*)
FROM (SELECT unnest(l.numbers) AS number
      FROM order_lines l JOIN orders o ON o.id = l.order_id JOIN game_draws d ON d.id = o.draw_id
      WHERE d.state = 'settled') picks
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

SELECT c.email, s.spent, coalesce((SELECT sum(w.amount) FROM winnings w WHERE w.customer_id = c.id), 0)
FROM (SELECT customer_id, sum(total) AS spent FROM orders WHERE draw_id < 220 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50) s
JOIN customers c ON c.id = s.customer_id ORDER BY s.spent DESC, c.id;

SELECT count(*) FROM customers c
WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.draw_id BETWEEN 201 AND 203)
  AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.draw_id BETWEEN 211 AND 213);
