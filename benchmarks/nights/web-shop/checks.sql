-- The stored orders are the history and the acknowledged checkouts.
SELECT count(*) FROM orders HAVING count(*) <> :scale + (SELECT count(*) FROM checkout WHERE is_committed);
SELECT count(*) FROM order_lines HAVING count(*) <> 2 * (SELECT count(*) FROM orders);
SELECT uuid, customer_id, draw_id, total FROM checkout WHERE is_committed EXCEPT ALL SELECT id, customer_id, draw_id, total FROM orders;
SELECT uuid, unnest([first_numbers, second_numbers]) FROM checkout WHERE is_committed EXCEPT ALL SELECT order_id, numbers FROM order_lines;

-- A checkout gets the price of its game, and never an earlier draw than one that had ended before it began.
SELECT code, draw_id, total FROM checkout
EXCEPT SELECT code, d.id, 2 * line_price FROM games g JOIN game_draws d ON d.game_id = g.id WHERE round > 20;
SELECT uuid FROM checkout WHERE draw_id < 220 AND start_nanos > (SELECT min(end_nanos) FROM checkout WHERE draw_id > 220);

-- Each checkout of a customer saw all earlier ones.
SELECT uuid FROM checkout JOIN customers c ON c.id = customer_id WHERE is_committed
WINDOW earlier AS (PARTITION BY customer_id ORDER BY version)
QUALIFY version + 1 <> row_number() OVER earlier OR spent + total <> 10 + sum(total) OVER earlier OR spent + total > weekly_limit;
SELECT customer_id, sum(total) FROM checkout WHERE is_committed GROUP BY 1
EXCEPT SELECT customer_id, amount FROM daily_spending WHERE day = date '2025-05-31';
SELECT customer_id FROM wallets w
WHERE balance <> CASE WHEN customer_id % 7 = 0 THEN 10 ELSE 100000 END
    - (SELECT coalesce(sum(total), 0) FROM checkout c WHERE is_committed AND c.customer_id = w.customer_id)
    + (SELECT coalesce(sum(amount), 0) FROM winnings p WHERE p.customer_id = w.customer_id);

WITH expected AS (
    SELECT l.id, o.customer_id, o.draw_id, t.match_count, t.amount
    FROM order_lines l JOIN orders o ON o.id = l.order_id JOIN game_draws d ON d.id = o.draw_id
    JOIN prize_tiers t ON t.game_id = d.game_id AND t.match_count = len(list_intersect(l.numbers, d.winning_numbers))
    WHERE d.round = 21)
(FROM expected EXCEPT ALL FROM winnings) UNION ALL (FROM winnings EXCEPT ALL FROM expected);

SELECT order_id, total, round, line_count FROM view_order EXCEPT SELECT id, total, draw_id / 10, 2 FROM orders;
SELECT customer_id, order_id FROM list_orders
EXCEPT SELECT c.id, arg_max(o.id, o.created_at)
FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.created_at < timestamp '2025-06-01' GROUP BY 1;
