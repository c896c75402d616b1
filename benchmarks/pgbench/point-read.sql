\set player_id random(1, 1000000)
SELECT balance_cents FROM bench_accounts WHERE player_id = :player_id;
