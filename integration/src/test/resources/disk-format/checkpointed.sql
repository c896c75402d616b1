-- The part of a new fixture that reaches segments, delete vectors and kept log files.
CREATE TABLE typed (
    id integer PRIMARY KEY, a_boolean boolean, a_smallint smallint, a_bigint bigint,
    a_scaled numeric(12, 2), a_numeric numeric, a_real real, a_double double precision,
    a_text text, a_varchar varchar(8), a_char char(4), a_bytea bytea, a_uuid uuid, a_date date,
    a_timestamp timestamp, a_timestamptz timestamptz, an_interval interval,
    integers integer[], texts text[], numerics numeric[]);
CREATE VIEW expected_typed AS
SELECT n AS id, n % 3 = 0 AS a_boolean, (n % 5 * 1000)::smallint AS a_smallint,
    CASE WHEN n % 4 > 0 THEN (n / 50) * -123456789012 END AS a_bigint,
    (n * 0.25)::numeric(12, 2) AS a_scaled, n * 1234567890123456789012.345 AS a_numeric,
    (n / 4.0)::real AS a_real, (n / -8.0)::double precision AS a_double, 'tëxt ' || n % 9 AS a_text,
    (n % 100)::varchar(8) AS a_varchar, 'ab'::char(4) AS a_char, '\x00ff01'::bytea AS a_bytea,
    md5((n % 40)::text)::uuid AS a_uuid, date '1999-12-25' + n AS a_date,
    timestamp '2024-02-29 12:00:00.000001' + n * interval '1 second' AS a_timestamp,
    timestamptz '2024-03-31 01:00+02' AS a_timestamptz,
    (n % 7) * interval '1 month 2 days 3 seconds' AS an_interval,
    ARRAY[n % 3, NULL] AS integers, ARRAY['', 'x'] AS texts, ARRAY[-1.50, 0] AS numerics
FROM generate_series(1, 3010) AS n;
INSERT INTO typed SELECT * FROM expected_typed WHERE id <= 2990;
INSERT INTO typed SELECT * FROM expected_typed WHERE id BETWEEN 2991 AND 3000;
INSERT INTO typed (id) VALUES (0);
DELETE FROM typed WHERE id = 7;

-- One slice with several pages, chunked blocks, and a key of each representation.
CREATE TABLE replicated (
    name text, amount numeric, id bigint, square bigint NOT NULL, PRIMARY KEY (name, amount, id))
DISTRIBUTED REPLICATED;
INSERT INTO replicated
SELECT 'name ' || n % 3, n % 5 - 2.5, n, n * n * 7919 % 1000003 FROM generate_series(1::bigint, 4000) AS n;

CREATE TABLE wide (
    name text, id integer, label integer CHECK (label >= 0), dropped integer, body text,
    PRIMARY KEY (name, id), UNIQUE (name, label)) DISTRIBUTED BY (name);
CREATE VIEW expected_wide AS
SELECT 'key ' || n AS name, n AS id, n AS label, repeat(md5(n::text), 64) AS body
FROM generate_series(1, 1510) AS n;
INSERT INTO wide SELECT name, id, label, 0, body FROM expected_wide WHERE id <= 200;
INSERT INTO wide SELECT name, id, label, 0, body FROM expected_wide WHERE id BETWEEN 201 AND 400;
INSERT INTO wide SELECT name, id, label, 0, body FROM expected_wide WHERE id BETWEEN 401 AND 600;
INSERT INTO wide SELECT name, id, label, 0, body FROM expected_wide WHERE id BETWEEN 601 AND 1500;
ALTER TABLE wide DROP COLUMN dropped;
ALTER TABLE wide ADD COLUMN added text NOT NULL DEFAULT 'default';

-- A global unique index with an included column, and a co-located index that is not unique.
CREATE TABLE indexed (id integer PRIMARY KEY, code text, category integer NOT NULL);
INSERT INTO indexed SELECT n, 'code ' || n, n % 10 FROM generate_series(1, 500) AS n;
CREATE UNIQUE INDEX indexed_code ON indexed (code) INCLUDE (category);
CREATE INDEX indexed_category ON indexed (id, category);

-- A bulk deletion leaves a bitmap, and is too small for a compaction.
CREATE TABLE expired (id integer PRIMARY KEY) DISTRIBUTED REPLICATED;
INSERT INTO expired SELECT generate_series(1, 50000);
DELETE FROM expired WHERE id <= 1200 AND id % 2 = 0;

CREATE ROLE readers;
CREATE ROLE reader LOGIN PASSWORD 'fixture' IN ROLE readers;
CREATE VIEW typed_count AS SELECT count(*) AS row_count FROM typed;
GRANT SELECT ON typed_count TO readers;

-- Dropping a large table makes a checkpoint due on every copy.
CREATE TABLE dropped (id integer PRIMARY KEY, body text) DISTRIBUTED REPLICATED;
INSERT INTO dropped SELECT n, repeat('x', 1000) FROM generate_series(1, 600) AS n;
DROP TABLE dropped;
