-- Every client reads one row, and then writes the value that it has computed.
BEGIN;
SELECT balance FROM accounts WHERE id = 1 \gset
UPDATE accounts SET balance = :balance + 1 WHERE id = 1;
COMMIT;
