-- A fixed-odds digit game with cancellations and a liability limit for each number.
CREATE TABLE p3_bets (bet_id bigint PRIMARY KEY, draw_no integer NOT NULL, digits char(3) NOT NULL,
                      bet_type text NOT NULL CHECK (bet_type IN ('straight', 'box', 'pair')), stake numeric(8, 2) NOT NULL,
                      agent_id integer NOT NULL, clerk text, placed_at timestamp NOT NULL, status text NOT NULL DEFAULT 'active');
CREATE TABLE p3_cancellations (bet_id bigint PRIMARY KEY, cancelled_at timestamp NOT NULL, reason text);
CREATE TABLE p3_liability (draw_no integer, digits char(3), exposure numeric(14, 2) NOT NULL DEFAULT 0,
                           cap numeric(14, 2) NOT NULL DEFAULT 2000000, PRIMARY KEY (draw_no, digits));
INSERT INTO p3_bets
SELECT i, 1 + i * 30 / (:rows + 1), CASE WHEN h % 5 = 0 THEN '777' ELSE to_char(h % 997, 'FM000') END, (ARRAY['straight', 'box', 'pair'])[1 + h / 7 % 3],
       0.5 * (1 + h / 11 % 10), CASE WHEN h % 11 < 4 THEN 1 ELSE h % 3001 END, nullif('c' || h % 9, 'c0'), TIMESTAMP '2025-03-01' + i * INTERVAL '700 milliseconds'
FROM (SELECT i, i * 2654435761 % 4294967291 AS h FROM generate_series(1::bigint, :rows) i) s;
INSERT INTO p3_cancellations
SELECT bet_id, placed_at + make_interval(secs => bet_id % 1500), CASE bet_id % 3 WHEN 0 THEN 'misprint' WHEN 1 THEN 'customer' END
FROM p3_bets WHERE bet_id % 53 = 0 OR (agent_id = 42 AND bet_id % 2 = 0);
UPDATE p3_bets SET status = 'cancelled'
WHERE EXISTS (SELECT FROM p3_cancellations c WHERE c.bet_id = p3_bets.bet_id AND c.cancelled_at <= placed_at + INTERVAL '20 minutes');
INSERT INTO p3_liability (draw_no, digits, exposure)
SELECT draw_no, digits, sum(stake * CASE bet_type WHEN 'straight' THEN 500 WHEN 'box' THEN 80 ELSE 50 END) FROM p3_bets WHERE status = 'active' GROUP BY 1, 2
ON CONFLICT (draw_no, digits) DO UPDATE SET exposure = p3_liability.exposure + excluded.exposure;
UPDATE p3_liability SET exposure = exposure + 500 WHERE draw_no = 30 AND digits = '123' AND exposure + 500 <= cap RETURNING cap - exposure;
INSERT INTO p3_bets SELECT 0, draw_no, digits, 'straight', 0.5, 9, NULL, TIMESTAMP '2025-06-01' FROM p3_liability
WHERE draw_no = 30 AND digits = '124' AND exposure + 250 <= cap;
SELECT draw_no, digits, exposure, round(exposure / sum(exposure) OVER (PARTITION BY draw_no), 4) AS share FROM p3_liability ORDER BY exposure DESC, 1, 2 LIMIT 10;
SELECT draw_no, count(*), min(bet_id)
FROM (SELECT draw_no, bet_id, sum(stake * 500) OVER (PARTITION BY draw_no, digits ORDER BY bet_id) AS running FROM p3_bets WHERE status <> 'cancelled') r
WHERE running > 20000 GROUP BY 1 ORDER BY 1;
SELECT agent_id, count(*) AS bets, count(c.bet_id) AS cancelled, round(avg((c.bet_id IS NOT NULL)::int), 4) AS rate,
       date_trunc('second', avg(c.cancelled_at - b.placed_at)) AS delay
FROM p3_bets b LEFT JOIN p3_cancellations c USING (bet_id) GROUP BY agent_id HAVING count(*) > 5 ORDER BY rate DESC, agent_id LIMIT 10;
SELECT count(*) FROM p3_bets a JOIN p3_cancellations c USING (bet_id)
WHERE EXISTS (SELECT 1 FROM p3_bets b WHERE b.agent_id = a.agent_id AND b.digits = a.digits AND b.bet_id <> a.bet_id
              AND b.placed_at BETWEEN c.cancelled_at AND c.cancelled_at + INTERVAL '5 minutes') AND a.agent_id <> 1;
SELECT max(burst) FROM (SELECT count(*) OVER (PARTITION BY agent_id ORDER BY placed_at RANGE BETWEEN INTERVAL '1 minute' PRECEDING AND CURRENT ROW) AS burst FROM p3_bets) b;
SELECT bucket, count(*), min(stake), max(stake) FROM (SELECT stake, ntile(10) OVER (ORDER BY stake, bet_id) AS bucket FROM p3_bets) s GROUP BY 1 ORDER BY 1;
SELECT bet_type, count(*) FILTER (WHERE digits = '417'), count(*) FILTER (WHERE translate(digits, '147', '') = ''),
       count(*) FILTER (WHERE left(digits, 2) = '41' OR reverse(digits) = digits) FROM p3_bets GROUP BY 1 ORDER BY 1;
SELECT width_bucket(stake, 0, 5, 5), count(*), count(DISTINCT agent_id), count(DISTINCT digits) FROM p3_bets GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM p3_bets b WHERE stake > (SELECT 1.5 * avg(stake) FROM p3_bets o WHERE o.agent_id = b.agent_id);
SELECT date_bin('15 minutes', placed_at, TIMESTAMP '2025-01-01') AS slot, sum(stake) FROM p3_bets GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;
SELECT count(*) FROM p3_bets WHERE clerk NOT IN (SELECT 'c' || length(reason) FROM p3_cancellations WHERE reason IS NOT NULL);
