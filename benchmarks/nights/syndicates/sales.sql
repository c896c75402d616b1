\transaction purchase 75
\sample 0.5 SELECT secret FROM tokens ORDER BY member_id
\sample 0.5 SELECT id AS syndicate_id FROM syndicates WHERE draw_id > 1 ORDER BY id % 2000, id
\sample 1 SELECT n AS quantity FROM generate_series(1, 5) AS n ORDER BY n
BEGIN;
SELECT m.id AS member_id, m.is_active FROM tokens t JOIN members m ON m.id = t.member_id WHERE t.secret = :secret LIMIT 21;
\require is_active
SELECT s.share_price, d.state = 'open' AS is_open FROM syndicates s JOIN draws d ON d.id = s.draw_id WHERE s.id = :syndicate_id LIMIT 21;
\require is_open
INSERT INTO shares (syndicate_id, member_id, quantity, price) VALUES (:syndicate_id, :member_id, :quantity, :quantity * :share_price) RETURNING id AS share_id;
UPDATE syndicates SET sold_count = sold_count + :quantity WHERE id = :syndicate_id;
COMMIT;

\transaction view_lines 15
\sample 0.5 SELECT id AS syndicate_id FROM syndicates WHERE draw_id > 1 ORDER BY id % 2000, id
SELECT count(*) AS line_count, sum(numbers) AS checksum FROM syndicate_lines WHERE syndicate_id = :syndicate_id;

\transaction view_history 10
\sample 0 SELECT DISTINCT member_id FROM shares ORDER BY 1
SELECT count(*) AS share_count FROM shares h JOIN syndicates s ON s.id = h.syndicate_id WHERE h.member_id = :member_id AND s.draw_id = 1;
