-- The OIDs of enumerated types differ from PostgreSQL's, so results are cast to text.
CREATE TYPE stage AS ENUM ('new', 'loaded', 'done');
CREATE TYPE public."Zone" AS ENUM ('north', '', 'it''s');
CREATE TABLE parcels (id int PRIMARY KEY, stage stage NOT NULL DEFAULT 'new', history stage[],
  zone "Zone" CHECK (zone <> ''));
CREATE INDEX ON parcels (stage, id) WHERE stage <> 'done';
INSERT INTO parcels VALUES (1, 'done', '{new,done}', 'north'), (2, DEFAULT, ARRAY['loaded']::stage[], NULL),
  (3, 'loaded', NULL, 'it''s');
ALTER TYPE stage ADD VALUE 'packed' BEFORE 'loaded';
ALTER TYPE stage ADD VALUE 'draft' BEFORE 'new';
ALTER TYPE stage ADD VALUE 'sent' AFTER 'loaded';
ALTER TYPE stage ADD VALUE 'lost';
ALTER TYPE stage ADD VALUE IF NOT EXISTS 'lost';
INSERT INTO parcels VALUES (4, 'packed'), (5, 'draft'), (6, 'lost'), (7, 'sent'::text::stage);
SELECT id, stage::text AS label, history::text, zone::text FROM parcels ORDER BY parcels.stage;
SELECT id FROM parcels WHERE stage > 'new' AND stage <> 'done' ORDER BY stage DESC;
SELECT id FROM parcels WHERE stage IN ('new', 'lost') OR stage = ANY (history) OR stage = ANY ('{sent}');
SELECT min(stage)::text, max(stage)::text, array_agg(stage ORDER BY stage)::text, count(DISTINCT stage),
  json_agg(stage ORDER BY id), jsonb_object_agg(stage, id) FROM parcels;
SELECT 'is ' || stage, concat(stage), format('%L', stage), to_jsonb(parcels), greatest(stage, 'loaded')::text,
  CASE stage WHEN 'new' THEN 1 END, history::text[], array_to_string(history, ','), quote_literal(stage) FROM parcels;
SELECT enum_range(NULL::stage)::text, pg_typeof(NULL::"Zone"[])::text, 'stage'::regtype::text,
  to_regtype('public."Zone"')::text, to_regtype('missing')::text;
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'stage'::regtype ORDER BY enumsortorder;
SELECT data_type, udt_schema, udt_name, column_default FROM information_schema.columns WHERE table_name = 'parcels';
PREPARE count_stage (stage) AS SELECT count(*) FROM parcels WHERE stage >= $1;
EXECUTE count_stage('sent');
CREATE TABLE fees (stage stage PRIMARY KEY, amount int);
INSERT INTO fees SELECT unnest(enum_range(NULL::stage)), 1;
ALTER TABLE parcels ADD FOREIGN KEY (stage) REFERENCES fees;
SELECT stage::text AS label, count(id) FROM fees LEFT JOIN parcels USING (stage) GROUP BY stage ORDER BY stage;

-- errors
INSERT INTO parcels VALUES (9, 'missing');
INSERT INTO parcels VALUES (9, 'new'::text);
INSERT INTO parcels VALUES (9, 'new', NULL, '');
SELECT FROM parcels WHERE stage = zone;
SELECT FROM parcels WHERE stage = 'new'::text;
SELECT FROM parcels WHERE stage LIKE 'n%';
SELECT stage::"Zone" FROM parcels;
SELECT coalesce(stage, zone) FROM parcels;
SELECT 1::stage;
DELETE FROM fees;
CREATE TYPE stage AS ENUM ();
CREATE TYPE parcels AS ENUM ();
CREATE TYPE twice AS ENUM ('a', 'a');
ALTER TYPE stage ADD VALUE 'new';
ALTER TYPE stage ADD VALUE 'x' AFTER 'y';
DROP TYPE stage;
DROP TYPE missing;

-- unsupported
ALTER TYPE stage RENAME VALUE 'new' TO 'fresh';
CREATE TYPE date AS ENUM ();

-- A label of a transaction that was rolled back does not exist.
BEGIN;
ALTER TYPE stage ADD VALUE 'undone';
ROLLBACK;

-- errors
SELECT 'undone'::stage;

-- How migration tools remove a label.
DROP TABLE fees CASCADE;
ALTER TYPE stage RENAME TO old_stage;
INSERT INTO parcels (id) VALUES (8);
DROP INDEX parcels_stage_id_idx;
CREATE TYPE stage AS ENUM ('lost', 'done', 'sent', 'loaded', 'packed', 'new', 'draft');
ALTER TABLE parcels ALTER stage DROP DEFAULT, ALTER stage TYPE stage USING stage::text::stage;
CREATE VIEW old_stages AS SELECT 'new'::old_stage::text;
DROP TYPE IF EXISTS missing, old_stage CASCADE;
SELECT to_jsonb(parcels), to_regclass('old_stages')::text FROM parcels ORDER BY stage, id;

-- A regtype literal follows a rename, and prevents a drop.
CREATE TYPE field_kind AS ENUM ('new');
CREATE TABLE fields (kind regtype DEFAULT 'field_kind[]' CHECK (kind <> 'field_kind'::regtype));
ALTER TYPE field_kind RENAME TO "Field Kind";
INSERT INTO fields DEFAULT VALUES RETURNING kind::text;
CREATE TYPE column_kind AS ENUM ('new');
CREATE VIEW column_kinds AS SELECT 'column_kind'::regtype::text AS name;

-- errors
DROP TYPE "Field Kind";
DROP TYPE column_kind;

ALTER TYPE column_kind RENAME TO other_kind;
TABLE column_kinds;

-- A stored literal with the name of an array type keeps its meaning when a type takes that name.
CREATE TYPE mood AS ENUM ('calm');
CREATE TYPE tone AS ENUM ('low');
CREATE TABLE array_kinds (kind regtype DEFAULT '_mood' CHECK (kind <> '_tone'::regtype), kinds regtype[] DEFAULT '{_tone}');
CREATE VIEW array_names AS SELECT '_mood'::regtype::text AS name, 'low'::tone::text AS label, '_tone'::regtype::text;
CREATE TYPE _mood AS ENUM ('other');
ALTER TYPE other_kind RENAME TO _tone;
INSERT INTO array_kinds DEFAULT VALUES RETURNING kind::text, kinds::text;
INSERT INTO array_kinds VALUES ('_tone');
TABLE array_names;

-- errors
INSERT INTO array_kinds VALUES ('tone[]');
