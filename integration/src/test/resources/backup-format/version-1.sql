-- Build a870af9 ran this script, and version-1.zip is the backup that it then wrote.
CREATE TABLE lepanto_nodes (id integer PRIMARY KEY CHECK (id > 0), code bpchar NOT NULL UNIQUE,
  codes bpchar[] DEFAULT ARRAY['a,b', 'c)'], initial char, "character" varchar DEFAULT 'character');
INSERT INTO public.lepanto_nodes (id, code, initial) VALUES (1, 'longer than one', 'x');
CREATE TABLE "if" ("exclude" integer, "values" boolean, "owner" timestamp, "default" boolean);
ALTER TABLE "if" ALTER "values" SET DEFAULT true AND NOT false -- comment
;
ALTER TABLE "if" ALTER "owner" SET DEFAULT timestamptz '2000-01-01 00:00+00' AT TIME ZONE 'UTC';
ALTER TABLE "if" ALTER "default" SET DEFAULT 1 IS NOT NULL;
CREATE TABLE replaced (first integer) DISTRIBUTED REPLICATED;
CREATE VIEW replaced_count AS SELECT count(*) FROM replaced;
ALTER TABLE replaced ADD second bpchar;
ALTER TABLE replaced ADD third boolean;
ALTER TABLE replaced ALTER third SET DEFAULT 2 IN (1, 2);
ALTER TABLE replaced DROP first;
INSERT INTO replaced VALUES ('two');
CREATE VIEW z_codes AS SELECT code, codes, initial FROM public.lepanto_nodes;
CREATE VIEW a_codes AS SELECT * FROM z_codes;
CREATE VIEW single_character AS SELECT CAST(NULL AS character) AS value;
CREATE TABLE fresh (created timestamptz CHECK (created >= now()));
INSERT INTO fresh VALUES (now());
CREATE ROLE clerk;
ALTER TABLE public.lepanto_nodes OWNER TO clerk;
GRANT SELECT ON public.lepanto_nodes, "if" TO PUBLIC;
