-- Every purchase debits the same account.
\set counter :counter + 1
\set purchase_id (:counter << 16) + :first_client + 2048 + :client_id
\startpipeline
INSERT INTO bench_purchases VALUES (:purchase_id,
    (SELECT draw_id FROM bench_draws WHERE draw_id = 41 AND status = 'open'),
    7, :client_id, 1, 200, localtimestamp);
INSERT INTO bench_tickets VALUES (:purchase_id, 1, 41, 63, 200, NULL);
UPDATE bench_accounts SET balance_cents = balance_cents - 200 WHERE player_id = 1;
\endpipeline
