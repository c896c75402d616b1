-- Reconciliation of a central ledger with terminal logs and bank statements that have no primary key.
CREATE TABLE au_ledger (entry_id bigint PRIMARY KEY, terminal_id integer NOT NULL, sequence_no integer NOT NULL, kind varchar(10) NOT NULL,
                        amount numeric(12, 2) NOT NULL, booked_at timestamptz NOT NULL, digest bytea, UNIQUE (entry_id, terminal_id));
CREATE TABLE au_terminal_log (terminal_id integer, sequence_no integer, amount_cents bigint, logged_at text);
INSERT INTO au_ledger
SELECT i, i % 2000, i / 2000, CASE WHEN i % 17 = 0 THEN 'payout' WHEN i % 101 = 0 THEN 'refund' ELSE 'sale' END,
       CASE WHEN i % 17 = 0 THEN -(i % 977) / 4.0 ELSE 1 + i % 23 * 0.5 END, TIMESTAMPTZ '2025-01-01 00:00+00' + i * INTERVAL '2 seconds', decode(md5(i::text), 'hex')
FROM generate_series(1, :rows) i WHERE i % 10007 <> 0;
INSERT INTO au_terminal_log
SELECT terminal_id, sequence_no, amount * 100 + (entry_id % 4999 = 0)::int, to_char(booked_at, 'DD/MM/YYYY HH24:MI:SS') FROM au_ledger WHERE entry_id % 7001 <> 0
UNION ALL SELECT terminal_id, sequence_no, amount * 100, to_char(booked_at, 'DD/MM/YYYY HH24:MI:SS') FROM au_ledger WHERE entry_id % 9001 = 0
UNION ALL SELECT i, -1, 100, NULL FROM generate_series(1, 25) i;
CREATE TABLE au_bank AS
SELECT terminal_id / 10 AS account, booked_at::date + 1 AS value_date, sum(amount) - CASE WHEN terminal_id / 10 % 50 = 0 THEN 10 ELSE 0 END AS deposit
FROM au_ledger GROUP BY terminal_id / 10, booked_at::date + 1;
CREATE VIEW au_daily AS SELECT terminal_id / 10 AS account, booked_at::date AS day, sum(amount) AS net, count(*) AS entries FROM au_ledger GROUP BY 1, 2;
SELECT CASE WHEN l.entry_id IS NULL THEN 'not booked' WHEN t.terminal_id IS NULL THEN 'not logged'
            WHEN l.amount * 100 IS DISTINCT FROM t.amount_cents THEN 'differs' ELSE 'ok' END AS outcome, count(*), sum(l.amount), sum(t.amount_cents)
FROM au_ledger l FULL OUTER JOIN au_terminal_log t ON (l.terminal_id, l.sequence_no) = (t.terminal_id, t.sequence_no) GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM (SELECT terminal_id, sequence_no, amount_cents FROM au_terminal_log
                      EXCEPT ALL SELECT terminal_id, sequence_no, (amount * 100)::bigint FROM au_ledger) d;
SELECT terminal_id, sequence_no + 1 AS first_missing, next_no - 1 AS last_missing
FROM (SELECT terminal_id, sequence_no, lead(sequence_no) OVER (PARTITION BY terminal_id ORDER BY sequence_no) AS next_no FROM au_ledger) g
WHERE next_no > sequence_no + 1 ORDER BY 1, 2 LIMIT 20;
SELECT min(entry_id), max(entry_id), count(*) FROM (SELECT entry_id, entry_id - row_number() OVER (ORDER BY entry_id) AS island FROM au_ledger) i
GROUP BY island ORDER BY 1 LIMIT 10;
SELECT count(*) FROM generate_series(1, :rows) AS expected(id) WHERE NOT EXISTS (SELECT 1 FROM au_ledger WHERE entry_id = expected.id);
SELECT min(balance), max(balance) FROM (SELECT sum(amount) OVER (ORDER BY booked_at, entry_id) AS balance FROM au_ledger) b;
SELECT account, day, net, deposit FROM au_daily d JOIN au_bank b USING (account) WHERE b.value_date = d.day + 1 AND abs(net - deposit) > 0.005 ORDER BY 1, 2 LIMIT 20;
SELECT account, day, net FROM au_daily WHERE net = (SELECT max(net) FROM au_daily) ORDER BY 1, 2;
WITH totals AS (SELECT terminal_id, sum(amount) AS net FROM au_ledger GROUP BY 1)
SELECT terminal_id, round((net - (SELECT avg(net) FROM totals)) / (SELECT stddev_pop(net) FROM totals), 3) AS z_score FROM totals ORDER BY 2 DESC, 1 LIMIT 5;
SELECT terminal_id, sequence_no, count(*) FROM au_terminal_log GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1, 2 LIMIT 10;
SELECT to_timestamp(logged_at, 'DD/MM/YYYY HH24:MI:SS')::date AS day, sum(amount_cents) FROM au_terminal_log GROUP BY 1 ORDER BY 1 LIMIT 5;
SELECT left(trunc(abs(amount) * 100)::text, 1) AS digit, count(*), round(count(*) / sum(count(*)) OVER (), 4) FROM au_ledger GROUP BY 1 ORDER BY 1;
SELECT terminal_id, md5(string_agg(encode(digest, 'hex'), '' ORDER BY sequence_no)) FROM au_ledger GROUP BY 1 ORDER BY 1 LIMIT 3;
SELECT bit_xor(get_byte(sha256(digest), 0)), bool_and(length(digest) = 16), sum(('x' || left(encode(digest, 'hex'), 8))::bit(32)::int) FROM au_ledger;
SELECT d::date, coalesce(sum(amount), 0) FROM generate_series(TIMESTAMPTZ '2024-12-30 00:00+00', '2025-02-15 00:00+00', '1 day') d
LEFT JOIN au_ledger ON booked_at >= d AND booked_at < d + INTERVAL '1 day' AND kind = 'refund' GROUP BY 1 ORDER BY 1;
SELECT entry_id, amount FROM au_ledger ORDER BY booked_at DESC OFFSET 1000 FETCH FIRST 5 ROWS ONLY;
