-- Five numbers and a bonus ball in separate columns, uuid keys, and prize tiers in a table.
CREATE TABLE pb_draws (draw_date date PRIMARY KEY, n1 smallint, n2 smallint, n3 smallint, n4 smallint, n5 smallint,
                       bonus smallint, multiplier smallint NOT NULL DEFAULT 2, jackpot numeric(14, 2));
CREATE TABLE pb_tiers (matched smallint, has_bonus boolean, prize numeric(12, 2), label varchar(20), PRIMARY KEY (matched, has_bonus));
CREATE TABLE pb_stores (store_code char(8) PRIMARY KEY, state char(2) NOT NULL, chain text, opened_on date);
CREATE TABLE pb_tickets (ticket_id uuid PRIMARY KEY, draw_date date NOT NULL, store_code char(8) NOT NULL,
                         sold_at timestamptz NOT NULL, n1 smallint, n2 smallint, n3 smallint, n4 smallint, n5 smallint,
                         bonus smallint CHECK (bonus BETWEEN 1 AND 26), power_play boolean NOT NULL DEFAULT false,
                         price numeric(6, 2) NOT NULL, prize numeric(14, 2));
INSERT INTO pb_draws
SELECT DATE '2025-01-01' + 3 * i, 1 + i % 13, 14 + i * 3 % 13, 28 + i * 5 % 13, 42 + i * 7 % 13, 56 + i * 11 % 13, 1 + i * 7 % 26, 2 + i % 4, 2e7 + i * 1e6
FROM generate_series(0, 19) AS i;
INSERT INTO pb_tiers VALUES (5, true, NULL, 'jackpot'), (5, false, 1000000, 'match 5'), (4, true, 50000, 'match 4+1'), (4, false, 100, 'match 4'),
  (3, true, 100, 'match 3+1'), (3, false, 7, 'match 3'), (2, true, 7, 'match 2+1'), (1, true, 4, 'match 1+1'), (0, true, 4, 'bonus');
INSERT INTO pb_stores
SELECT 'S' || lpad(i::text, 7, '0'), chr(65 + i % 7) || chr(65 + i % 5), CASE WHEN i % 3 > 0 THEN 'chain ' || i % 40 END, DATE '2010-01-01' + i % 4000
FROM generate_series(1, 5000) i;
INSERT INTO pb_tickets (ticket_id, draw_date, store_code, sold_at, n1, n2, n3, n4, n5, bonus, power_play, price)
SELECT md5(i::text)::uuid, DATE '2025-01-01' + 3 * (i % 20), 'S' || lpad((CASE WHEN h % 10 < 3 THEN 7 ELSE 1 + h % 4999 END)::text, 7, '0'),
       TIMESTAMPTZ '2024-12-29 00:00+00' + (i % 20) * INTERVAL '3 days' + h % 259200 * INTERVAL '1 second',
       1 + h % 13, 14 + h / 13 % 13, 28 + h / 169 % 13, 42 + h / 2197 % 13, 56 + h / 28561 % 13, 1 + h / 371293 % 26, h % 7 < 2,
       CASE WHEN h % 7 < 2 THEN 3 ELSE 2 END
FROM (SELECT i, i * 2654435761 % 4294967291 AS h FROM generate_series(1, :rows) i) s;
UPDATE pb_tickets t
SET prize = coalesce(p.prize * CASE WHEN t.power_play THEN d.multiplier ELSE 1 END, d.jackpot)
FROM pb_draws d, pb_tiers p
WHERE d.draw_date = t.draw_date
  AND p.matched = (t.n1 IN (d.n1, d.n2, d.n3, d.n4, d.n5))::int + (t.n2 IN (d.n1, d.n2, d.n3, d.n4, d.n5))::int
                + (t.n3 IN (d.n1, d.n2, d.n3, d.n4, d.n5))::int + (t.n4 IN (d.n1, d.n2, d.n3, d.n4, d.n5))::int
                + (t.n5 = ANY (ARRAY[d.n1, d.n2, d.n3, d.n4, d.n5]))::int
  AND p.has_bonus = (t.bonus = d.bonus);
SELECT draw_date, count(*) AS sold, sum(price) AS sales, count(prize) AS winners, sum(prize) AS paid,
       round(100 * sum(prize) / sum(price), 2) AS payout_percent
FROM pb_tickets GROUP BY ROLLUP (draw_date) ORDER BY draw_date NULLS LAST;
SELECT s.state, coalesce(s.chain, 'independent') AS chain, count(*), sum(t.price), count(DISTINCT t.store_code)
FROM pb_tickets t JOIN pb_stores s USING (store_code)
GROUP BY GROUPING SETS ((s.state), (coalesce(s.chain, 'independent')), ()) ORDER BY 1, 2;
SELECT n, count(*) FROM pb_tickets, unnest(ARRAY[n1, n2, n3, n4, n5]) AS n GROUP BY n ORDER BY count(*) DESC, n LIMIT 10;
SELECT v.n, count(*) FROM pb_tickets CROSS JOIN LATERAL (VALUES (n1), (n2), (n3), (n4), (n5)) AS v(n)
WHERE draw_date = '2025-01-10' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT n1, n2, n3, n4, n5, count(*) FROM pb_tickets GROUP BY n1, n2, n3, n4, n5 HAVING count(*) > 1 ORDER BY 6 DESC, 1, 2, 3, 4, 5 LIMIT 20;
SELECT date_trunc('hour', sold_at AT TIME ZONE 'America/New_York') AS hour, count(*),
       sum(count(*)) OVER (ORDER BY date_trunc('hour', sold_at AT TIME ZONE 'America/New_York')) AS running
FROM pb_tickets GROUP BY 1 ORDER BY 1 LIMIT 48;
SELECT to_char(sold_at, 'Dy') AS day, extract(isodow FROM sold_at) AS number, count(*) FROM pb_tickets GROUP BY 1, 2 ORDER BY 2;
SELECT DISTINCT ON (store_code) store_code, ticket_id, sold_at FROM pb_tickets ORDER BY store_code, sold_at DESC, ticket_id LIMIT 50;
SELECT * FROM (SELECT draw_date, ticket_id, prize, row_number() OVER (PARTITION BY draw_date ORDER BY prize DESC NULLS LAST, ticket_id) AS position
               FROM pb_tickets) ranked WHERE position <= 3 ORDER BY draw_date, position;
SELECT s.store_code, w.ticket_id, w.prize
FROM pb_stores s, LATERAL (SELECT ticket_id, prize FROM pb_tickets t WHERE t.store_code = s.store_code AND prize IS NOT NULL
                           ORDER BY prize DESC, ticket_id LIMIT 2) w
WHERE s.chain = 'chain 7' AND s.state = 'AC' ORDER BY 1, 3 DESC, 2;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY prize), percentile_disc(0.99) WITHIN GROUP (ORDER BY prize),
       mode() WITHIN GROUP (ORDER BY bonus), round(stddev_samp(prize), 4) FROM pb_tickets;
SELECT count(*) FROM pb_tickets WHERE ARRAY[n1, n2, n3, n4, n5] @> ARRAY[1, 14]::smallint[];
SELECT * FROM pb_tickets WHERE ticket_id = md5('77')::uuid;
SELECT count(*) FROM pb_tickets WHERE (n1, n2, n3) IN (SELECT n1, n2, n3 FROM pb_draws);
SELECT count(*), count(DISTINCT (n1, n2, n3, n4, n5, bonus)) FROM pb_tickets;
