SET statement_timeout = '5s';
SELECT count(*) FROM runaway a JOIN runaway b ON a.i + b.i = -1;
