-- The stored shares are the history and the acknowledged ones.
SELECT count(*) FROM shares HAVING count(*) <> :scale + (SELECT count(*) FROM purchase WHERE is_committed);
SELECT share_id, syndicate_id, member_id, quantity, quantity * 2.5 FROM purchase WHERE is_committed EXCEPT ALL FROM shares;
SELECT syndicate_id, sum(quantity) FROM shares GROUP BY 1 EXCEPT SELECT id, sold_count FROM syndicates;
SELECT secret, member_id, is_active FROM purchase EXCEPT SELECT secret, member_id, is_active FROM tokens JOIN members ON id = member_id;

-- Only draw 2 closes, and it stays closed.
SELECT serial FROM purchase WHERE is_committed <> (is_active AND is_open) OR (NOT is_open AND syndicate_id >= 4000);
SELECT serial FROM purchase WHERE is_open AND syndicate_id < 4000 AND start_nanos > (SELECT min(end_nanos) FROM purchase WHERE NOT is_open);

WITH prizes AS (
    SELECT syndicate_id, sold_count, sum((bit_count(l.numbers & d.numbers) - 2)::bigint * 100000) AS prize_cents
    FROM syndicate_lines l JOIN syndicates s ON s.id = syndicate_id JOIN draws d ON d.id = draw_id
    WHERE d.id = 2 AND bit_count(l.numbers & d.numbers) >= 3 GROUP BY 1, 2),
expected AS (SELECT id, prize_cents * quantity // sold_count FROM prizes JOIN shares USING (syndicate_id))
(FROM expected EXCEPT ALL FROM dividends) UNION ALL (FROM dividends EXCEPT ALL FROM expected);

SELECT syndicate_id, line_count, checksum FROM view_lines EXCEPT SELECT syndicate_id, count(*), sum(numbers) FROM syndicate_lines GROUP BY 1;
SELECT member_id, share_count FROM view_history EXCEPT SELECT member_id, count(*) FILTER (syndicate_id < 2000) FROM shares GROUP BY 1;
