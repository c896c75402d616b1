-- :replicated is DISTRIBUTED REPLICATED, or empty for PostgreSQL.
DROP TABLE IF EXISTS lines, orders, games, buyers;
CREATE TABLE games (id integer PRIMARY KEY) :replicated;
CREATE TABLE buyers (id bigint PRIMARY KEY);
CREATE TABLE orders (id bigserial PRIMARY KEY, game_id integer NOT NULL, buyer_id bigint NOT NULL);
CREATE TABLE lines (order_id bigint, line integer, numbers bigint NOT NULL, PRIMARY KEY (order_id, line));
INSERT INTO games VALUES (1);
INSERT INTO buyers SELECT generate_series(1, 100000);
