-- The two writes of index-insert.sql, sent by the application.
\set id random(1, 4000000000000000000)
\set code :id + 1
\startpipeline
INSERT INTO bench_plain_rows VALUES (:id, :code);
INSERT INTO bench_row_codes VALUES (:code, :id);
\endpipeline
