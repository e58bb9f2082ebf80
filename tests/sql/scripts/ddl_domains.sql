CREATE SEQUENCE tickets;
CREATE TYPE stage AS ENUM ('new', 'lost');
CREATE DOMAIN positive AS int DEFAULT 1 CHECK (VALUE > 0);
CREATE DOMAIN digit AS positive NOT NULL CONSTRAINT small CHECK (VALUE < 10) CHECK (VALUE <> 7) CHECK (VALUE <> 8);
CREATE DOMAIN code varchar(3) CHECK (lower(VALUE) IN (VALUE, 'x'));
CREATE DOMAIN pair AS int[] CHECK (cardinality(VALUE) = 2);
CREATE DOMAIN ticket AS bigint DEFAULT nextval('tickets');
CREATE DOMAIN open_stage AS stage DEFAULT 'new' CHECK (VALUE::stage <> 'lost');
CREATE DOMAIN required AS text NOT NULL;
COMMENT ON DOMAIN code IS 'lower case';
CREATE TABLE bins (id positive PRIMARY KEY, slot digit, code code, size pair, ticket ticket, stage open_stage, counts positive[], spare positive DEFAULT NULL);
CREATE TABLE parts (bin digit REFERENCES bins ON UPDATE CASCADE ON DELETE SET NULL, less positive GENERATED ALWAYS AS (bin - 1) STORED);
CREATE INDEX ON bins ((code || 'x'), (coalesce(spare, spare)));
CREATE VIEW slots AS SELECT slot, (slot + 1)::digit AS next FROM bins;
INSERT INTO bins DEFAULT VALUES RETURNING id, slot, code, size, ticket, stage, spare;
INSERT INTO bins VALUES (2, '3', 'ab ', '{1,2}', 9, 'new', '{1,NULL}', 4.6), (3, DEFAULT, 'X', ARRAY[3, 4], 8, NULL, ARRAY[2], DEFAULT);
INSERT INTO parts VALUES (2) RETURNING *;
UPDATE bins SET id = 4, slot = slot + 1 WHERE id = 2;
SELECT id, slot, code, size[2], counts[1], counts::text, -spare, to_json(bins) FROM bins WHERE id > 0 ORDER BY id;
TABLE parts;
TABLE slots;
SELECT 'abcd'::code, 5::digit::positive, NULL::positive, '{1}'::positive[]::text, ARRAY[1, 2]::pair, '5'::text::digit + 10;
SELECT pg_typeof(id)::text, pg_typeof(id + 0)::text, pg_typeof(coalesce(id, spare))::text, pg_typeof(coalesce(id, 0))::text,
       pg_typeof(coalesce(id, slot))::text, pg_typeof(id::int)::text, pg_typeof(counts)::text, pg_typeof(nullif(id, 1))::text FROM bins;
SELECT slot FROM bins UNION SELECT -1 UNION SELECT NULL;
SELECT b.slot, coalesce(b.slot, b.slot) FROM parts LEFT JOIN bins b ON false;
SELECT max(slot), sum(slot), min(code), CASE WHEN count(*) < 0 THEN (-count(*))::positive END FROM bins;
CREATE TABLE copies AS SELECT slot, code FROM bins;
PREPARE echo (digit) AS SELECT $1;
EXECUTE echo(5);

SELECT typname, typtype, typcategory, typlen, typnotnull, format_type(typbasetype, typtypmod), typdefault, obj_description(oid, 'pg_type')
FROM pg_type WHERE typtype = 'd' AND typnamespace = 'public'::regnamespace;
SELECT conname, contypid::regtype::text, conrelid FROM pg_constraint WHERE contypid = 'digit'::regtype;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid IN ('positive'::regtype, 'pair'::regtype);
SELECT attname, format_type(atttypid, atttypmod), atttypmod FROM pg_attribute WHERE attrelid IN ('bins'::regclass, 'copies'::regclass, 'slots'::regclass) AND attnum > 0;
SELECT data_type::text, domain_name::text, udt_name::text, character_maximum_length::int FROM information_schema.columns WHERE table_name = 'copies' AND column_name = 'code';

-- errors
SELECT 0::positive;
SELECT 0::digit;
SELECT 7::digit;
SELECT NULL::digit;
SELECT '{1,0}'::positive[];
SELECT ARRAY[NULL]::digit[];
SELECT 'AB'::code;
SELECT (id + 9)::digit FROM bins;
EXECUTE echo(10);
INSERT INTO bins (id, code) VALUES (5, 'abcd');
INSERT INTO bins (id, size) VALUES (5, '{1}');
INSERT INTO bins (id, stage) VALUES (5, 'lost');
INSERT INTO bins (id, slot) VALUES (5, 1), (6, NULL);
INSERT INTO bins (id) SELECT -id FROM bins;
INSERT INTO bins (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET slot = 10;
INSERT INTO parts VALUES (1);
UPDATE bins SET slot = slot - 1;
UPDATE bins SET id = 11 WHERE id = 4;
DELETE FROM bins WHERE id = 4;
ALTER TABLE bins ADD note required;
ALTER TABLE bins ADD note positive DEFAULT 0;
ALTER TABLE bins ALTER ticket TYPE digit;
ALTER TABLE copies ALTER code TYPE required;
CREATE TABLE other (id positive GENERATED ALWAYS AS IDENTITY);
CREATE DOMAIN positive AS int;
CREATE DOMAIN other AS int UNIQUE;
CREATE DOMAIN other AS int CHECK (x > 0);
CREATE DOMAIN other AS int CHECK (VALUE);
CREATE DOMAIN other AS int DEFAULT 'x';
CREATE DOMAIN other AS int NULL NOT NULL;
CREATE DOMAIN other AS int CONSTRAINT a CHECK (true) CONSTRAINT a CHECK (true);
CREATE DOMAIN other AS positive(3);
ALTER DOMAIN positive ADD CHECK (VALUE < 40);
ALTER DOMAIN digit ADD CHECK (VALUE < 4);
ALTER DOMAIN code SET NOT NULL;
ALTER DOMAIN code DROP CONSTRAINT missing;
ALTER DOMAIN stage DROP DEFAULT;
DROP DOMAIN code;
DROP TYPE stage;
DROP SEQUENCE tickets;

DEALLOCATE echo;
CREATE TABLE notes (id int);
ALTER TABLE notes ADD note required;
ALTER TABLE copies ADD amount positive, ADD note required DEFAULT 'n', ALTER slot TYPE int;
TABLE copies;
ALTER TABLE bins DROP counts;
ALTER DOMAIN positive ADD CONSTRAINT not_four CHECK (VALUE <> 4) NOT VALID;
ALTER DOMAIN positive ADD CHECK (VALUE < 50);
ALTER DOMAIN positive SET DEFAULT 20;
ALTER DOMAIN digit DROP NOT NULL;
ALTER DOMAIN digit RENAME CONSTRAINT small TO tiny;
ALTER DOMAIN digit DROP CONSTRAINT tiny;
ALTER DOMAIN digit DROP CONSTRAINT IF EXISTS tiny;
ALTER DOMAIN ticket SET NOT NULL;
ALTER DOMAIN code OWNER TO CURRENT_USER;
ALTER DOMAIN code RENAME TO label;
ALTER TYPE stage RENAME TO phase;
ALTER SEQUENCE tickets RENAME TO numbers;
ALTER SEQUENCE numbers RESTART 100;
INSERT INTO bins DEFAULT VALUES RETURNING *;
SELECT 12::digit, NULL::digit, 'a'::label;

-- errors
INSERT INTO notes VALUES (1);
SELECT 4::digit;
SELECT 50::digit;
ALTER DOMAIN positive VALIDATE CONSTRAINT not_four;

BEGIN;
ALTER DOMAIN positive DROP CONSTRAINT not_four;
SELECT 4::digit;
ROLLBACK;

-- errors
SELECT 4::digit;

DROP TABLE parts;
DELETE FROM bins WHERE id = 4;
ALTER DOMAIN positive VALIDATE CONSTRAINT not_four;
CREATE DOMAIN phase_name AS text CHECK (VALUE::phase IS NOT NULL);
DROP TYPE phase CASCADE;
DROP SEQUENCE numbers CASCADE;
DROP DOMAIN IF EXISTS missing, positive CASCADE;
SELECT *, 'any'::phase_name, to_regclass('slots')::text, to_regtype('digit')::text FROM bins;

-- unsupported
CREATE DOMAIN other AS text COLLATE "C";
CREATE DOMAIN other AS text CHECK (VALUE = current_user);
