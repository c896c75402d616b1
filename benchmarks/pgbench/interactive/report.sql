-- Keeps every core busy.
SELECT count(DISTINCT md5(code::text)) FROM history;
