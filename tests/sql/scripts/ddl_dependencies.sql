-- A view that groups by a primary key depends on it.
CREATE TABLE carrier (id int PRIMARY KEY, name text, unused int);
CREATE VIEW carrier_names AS SELECT id, name FROM carrier GROUP BY id;
CREATE VIEW carrier_ids AS SELECT id FROM carrier GROUP BY id;

-- errors
ALTER TABLE carrier DROP CONSTRAINT carrier_pkey;

TABLE carrier_names;
ALTER TABLE carrier DROP unused;
ALTER TABLE carrier DROP CONSTRAINT carrier_pkey CASCADE;
SELECT viewname FROM pg_views WHERE schemaname = 'public';

-- The JSON keys of a view never change.
CREATE TABLE lane (origin int);
INSERT INTO lane VALUES (3);
CREATE VIEW lane_json AS SELECT to_jsonb(source) FROM (SELECT * FROM lane) AS source;

-- unsupported
ALTER TABLE lane RENAME origin TO start_id;

TABLE lane_json;

-- Every regclass literal follows its relation, and depends on it.
CREATE SEQUENCE quota_number;
CREATE INDEX lane_by_origin ON lane (origin);
CREATE TABLE quota (amount int CHECK (amount < nextval('quota_number')),
  restarted bigint DEFAULT setval('public.quota_number', 7), source regclass DEFAULT 'lane_by_origin',
  self regclass DEFAULT 'quota', early bigint DEFAULT nextval('quota_id_seq'), id serial);
CREATE INDEX of_carriers ON quota (amount) WHERE source = 'carrier_ids'::regclass;
CREATE VIEW next_quota AS SELECT nextval('quota_number'), 'quota_number' AS label, 'lane_by_origin'::regclass;
ALTER SEQUENCE quota_number RENAME TO "Limit's";
ALTER INDEX lane_by_origin RENAME TO lane_index;
ALTER VIEW carrier_ids RENAME TO carrier_numbers;
ALTER TABLE quota RENAME TO allowance;
CREATE SEQUENCE quota_number START 500;
INSERT INTO allowance VALUES (0) RETURNING *;
TABLE next_quota;
DROP VIEW next_quota;

-- errors
DROP SEQUENCE "Limit's";
DROP INDEX lane_index;
DROP VIEW carrier_numbers;
DROP VIEW lane_json; DROP TABLE lane;
CREATE VIEW next_number AS SELECT nextval('absent_sequence');
CREATE TABLE broken (a int CHECK (a < nextval('absent_sequence')));
CREATE TABLE broken (a regclass DEFAULT 'absent_table');
SELECT nextval('absent_sequence') WHERE false;

DROP SEQUENCE "Limit's" CASCADE;
DROP TABLE lane, carrier CASCADE;
INSERT INTO allowance VALUES (9999) RETURNING *;
SELECT indexname FROM pg_indexes WHERE schemaname = 'public';
CREATE VIEW cyclic AS SELECT 'allowance'::regclass;
CREATE INDEX of_cyclic ON allowance (amount) WHERE source = 'cyclic'::regclass;
CREATE OR REPLACE VIEW cyclic AS SELECT 'of_cyclic'::regclass;
DROP VIEW cyclic CASCADE;
DROP TABLE allowance;

-- A name of type text is resolved at each call.
CREATE TABLE late (id bigint DEFAULT nextval('quota_number'::text));
ALTER SEQUENCE quota_number RENAME TO old_number;
CREATE SEQUENCE quota_number START 900;
INSERT INTO late DEFAULT VALUES RETURNING id;

CREATE TABLE driver (id int GENERATED ALWAYS AS IDENTITY);
CREATE TABLE truck (id int);
ALTER SEQUENCE old_number OWNED BY driver.id;
ALTER TABLE driver ALTER id TYPE smallint;
SELECT setval('old_number', 100000);
ALTER SEQUENCE old_number OWNED BY NONE;

-- errors
ALTER SEQUENCE driver_id_seq OWNED BY truck.id;
ALTER SEQUENCE driver_id_seq OWNED BY NONE;

DROP TABLE truck CASCADE;

-- Concatenation is immutable if the cast of its operand to text is.
CREATE TABLE receipt (id int, paid timestamptz, label text GENERATED ALWAYS AS ('R-' || id) STORED);
CREATE UNIQUE INDEX ON receipt ((id || label), quote_literal(id));
INSERT INTO receipt VALUES (4) RETURNING label;

-- errors
CREATE INDEX ON receipt (('R-' || paid));
CREATE INDEX ON receipt (concat('R-', id));

-- USING reads the row as it was before the statement.
CREATE TABLE price (euros int, cents int PRIMARY KEY, CHECK (euros % 2 = cents % 2));
INSERT INTO price VALUES (3, 25);
ALTER TABLE price ALTER euros TYPE numeric USING euros + cents / 100.0, DROP cents, ADD cents text;
TABLE price;

-- errors
ALTER TABLE price DROP cents, ALTER cents TYPE int USING length(cents);

-- An expression keeps the implicit casts of a column whose type changes.
CREATE TABLE dock (gate varchar(5) CHECK (gate > '20' AND gate NOT IN ('7', '8') AND gate LIKE '_%'),
  width smallint CHECK (width + 1 > 0), depth int CHECK (depth > 1.5));
CREATE INDEX ON dock (lower(gate)) WHERE gate BETWEEN '1' AND '4';
INSERT INTO dock VALUES ('3', 1, 2);
ALTER TABLE dock ALTER gate TYPE int USING gate::int, ALTER width TYPE bigint, ALTER depth TYPE text;
INSERT INTO dock VALUES (4, 5000000000, '10');

-- errors
INSERT INTO dock VALUES (100);

-- Types that are stored alike, and types that only seem to be.
CREATE TABLE rate (code varchar(3) PRIMARY KEY, amount numeric(5, 2) UNIQUE);
INSERT INTO rate VALUES ('abc', 123.45);
ALTER TABLE rate ALTER code TYPE varchar(5) USING code::varchar(5), ALTER amount TYPE numeric(9, 2);
INSERT INTO rate VALUES ('abcde', 1234567);
ALTER TABLE rate ALTER code TYPE text, ALTER amount TYPE numeric(30, 2);
ALTER TABLE rate ALTER amount TYPE numeric(31, 3);
SELECT * FROM rate WHERE amount > 100 AND code >= 'abc';

-- errors
ALTER TABLE rate ALTER code TYPE varchar(4);

ALTER TABLE rate ALTER code TYPE varchar USING code::varchar(4);
TABLE rate;

-- Literals follow a renamed type.
CREATE TYPE phase AS ENUM ('new');
CREATE TABLE phase_types (kinds regtype[] DEFAULT '{phase,NULL,int4,phase[]}' CHECK (kinds @> '{phase}'));
CREATE VIEW phase_names AS SELECT 'phase[]'::regtype::text AS one, '{phase,int4}'::regtype[]::text AS several;
ALTER TYPE phase RENAME TO "Phase";
INSERT INTO phase_types DEFAULT VALUES RETURNING kinds::text;
TABLE phase_names;
DROP TABLE phase_types;

-- The drop of a type or schema cascades to the expressions that name it.
CREATE SCHEMA named;
CREATE TABLE phase_uses (label text DEFAULT 'new'::"Phase"::text CHECK (label <> 'new'::"Phase"::text), kind regtype DEFAULT '"Phase"', home regnamespace DEFAULT 'named' CHECK (home <> 'named'::regnamespace));
CREATE UNIQUE INDEX ON phase_uses (label) WHERE kind <> '"Phase"'::regtype;
CREATE VIEW schema_names AS SELECT 'named'::regnamespace::text AS name;

-- errors
DROP TYPE "Phase";
DROP SCHEMA named;

DROP TYPE "Phase" CASCADE;
DROP SCHEMA named CASCADE;
INSERT INTO phase_uses DEFAULT VALUES RETURNING *;
INSERT INTO phase_uses VALUES ('new', 'int4'), ('new', 'int4');
SELECT to_regclass('phase_names'), to_regclass('schema_names');

-- A qualified name can equal that of a system table.
CREATE TABLE public.pg_locks (id serial PRIMARY KEY, parent_id int REFERENCES public.pg_locks);
INSERT INTO public.pg_locks DEFAULT VALUES;
CREATE VIEW own_locks AS SELECT *, 'public.pg_locks'::regclass::text AS source FROM public.pg_locks;
TABLE own_locks;
SELECT count(granted) FROM pg_locks WHERE locktype = 'advisory';

-- errors
CREATE TABLE public.pg_locks ();

-- An expression depends only on the overload that it calls.
CREATE FUNCTION to_grams(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 1000';
CREATE FUNCTION to_grams(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1::int * 1000';
CREATE FUNCTION to_grams(date) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0';
CREATE FUNCTION to_grams(boolean) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0';
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE FUNCTION get_tare(grams int DEFAULT to_grams(2)) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE DOMAIN grams AS int DEFAULT to_grams(1);
CREATE TABLE weighings (weight grams, tare int DEFAULT to_grams(3) CHECK (to_grams(tare) > 0), label text CHECK (to_grams(label) > 0));
CREATE TRIGGER skip_heavy BEFORE INSERT ON weighings FOR EACH ROW WHEN (to_grams(NEW.tare) = 9000) EXECUTE FUNCTION skip_row();
DROP FUNCTION to_grams(date);
ALTER FUNCTION to_grams(boolean) RENAME TO to_nothing;
DROP FUNCTION to_grams(text) CASCADE;
INSERT INTO weighings (label) VALUES ('-1') RETURNING *, get_tare();
INSERT INTO weighings (tare) VALUES (9) RETURNING *;

-- errors
INSERT INTO weighings (tare) VALUES (-1);
DROP FUNCTION to_grams(int);

-- A routine can have the name of an extension's function.
CREATE SCHEMA own_functions;
CREATE FUNCTION own_functions.gen_salt(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE TABLE salted (salt int CHECK (own_functions.gen_salt(salt) > 0));
CREATE EXTENSION IF NOT EXISTS pgcrypto;
DROP EXTENSION pgcrypto CASCADE;

-- errors
INSERT INTO salted VALUES (0);
