CREATE TABLE claimant (id serial PRIMARY KEY, name text NOT NULL UNIQUE);
CREATE TABLE claim (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    claimant_id integer NOT NULL REFERENCES claimant,
    prize numeric(12, 2) NOT NULL
);
INSERT INTO claimant (name) VALUES ('Ada'), ('Bo');
INSERT INTO claim (claimant_id, prize) SELECT id, 100 FROM claimant;
