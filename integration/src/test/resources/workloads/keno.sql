-- One row for each picked number, text keys, and tickets that play several consecutive draws.
CREATE TABLE keno_tickets (serial text PRIMARY KEY, first_draw integer NOT NULL, draw_count smallint NOT NULL,
                           spots smallint NOT NULL, stake numeric(7, 2) NOT NULL, terminal varchar(12) NOT NULL);
CREATE TABLE keno_picks (serial text, number smallint, PRIMARY KEY (serial, number));
CREATE TABLE keno_results (draw integer, number smallint, PRIMARY KEY (draw, number));
CREATE TABLE keno_paytable (spots smallint, hits smallint, factor numeric(10, 1), PRIMARY KEY (spots, hits));
INSERT INTO keno_tickets
SELECT 'K-' || to_char(i, 'FM000000000') || '-' || upper(to_hex(i * 31 % 256)), 1 + i % 200, 1 + i % 7 % 5, 2 + i % 9 % 7, 0.5 * (1 + i % 11), 'T' || i * 17 % 900
FROM generate_series(1, :rows / 4) i;
INSERT INTO keno_picks
SELECT serial, 1 + (split_part(serial, '-', 2)::bigint * 2654435761 % 1000003 + 7 * k) % 80
FROM keno_tickets, generate_series(1, spots) k;
INSERT INTO keno_results SELECT d, 1 + (d * d + 3 * k) % 80 FROM generate_series(1, 205) d, generate_series(1, 20) k;
INSERT INTO keno_paytable SELECT s, h, power(3, h)::numeric / s FROM generate_series(2, 8) s, generate_series(2, 8) h WHERE h <= s AND 2 * h >= s;
CREATE TABLE keno_wins AS
SELECT t.serial, r.draw, count(*)::smallint AS hits, t.spots, t.stake
FROM keno_tickets t JOIN keno_picks p USING (serial)
JOIN keno_results r ON r.number = p.number AND r.draw BETWEEN t.first_draw AND t.first_draw + t.draw_count - 1
GROUP BY t.serial, r.draw HAVING count(*) >= 2;
SELECT draw, count(*), sum(stake * factor) FROM keno_wins NATURAL JOIN keno_paytable GROUP BY draw ORDER BY 3 DESC, 1 LIMIT 10;
SELECT d, count(*), sum(stake) FROM keno_tickets, generate_series(first_draw, first_draw + draw_count - 1) d GROUP BY d ORDER BY d LIMIT 20;
SELECT d.draw, count(t.serial), coalesce(sum(t.stake), 0)
FROM (SELECT DISTINCT draw FROM keno_results) d
LEFT JOIN keno_tickets t ON d.draw >= t.first_draw AND d.draw < t.first_draw + t.draw_count GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM keno_tickets t
WHERE 50 BETWEEN first_draw AND first_draw + draw_count - 1
  AND NOT EXISTS (SELECT 1 FROM keno_picks p WHERE p.serial = t.serial AND p.number NOT IN (SELECT number FROM keno_results WHERE draw = 50));
SELECT hits, count(*) FROM (
  SELECT (SELECT count(*) FROM keno_picks p JOIN keno_results r USING (number) WHERE p.serial = t.serial AND r.draw = t.first_draw) AS hits
  FROM keno_tickets t) h GROUP BY hits ORDER BY hits;
SELECT a.number, b.number, count(*) FROM keno_picks a JOIN keno_picks b ON a.serial = b.serial AND a.number < b.number
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
SELECT combination, count(*) FROM (SELECT string_agg(number::text, '-' ORDER BY number) AS combination FROM keno_picks GROUP BY serial) c
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT picks, count(*) FROM (SELECT array_agg(number ORDER BY number) AS picks FROM keno_picks GROUP BY serial) c GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
SELECT number, max(gap) FROM (SELECT number, draw - lag(draw) OVER (PARTITION BY number ORDER BY draw) AS gap FROM keno_results) g GROUP BY 1 ORDER BY 1;
SELECT serial FROM keno_picks WHERE number = 7 INTERSECT SELECT serial FROM keno_picks WHERE number = 14
EXCEPT SELECT serial FROM keno_wins ORDER BY 1 LIMIT 10;
SELECT terminal, count(*) FROM keno_tickets WHERE serial ~ '^K-0+1[0-9]*-(A|F)' OR serial ILIKE '%-ff' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
SELECT count(*) FROM keno_tickets WHERE serial LIKE 'K-00000012%';
DELETE FROM keno_picks p USING keno_tickets t WHERE p.serial = t.serial AND t.first_draw + t.draw_count <= 20;
SELECT count(*) FROM keno_tickets t LEFT JOIN keno_picks p ON p.serial = t.serial WHERE p.serial IS NULL;
