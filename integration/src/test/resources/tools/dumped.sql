-- Rows for the schema of docs/porting.md, and objects that are hard to dump.
INSERT INTO game (code, rules, cutoff) VALUES ('lotto', '{"balls": [1, 49]}', '19:30');
INSERT INTO retailer (name, region, time_zone) VALUES (E'Kiosk\t"Süd"\\\n', 'south', 'UTC');
INSERT INTO terminal (retailer_id) SELECT id FROM retailer;
INSERT INTO draw (game_id, closes_at) SELECT id, '2026-01-01 20:00+00' FROM game;
INSERT INTO player (email) SELECT 'player' || n FROM generate_series(1, 20) n;
INSERT INTO ticket (barcode, draw_id, player_id, terminal_id, numbers, price)
SELECT md5(email || n), draw.id, player.id, terminal.id, ARRAY[n, 49], 2.5
FROM draw, player, terminal, generate_series(1, 40) n;

CREATE TABLE "Scan's" (ticket_id bigint, "Day" date, unused integer, is_late boolean, PRIMARY KEY ("Day", ticket_id))
DISTRIBUTED BY (ticket_id);
ALTER TABLE "Scan's" DROP COLUMN unused, ALTER is_late SET DEFAULT current_date IS NULL OR false;
CREATE TABLE event (terminal_id integer NOT NULL, note text) DISTRIBUTED BY (terminal_id);
CREATE TABLE note (content text);
INSERT INTO "Scan's" SELECT id, '2026-01-02' FROM ticket;
INSERT INTO event VALUES (-1, 'opened');
ALTER TABLE event ADD CONSTRAINT event_terminal CHECK (terminal_id > 0) NOT VALID;

CREATE VIEW all_events (terminal) AS SELECT * FROM event;
CREATE VIEW a_view_of_a_view AS WITH event AS (TABLE all_events) SELECT terminal FROM event;
CREATE VIEW grouped_by_key AS
SELECT p.email, count(*) FROM player p JOIN ticket t ON t.player_id = p.id GROUP BY p.id;
ALTER TABLE event ADD COLUMN severity integer DEFAULT 3;
ALTER TABLE event RENAME note TO remark;

CREATE ROLE dumped_clerk;
ALTER TABLE event OWNER TO dumped_clerk;
GRANT SELECT, UPDATE (status) ON ticket TO dumped_clerk;
GRANT USAGE ON SEQUENCE ticket_id_sequence TO dumped_clerk;
COMMENT ON COLUMN ticket.price IS 'The player''s stake';
COMMENT ON INDEX ticket_barcode IS 'For claims';
COMMENT ON CONSTRAINT ticket_pkey ON ticket IS 'Generated';
