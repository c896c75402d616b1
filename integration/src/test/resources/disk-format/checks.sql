-- Each query yields true. A fixture holds the copy of this file with which it was made.
SELECT count(*) = 3009 AND count(a_text) = 3008 AND sum(id) = 3010 * 3011 / 2 - 15 FROM typed;
SELECT count(*) = 3008 FROM typed JOIN expected_typed USING (
    id, a_boolean, a_smallint, a_scaled, a_numeric, a_real, a_double, a_text, a_varchar, a_char,
    a_bytea, a_uuid, a_date, a_timestamp, a_timestamptz)
WHERE typed.a_bigint IS NOT DISTINCT FROM expected_typed.a_bigint
    AND typed.an_interval = expected_typed.an_interval
    AND typed.integers::text = expected_typed.integers::text
    AND typed.texts::text = '{"",x}' AND typed.numerics::text = '{-1.50,0}';
SELECT a_boolean AND a_smallint = 1000 AND a_bigint = -1234567890120 AND a_scaled = 125.25
    AND a_numeric::text = '618518512951851851295184.845' AND a_real = 125.25 AND a_double = -62.625
    AND a_text = 'tëxt 6' AND a_varchar = '1' AND a_char = 'ab' AND a_bytea::text = '\x00ff01'
    AND a_uuid::text = '3c59dc04-8e88-5024-3be8-079a5c74d079' AND a_date::text = '2001-05-09'
    AND a_timestamp::text = '2024-02-29 12:08:21.000001'
    AND (a_timestamptz AT TIME ZONE 'UTC')::text = '2024-03-30 23:00:00'
    AND an_interval::text = '4 mons 8 days 00:00:12' AND integers::text = '{0,NULL}'
    AND texts::text = '{"",x}' AND numerics::text = '{-1.50,0}'
FROM typed WHERE id = 501;
SELECT a_date::text = '2008-03-19' FROM typed WHERE id = 3007;
SELECT count(*) = 0 FROM typed WHERE id IN (7, 8);
SELECT count(*) = 3999 FROM replicated WHERE square = id * id * 7919 % 1000003;
SELECT square = -1 FROM replicated WHERE name = 'name 1' AND amount = -1.5 AND id = 1;
SELECT square = 3000::bigint * 3000 * 7919 % 1000003 FROM replicated
WHERE name = 'name 0' AND amount = -2.5 AND id = 3000;
SELECT count(*) = 1510 FROM wide JOIN expected_wide USING (name, id, label, body) WHERE added = 'default';
SELECT body = repeat(md5('300'), 64) FROM wide WHERE name = 'key 300' AND id = 300;
SELECT count(*) = 3000 AND max(id) = 3000 FROM logged;
SELECT count(*) = 0 FROM information_schema.tables WHERE table_name = 'dropped';
SELECT count(*) = 49400 AND min(id) FILTER (WHERE id % 2 = 0) = 1202 FROM expired;
SELECT count(*) = 2 AND count(*) FILTER (WHERE indisunique) = 1
FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
WHERE relname IN ('indexed_code', 'indexed_category') AND indisvalid;
SELECT count(*) = 3 AND sum(id) = 751 AND sum(category) = 11 FROM indexed
WHERE code IN ('code 3', 'code 247', 'code 501', 'updated');
SELECT count(*) = 502 AND count(code) = 501 FROM indexed;
INSERT INTO indexed VALUES (503, 'code 247', 7)
ON CONFLICT (code) DO UPDATE SET category = excluded.category RETURNING id = 247;
