-- Three tickets in one round trip; one purchase in ten also debits an account.
\set counter :counter + 1
\set purchase_id (:counter << 16) + :first_client + :client_id
\set player_id random(1, 1000000)
\set numbers random(1, 562949953421311)
\startpipeline
INSERT INTO bench_purchases VALUES (:purchase_id,
    (SELECT draw_id FROM bench_draws WHERE draw_id = 41 AND status = 'open'),
    7, :client_id, :player_id, 600, localtimestamp);
INSERT INTO bench_tickets VALUES (:purchase_id, 1, 41, :numbers, 200, nullif(:receipt::bytea, '')),
    (:purchase_id, 2, 41, :numbers, 200, nullif(:receipt::bytea, '')),
    (:purchase_id, 3, 41, :numbers, 200, nullif(:receipt::bytea, ''));
\if :player_id % 10 = 0
UPDATE bench_accounts SET balance_cents = balance_cents - 600 WHERE player_id = :player_id;
\endif
\endpipeline
