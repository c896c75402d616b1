-- The part of a new fixture that is only in the logs when the nodes are killed.
INSERT INTO typed SELECT * FROM expected_typed WHERE id > 3000;
DELETE FROM typed WHERE id = 8;
UPDATE replicated SET square = -1 WHERE name = 'name 1' AND amount = -1.5 AND id = 1;
INSERT INTO wide (name, id, label, body) SELECT * FROM expected_wide WHERE id > 1500;
CREATE TABLE logged (id bigint PRIMARY KEY);
INSERT INTO logged SELECT n FROM generate_series(1, 6000) AS n;
DELETE FROM logged WHERE id > 3000;
INSERT INTO indexed VALUES (501, 'code 501', 1), (502, NULL, 2);
UPDATE indexed SET code = 'updated' WHERE id = 3;
