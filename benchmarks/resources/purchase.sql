\set id random(1, 4000000000000000000)
INSERT INTO purchases VALUES (:id, :client_id, 200, now());
