CREATE TABLE t (id bigint PRIMARY KEY, draw int, cust int, term int, amt numeric(12, 2), name text, at timestamptz);
INSERT INTO t
  SELECT g, g / 500000, (g * 7919) % 1000003, (g * 31) % 30000, (g % 9973) / 100.0,
    'cust-' || ((g * 7919) % 1000003) || '-x', timestamptz '2026-01-01' + g * interval '1 second'
  FROM generate_series(1::bigint, 10000000) g;
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO notes SELECT g, repeat(md5(g::text), 20) FROM generate_series(1, 1000) g;
CREATE TABLE runaway AS SELECT i FROM generate_series(1, 200000) i;
CREATE TABLE big (id int PRIMARY KEY, v text);
CREATE TABLE n (id bigint PRIMARY KEY, d int);
CREATE TABLE purchases (id bigint PRIMARY KEY, terminal int, amount int, at timestamptz);
