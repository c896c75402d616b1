-- A transfer between two accounts, with a round trip for each statement.
\set payer_id random(1, 1000000)
\set payee_id random(1, 1000000)
BEGIN;
SELECT balance_cents FROM bench_accounts WHERE player_id = :payer_id;
UPDATE bench_accounts SET balance_cents = balance_cents - 1 WHERE player_id = :payer_id;
UPDATE bench_accounts SET balance_cents = balance_cents + 1 WHERE player_id = :payee_id;
COMMIT;
