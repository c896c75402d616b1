-- Instant games: packs of cards with composite keys, barcodes, claims and fraud checks.
CREATE TABLE sc_games (game_id integer PRIMARY KEY, name text NOT NULL, price decimal(5, 2) NOT NULL, odds real);
CREATE TABLE sc_packs (game_id integer, pack_no integer, retailer_id integer, activated_at timestamp(0), PRIMARY KEY (game_id, pack_no));
CREATE TABLE sc_cards (game_id integer, pack_no integer, card_no smallint, prize integer NOT NULL, PRIMARY KEY (game_id, pack_no, card_no));
CREATE TABLE sc_claims (claim_id bigint PRIMARY KEY, barcode varchar(20) NOT NULL, retailer_id integer NOT NULL,
                        claimant text, claimed_at timestamp NOT NULL, paid double precision);
INSERT INTO sc_games SELECT i, initcap('lucky game ' || i), (ARRAY[1, 2, 5, 10])[1 + i % 4], 3 + i / 8.0 FROM generate_series(1, 12) i;
INSERT INTO sc_packs
SELECT CASE WHEN i % 2 = 0 THEN 1 ELSE 1 + i % 12 END, i, i * 31 % 1500, CASE WHEN i % 19 > 0 THEN TIMESTAMP '2025-01-01' + i % 2000 * INTERVAL '1 hour' END
FROM generate_series(1, :rows / 100) i;
INSERT INTO sc_cards
SELECT game_id, pack_no, n, CASE WHEN (pack_no + n * n) % 9973 = 0 THEN 10000 WHEN (pack_no * 3 + n) % 97 = 0 THEN 100 WHEN (pack_no + n) % 4 = 0 THEN 2 ELSE 0 END
FROM sc_packs CROSS JOIN generate_series(0, 99) n;
INSERT INTO sc_claims (claim_id, barcode, retailer_id, claimant, claimed_at, paid)
SELECT pack_no * 100 + card_no, format('%s%s%s', lpad(game_id::text, 4, '0'), lpad(pack_no::text, 7, '0'), lpad(card_no::text, 3, '0')),
       CASE WHEN card_no % 9 = 0 THEN pack_no % 1500 ELSE retailer_id END, CASE WHEN prize >= 100 THEN 'claimant ' || pack_no % 700 END,
       coalesce(activated_at, '2025-01-01') + card_no * INTERVAL '47 minutes', prize
FROM sc_cards JOIN sc_packs USING (game_id, pack_no) WHERE prize > 0 AND (pack_no + card_no) % 10 < 9;
ALTER TABLE sc_claims ADD COLUMN is_flagged boolean NOT NULL DEFAULT false;
ANALYZE sc_claims;
CREATE VIEW sc_parsed AS
SELECT c.*, substr(barcode, 1, 4)::int AS game_id, substring(barcode FROM 5 FOR 7)::int AS pack_no, right(barcode, 3)::smallint AS card_no FROM sc_claims c;
SELECT g.name, c.prize, count(*) AS printed, count(*) - count(p.claim_id) AS remaining
FROM sc_games g JOIN sc_cards c USING (game_id) LEFT JOIN sc_parsed p USING (game_id, pack_no, card_no)
WHERE c.prize > 0 GROUP BY g.name, c.prize ORDER BY 1, 2 DESC;
UPDATE sc_claims SET is_flagged = true
WHERE claim_id IN (SELECT claim_id FROM sc_parsed p JOIN sc_packs k USING (game_id, pack_no) WHERE k.activated_at IS NULL OR k.activated_at > p.claimed_at);
SELECT retailer_id, count(*), sum(paid), rank() OVER (ORDER BY count(*) DESC) FROM sc_claims WHERE is_flagged GROUP BY 1 ORDER BY 4, 1 LIMIT 10;
SELECT claimant, count(*), count(DISTINCT retailer_id), array_to_string((array_agg(DISTINCT retailer_id ORDER BY retailer_id))[1:3], ','), max(claimed_at) - min(claimed_at)
FROM sc_claims WHERE claimant IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT game_id, max(streak) FROM (
  SELECT game_id, count(*) AS streak
  FROM (SELECT game_id, pack_no, prize, count(*) FILTER (WHERE prize > 0) OVER (PARTITION BY game_id, pack_no ORDER BY card_no) AS run FROM sc_cards) r
  WHERE prize = 0 GROUP BY game_id, pack_no, run) s GROUP BY 1 ORDER BY 1;
SELECT g.name, round(sum(c.prize) / (count(*) * g.price), 4), round(corr(c.prize, c.card_no)::numeric, 6) FROM sc_cards c JOIN sc_games g USING (game_id) GROUP BY g.game_id ORDER BY 1;
SELECT retailer_id, (SELECT max(claimed_at) FROM sc_claims c WHERE c.retailer_id = r.retailer_id),
       (SELECT barcode FROM sc_claims c WHERE c.retailer_id = r.retailer_id ORDER BY paid DESC, claim_id LIMIT 1)
FROM (SELECT DISTINCT retailer_id FROM sc_packs WHERE game_id = 4) r ORDER BY 1 LIMIT 10;
SELECT count(*) FROM sc_cards WHERE prize >= ALL (SELECT max(prize) FROM sc_cards GROUP BY game_id);
SELECT * FROM sc_cards WHERE (game_id, pack_no, card_no) > (1, 10, 97) ORDER BY game_id, pack_no, card_no LIMIT 5;
CREATE TABLE sc_suspects AS SELECT retailer_id FROM sc_claims WHERE paid >= 100 GROUP BY 1 HAVING count(DISTINCT claimant) * 2 < count(*);
SELECT count(*) FROM sc_suspects;
SELECT k.retailer_id % 7, count(*), count(c.prize), sum(c.prize), round(avg(c.card_no), 3), max(c.card_no)
FROM sc_packs k LEFT JOIN sc_cards c ON c.game_id = k.game_id AND c.pack_no = k.pack_no + 2 GROUP BY 1 ORDER BY 1;
SELECT k.game_id, k.pack_no, count(*), count(c.prize), sum(c.prize)
FROM sc_cards c RIGHT JOIN sc_packs k ON c.pack_no = k.pack_no AND c.game_id = 1 GROUP BY k.game_id, k.pack_no ORDER BY 2 LIMIT 20;
SELECT g.price, c.game_id % 2, count(*), sum(c.prize * 0.19) FILTER (WHERE c.card_no > 50), bool_or(c.prize > 100)
FROM sc_cards c LEFT JOIN sc_games g ON g.game_id BETWEEN c.game_id + 1 AND c.game_id + 2 GROUP BY 1, 2 ORDER BY 1, 2;
SELECT g.name, sum(100 / c.prize) FROM sc_cards c JOIN sc_games g ON g.game_id = c.game_id AND c.prize > g.price - g.price GROUP BY 1 ORDER BY 1;
