CREATE TYPE stage AS ENUM ('new', 'done');
CREATE TYPE pair AS (x int, y text);
CREATE TABLE jobs (id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2) PRIMARY KEY, number serial UNIQUE NULLS NOT DISTINCT,
                   name varchar(9) COLLATE "C" NOT NULL DEFAULT 'a' CHECK (name <> ''), stage stage DEFAULT 'new',
                   doubled int GENERATED ALWAYS AS (id * 2) STORED);
CREATE INDEX open_jobs ON jobs (lower(name), number DESC) INCLUDE (id) WHERE stage = 'new';
COMMENT ON COLUMN jobs.name IS 'short';
COMMENT ON INDEX open_jobs IS 'partial';
CREATE VIEW names AS SELECT name FROM jobs;
CREATE SCHEMA copies;
SET search_path = copies;
CREATE TABLE bare (first int DEFAULT 1, LIKE public.jobs, last int DEFAULT 2);
CREATE TABLE whole (LIKE public.jobs INCLUDING ALL, parent int REFERENCES whole (number));
CREATE TABLE partial (LIKE public.jobs INCLUDING ALL EXCLUDING IDENTITY EXCLUDING INDEXES EXCLUDING COMMENTS, PRIMARY KEY (name));
CREATE TABLE mixed (LIKE public.pair INCLUDING ALL, LIKE public.names INCLUDING ALL);
RESET search_path;
SELECT attrelid::regclass::text, attname, attnum, format_type(atttypid, atttypmod), attnotnull, atthasdef, attidentity, attgenerated, col_description(attrelid, attnum)
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relnamespace = 'copies'::regnamespace AND relkind = 'r' AND attnum > 0;
SELECT relname, relkind, obj_description(oid) FROM pg_class WHERE relnamespace = 'copies'::regnamespace;
SELECT conrelid::regclass::text, conname, contype, conkey FROM pg_constraint WHERE connamespace = 'copies'::regnamespace;
SELECT indkey::text, indoption::text, indnullsnotdistinct, indpred IS NULL FROM pg_index WHERE indrelid = 'copies.whole'::regclass;
INSERT INTO jobs DEFAULT VALUES;
INSERT INTO copies.whole (name) VALUES ('É'), (DEFAULT) RETURNING *, lower(name);
INSERT INTO copies.bare (id, number, name, doubled) VALUES (1, 1, '', 9) RETURNING *;

-- errors
INSERT INTO copies.whole (name) VALUES ('');
INSERT INTO copies.whole (number) VALUES (2);
INSERT INTO copies.partial DEFAULT VALUES;
CREATE TABLE other (LIKE missing);
CREATE TABLE other (LIKE open_jobs);
CREATE TABLE other (id int, LIKE jobs);
CREATE TABLE other (LIKE jobs INCLUDING INDEXES, PRIMARY KEY (name));
DROP TABLE jobs;

DROP SCHEMA copies CASCADE;
