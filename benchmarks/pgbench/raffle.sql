-- Purchases compete for 1,000 serial numbers, which sell out within seconds.
\set counter :counter + 1
\set purchase_id (:counter << 16) + :first_client + 2048 + :client_id
\set serial_number random(1, 1000)
\startpipeline
INSERT INTO bench_purchases VALUES (:purchase_id,
    (SELECT draw_id FROM bench_draws WHERE draw_id = 41 AND status = 'open'),
    7, :client_id, 1, 200, localtimestamp);
INSERT INTO bench_tickets VALUES (:purchase_id, 1, 41, 63, 200, NULL);
INSERT INTO bench_raffle_entries VALUES (:serial_number, :purchase_id) ON CONFLICT DO NOTHING;
\endpipeline
