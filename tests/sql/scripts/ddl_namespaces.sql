CREATE SCHEMA north;
CREATE SCHEMA IF NOT EXISTS north;
CREATE SCHEMA "South Hub" AUTHORIZATION CURRENT_USER;
COMMENT ON SCHEMA north IS 'depots';
CREATE TYPE mood AS ENUM ('public');
CREATE SEQUENCE numbers START 100;
CREATE TABLE t (id serial PRIMARY KEY, m mood DEFAULT 'public', n bigint DEFAULT nextval('numbers'));
CREATE VIEW v AS SELECT id, m, 'public'::mood AS constant FROM t;

-- The same names in another schema.
SET search_path = missing, "South Hub", public;
SHOW search_path;
SELECT current_schema(), current_schemas(true), to_regclass('t'), to_regclass('north.t'), to_regtype('missing.mood');
PREPARE count_rows AS SELECT count(*) FROM t;
INSERT INTO t DEFAULT VALUES RETURNING id, m::text, n;
EXECUTE count_rows;
CREATE TYPE mood AS ENUM ('south', 'other');
CREATE SEQUENCE numbers START 200;
CREATE TABLE t (id serial PRIMARY KEY, m mood DEFAULT 'south' CHECK (m <> 'other'::mood), n bigint DEFAULT nextval('numbers'),
  parent int REFERENCES public.t ON DELETE CASCADE DEFERRABLE, g bool GENERATED ALWAYS AS (m = 'south') STORED);
CREATE INDEX partial ON t (n) WHERE m = 'south';
CREATE OR REPLACE VIEW v AS SELECT id, m, mood 'south' AS constant, 't'::regclass AS source FROM"t";
EXECUTE count_rows;
INSERT INTO public.t DEFAULT VALUES RETURNING id, m::text, n;
SELECT id, constant::text FROM public.v ORDER BY 1;
SELECT 't'::regclass::text, 'public.t'::regclass::text, 'public.mood[]'::regtype::text, '"South Hub"'::regnamespace::text;
SELECT pg_get_indexdef('t_pkey'::regclass), pg_get_serial_sequence('t', 'id'), pg_table_is_visible('public.t'::regclass);
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_parent_fkey';
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.t'::regclass ORDER BY adnum;

-- Stored SQL keeps its meaning under another path.
RESET search_path;
EXECUTE count_rows;
INSERT INTO "South Hub".t (parent) VALUES (1), (2) RETURNING id, m::text, n, g;
ALTER SEQUENCE "South Hub".numbers RENAME TO serials;
SELECT id, m::text, constant::text, source::text FROM "South Hub".v ORDER BY 1;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = '"South Hub".t'::regclass ORDER BY adnum;
SELECT public.t.n, "South Hub".t.n FROM t JOIN "South Hub".t ON parent = public.t.id ORDER BY 1;
SELECT n FROM t WHERE EXISTS (SELECT FROM "South Hub".t WHERE "South Hub".t.id = public.t.id + 1);
DELETE FROM t WHERE id = 1;
SELECT id FROM "South Hub".t;
ALTER TABLE "South Hub".t ADD UNIQUE (n), ADD COLUMN k int GENERATED ALWAYS AS IDENTITY;
REINDEX TABLE "South Hub".t;
BEGIN;
SET CONSTRAINTS "South Hub".t_parent_fkey DEFERRED;
ALTER TABLE "South Hub".t ADD CHECK (m < 'other');
COMMIT;
SELECT nspname, relname, relkind FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
  WHERE nspname IN ('public', 'South Hub') ORDER BY 1, 2;
SELECT constraint_schema, table_schema, table_name FROM information_schema.constraint_column_usage
  WHERE constraint_name = 't_parent_fkey';
SELECT obj_description('north'::regnamespace, 'pg_namespace'), has_schema_privilege('north', 'USAGE, CREATE');
SET search_path = information_schema;
SELECT table_schema, udt_schema FROM columns WHERE table_name = 't' AND column_name = 'm' ORDER BY 1;
RESET search_path;

-- errors
CREATE SCHEMA north;
CREATE SCHEMA pg_mine;
CREATE TABLE missing.t (id int);
CREATE TABLE pg_catalog.t (id int);
CREATE SEQUENCE north.s OWNED BY t.id;
SELECT t.id FROM t, "South Hub".t;
SELECT north.t.id FROM t;
SELECT 'x'::north.mood;
SELECT 'x'::missing.mood;
SELECT 'missing.t'::regclass;
INSERT INTO "South Hub".t (m) VALUES ('other');
DROP INDEX partial;
DROP SCHEMA "South Hub";
DROP SCHEMA missing;

-- unsupported
ALTER SCHEMA north RENAME TO east;
ALTER TABLE t SET SCHEMA north;
CREATE SCHEMA east CREATE TABLE t (id int);
GRANT CREATE ON SCHEMA north TO PUBLIC;
REVOKE ALL ON SCHEMA public FROM PUBLIC;

CREATE VIEW north.dependent AS SELECT id FROM "South Hub".t;
DROP SCHEMA IF EXISTS missing, "South Hub" CASCADE;
DROP SCHEMA north;
DROP SCHEMA public CASCADE;
SELECT current_schema(), count(*) FROM pg_namespace WHERE nspname IN ('public', 'north', 'South Hub');

-- errors
CREATE TABLE t (id int);

CREATE SCHEMA public;
CREATE TABLE t (id int);
