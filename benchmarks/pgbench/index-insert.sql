\set id random(1, 4000000000000000000)
\set code :id + 1
INSERT INTO bench_indexed_rows VALUES (:id, :code);
