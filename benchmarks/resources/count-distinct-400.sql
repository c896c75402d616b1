SELECT 'CREATE TABLE IF NOT EXISTS w AS SELECT g AS id, ' || string_agg('g + ' || n || ' AS c' || n, ', ') || ' FROM generate_series(1, 50000) g' FROM generate_series(1, 400) n \gexec
SELECT 'SELECT ' || string_agg('count(DISTINCT c' || n || ')', ', ') || ' FROM w' FROM generate_series(1, 400) n \gexec
