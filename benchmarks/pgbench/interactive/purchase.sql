-- Prices a ticket through a join without a key, checks a limit, inserts, and upserts.
\set player_id random(1,300000)
\set id random(1,9000000000000000)
BEGIN;
SELECT price FROM draws JOIN games USING (game_id) WHERE status = 'open';
SELECT sum(price) FROM tickets WHERE player_id = :player_id;
INSERT INTO tickets VALUES (:player_id, :id, 300);
INSERT INTO accounts VALUES (:player_id, 300) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 300;
COMMIT;
