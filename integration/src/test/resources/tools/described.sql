-- Expressions are written as PostgreSQL prints them, because Lepanto shows their source text.
CREATE ROLE described_clerk CONNECTION LIMIT 5;
CREATE TABLE described_game (
    id serial PRIMARY KEY,
    code varchar(10) NOT NULL UNIQUE,
    rules jsonb DEFAULT '{}'::jsonb,
    cutoff time(0)
);
CREATE TABLE "described Draw" (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    game_id integer REFERENCES described_game ON DELETE CASCADE,
    ball_count smallint CHECK (ball_count > 0),
    prize numeric(12, 2),
    numbers smallint[]
);
ALTER TABLE described_game ADD CONSTRAINT described_id CHECK (id < 100) NOT VALID;
CREATE INDEX described_prize ON "described Draw" (game_id) INCLUDE (prize);
CREATE SEQUENCE described_number AS integer START 10 INCREMENT 5 CACHE 20 CYCLE;
CREATE VIEW described_codes AS SELECT code FROM described_game;
COMMENT ON TABLE described_game IS 'A game';
COMMENT ON COLUMN described_game.cutoff IS 'Local time';
COMMENT ON INDEX described_prize IS 'For payouts';
COMMENT ON CONSTRAINT described_id ON described_game IS 'Two digits';
GRANT SELECT, UPDATE (rules) ON described_game TO described_clerk;
GRANT USAGE ON SEQUENCE described_number TO described_clerk;
