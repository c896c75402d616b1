-- The tables of the scripts in this directory. Set distribution to DISTRIBUTED REPLICATED, or to nothing for PostgreSQL.
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint);
INSERT INTO accounts SELECT n, 1000 FROM generate_series(1,300000) n;
CREATE TABLE draws (draw_id integer PRIMARY KEY, game_id integer, status text) :distribution;
CREATE TABLE games (game_id integer PRIMARY KEY, price integer) :distribution;
INSERT INTO draws SELECT n, n%3, CASE n WHEN 8 THEN 'open' ELSE 'closed' END FROM generate_series(1, 20) n;
INSERT INTO games VALUES (0,100),(1,200),(2,300);
CREATE TABLE tickets (player_id bigint, id bigint, price integer, PRIMARY KEY (player_id,id));
CREATE TABLE history (id bigint PRIMARY KEY, code bigint);
INSERT INTO history SELECT n, n * n % 1000003 FROM generate_series(1::bigint, 1500000) n;
