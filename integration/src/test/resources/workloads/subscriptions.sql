-- Online players with wallets, subscriptions over date ranges, syndicates and spending limits.
CREATE TABLE su_players (player_id uuid PRIMARY KEY, email text NOT NULL UNIQUE, born_on date NOT NULL, country char(2),
                         weekly_limit numeric(8, 2), referrer_id uuid);
CREATE TABLE su_subscriptions (subscription_id bigint PRIMARY KEY, player_id uuid NOT NULL, game text NOT NULL, mask bigint NOT NULL,
                               starts_on date NOT NULL, ends_on date, syndicate_id integer);
CREATE TABLE su_draws (game text, drawn_on date, mask bigint NOT NULL, PRIMARY KEY (game, drawn_on));
CREATE TABLE su_wallet (player_id uuid, entry_no integer, amount numeric(10, 2) NOT NULL, created_at timestamptz NOT NULL, PRIMARY KEY (player_id, entry_no));
CREATE TABLE su_exclusions (email text, since date, until date);
INSERT INTO su_players
SELECT md5('p' || i)::uuid, 'Player.' || i || '@' || (ARRAY['example.com', 'example.org', 'example.net'])[1 + i % 3], DATE '1950-01-01' + i * 7 % 21000,
       (ARRAY['DE', 'FR', 'NL', NULL])[1 + i % 4], CASE WHEN i % 5 > 0 THEN 20 + i % 9 * 10 END, CASE WHEN i > 1 THEN md5('p' || i / 2)::uuid END
FROM generate_series(1, :rows / 10) i;
INSERT INTO su_subscriptions
SELECT i, md5('p' || 1 + i::bigint * i % (:rows / 10))::uuid, CASE WHEN i % 3 = 0 THEN 'euro' ELSE 'lotto' END,
       1::bigint << i % 8 | 1::bigint << 8 + i % 7 | 1::bigint << 16 + i % 9 | (1::bigint << 25 + i % 11) | (1::bigint << 36 + i % 13),
       DATE '2025-01-01' + i % 120, CASE WHEN i % 4 > 0 THEN DATE '2025-01-01' + i % 120 + 28 END, CASE WHEN i % 10 = 0 THEN i % 999 END
FROM generate_series(1, :rows / 4) i;
INSERT INTO su_draws
SELECT game, d::date, (1::bigint << extract(doy FROM d)::int % 8) | (1::bigint << 10) | (1::bigint << 16 + extract(week FROM d)::int % 9) | (1::bigint << 30) | (1::bigint << 40)
FROM (VALUES ('euro'), ('lotto')) g(game), generate_series(DATE '2025-01-04', DATE '2025-05-31', INTERVAL '1 week') d;
INSERT INTO su_wallet
SELECT player_id, k, CASE WHEN k % 4 = 1 THEN 50 ELSE -(k * ascii(player_id::text) % 37) END, TIMESTAMPTZ '2025-01-01 12:00+00' + k * (ascii(player_id::text) % 5 + 1) * INTERVAL '13 hours'
FROM su_players, generate_series(1, 10) k;
INSERT INTO su_exclusions SELECT ' ' || upper(email), DATE '2025-01-03', CASE WHEN length(email) % 2 = 0 THEN DATE '2025-01-10' END FROM su_players WHERE email LIKE '%77@%';
SELECT d.game, bit_count((s.mask & d.mask)::bit(64)) AS hits, count(*)
FROM su_subscriptions s JOIN su_draws d ON d.game = s.game AND d.drawn_on BETWEEN s.starts_on AND coalesce(s.ends_on, 'infinity')
GROUP BY 1, 2 ORDER BY 1, 2;
SELECT extract(year FROM age(DATE '2025-06-01', born_on))::int / 10 * 10 AS decade, country, count(DISTINCT p.player_id), sum(-amount) FILTER (WHERE amount < 0)
FROM su_players p JOIN su_wallet w USING (player_id) GROUP BY CUBE (1, 2) ORDER BY 1, 2, 3;
SELECT p.player_id, p.email, p.country, sum(w.amount) AS balance FROM su_players p JOIN su_wallet w ON w.player_id = p.player_id
GROUP BY p.player_id ORDER BY balance, p.email LIMIT 10;
SELECT count(DISTINCT player_id)
FROM (SELECT player_id, sum(least(amount, 0)) OVER (PARTITION BY player_id ORDER BY created_at RANGE '7 days' PRECEDING) AS spent FROM su_wallet) w
JOIN su_players USING (player_id) WHERE -spent > weekly_limit;
SELECT count(*), sum(w.amount) FROM su_exclusions e JOIN su_players p ON lower(p.email) = lower(trim(e.email)) JOIN su_wallet w USING (player_id)
WHERE w.created_at::date >= e.since AND (e.until IS NULL OR w.created_at::date <= e.until) AND w.amount < 0;
SELECT count(*) FROM su_subscriptions a JOIN su_subscriptions b ON a.player_id = b.player_id AND a.game = b.game AND a.subscription_id < b.subscription_id
WHERE (a.starts_on, coalesce(a.ends_on, DATE '2030-01-01')) OVERLAPS (b.starts_on, coalesce(b.ends_on, DATE '2030-01-01')) AND a.syndicate_id IS NOT NULL;
SELECT p.country, count(*), sum(n.subscription_count) FROM su_players p,
  LATERAL (SELECT count(*) AS subscription_count FROM su_subscriptions s WHERE s.player_id = p.player_id) n GROUP BY 1 ORDER BY 1;
SELECT p.email, count(s.subscription_id) FROM su_players p LEFT JOIN su_subscriptions s USING (player_id) GROUP BY p.email ORDER BY 2 DESC, 1 LIMIT 5;
SELECT r.country, count(*) FROM su_players p JOIN su_players r ON r.player_id = p.referrer_id WHERE p.country IS DISTINCT FROM r.country GROUP BY 1 ORDER BY 1;
SELECT split_part(email, '@', 2), count(*) FROM su_players p
WHERE NOT EXISTS (SELECT 1 FROM su_subscriptions s WHERE s.player_id = p.player_id AND s.ends_on IS NULL) OR weekly_limit IS NULL GROUP BY 1 ORDER BY 1;
SELECT coalesce(sum(amount), 0), max(entry_no) FROM su_wallet WHERE player_id = md5('p9')::uuid;
UPDATE su_players p SET (weekly_limit, country) = (least(weekly_limit, 25), coalesce(country, 'XX'))
WHERE player_id IN (SELECT player_id FROM su_wallet GROUP BY 1 HAVING sum(amount) < 10);
SELECT country, weekly_limit, count(*) FROM su_players GROUP BY 1, 2 ORDER BY 1, 2;
