UPDATE draws SET state = 'closed' WHERE id = 2;

UPDATE draws SET numbers = (SELECT sum(1 << (6 * band + floor(random() * 6)::integer)) FROM generate_series(0, 4) AS band) WHERE id = 2;

INSERT INTO dividends
WITH matches AS (
    SELECT l.syndicate_id, count(*) AS match_count
    FROM draws d JOIN syndicates s ON s.draw_id = d.id JOIN syndicate_lines l ON l.syndicate_id = s.id, generate_series(0, 29) AS ball
    WHERE d.id = 2 AND (l.numbers & d.numbers & (1 << ball)) <> 0 GROUP BY l.syndicate_id, l.id HAVING count(*) >= 3),
prizes AS (SELECT syndicate_id, sum((match_count - 2) * 100000)::bigint AS prize_cents FROM matches GROUP BY 1)
SELECT h.id, p.prize_cents * h.quantity / s.sold_count FROM prizes p JOIN syndicates s ON s.id = p.syndicate_id JOIN shares h ON h.syndicate_id = s.id;

UPDATE draws SET state = 'settled' WHERE id = 2;
