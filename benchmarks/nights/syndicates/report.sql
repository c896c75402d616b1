SELECT m.username, sum(d.amount_cents) FROM dividends d JOIN shares h ON h.id = d.share_id JOIN members m ON m.id = h.member_id
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;

SELECT s.draw_id, sum(h.price), count(DISTINCT h.member_id) FROM shares h JOIN syndicates s ON s.id = h.syndicate_id WHERE s.draw_id < 3 GROUP BY 1 ORDER BY 1;

SELECT count(*) FROM syndicates s WHERE draw_id < 3 AND sold_count <> (SELECT coalesce(sum(quantity), 0) FROM shares WHERE syndicate_id = s.id);

SELECT count(*) FROM members m
WHERE EXISTS (SELECT 1 FROM shares h JOIN syndicates s ON s.id = h.syndicate_id WHERE h.member_id = m.id AND s.draw_id = 1)
  AND NOT EXISTS (SELECT 1 FROM shares h JOIN syndicates s ON s.id = h.syndicate_id WHERE h.member_id = m.id AND s.draw_id = 2);
