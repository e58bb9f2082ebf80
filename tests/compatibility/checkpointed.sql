-- The part of a fixture that is only in the page store.
CREATE TYPE stage AS ENUM ('new', 'done');
ALTER TYPE stage ADD VALUE 'paid' BEFORE 'done';

CREATE TABLE samples (
  id integer PRIMARY KEY, a_smallint smallint UNIQUE, a_bigint bigint UNIQUE,
  a_numeric numeric UNIQUE, a_real real UNIQUE, a_double double precision UNIQUE,
  a_text text UNIQUE, a_varchar varchar(9) UNIQUE, a_char char(4) UNIQUE, a_bytea bytea UNIQUE,
  a_date date UNIQUE, a_time time UNIQUE, a_timestamp timestamp(3) UNIQUE,
  a_timestamptz timestamptz UNIQUE, an_interval interval UNIQUE, a_boolean boolean UNIQUE,
  a_uuid uuid UNIQUE, an_enum stage UNIQUE, an_array integer[] UNIQUE, a_json json, a_jsonb jsonb);
INSERT INTO samples VALUES
  (1, 7, 9000000000, 12345678901234567890.0125, 1.5, 1e300, 'Müller', 'abc', 'ab', '\x00ff01',
   '2024-02-29', '13:04:05.678', '2024-02-29 13:04:05.678', '2024-07-01 12:00+02',
   '1 year 2 days 03:04:05', true, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'paid', '{1,NULL,-3}',
   '{"b": 1,  "a": 2}', '{"b": [1.50, null, true], "a": "x"}'),
  (-2, -32768, -1, 'NaN', '-Infinity', -0.25, '', '', '', '', '0044-03-15 BC', '24:00', 'infinity',
   '-infinity', '-1 mon', false, '00000000-0000-0000-0000-000000000000', 'new', '{}', 'null', '[]');
INSERT INTO samples (id) VALUES (3);

CREATE TABLE depots (
  id serial PRIMARY KEY, name text NOT NULL CHECK (name <> ''), obsolete integer,
  name_length integer GENERATED ALWAYS AS (length(name)) STORED);
CREATE UNIQUE INDEX depots_by_name ON depots (lower(name));
INSERT INTO depots (name, obsolete) VALUES ('Oslo', 1), ('ÅRHUS', 2), ('århus', 3);
ALTER TABLE depots DROP COLUMN obsolete;
ALTER TABLE depots ADD COLUMN region text DEFAULT 'north';
COMMENT ON TABLE depots IS 'A table comment';
COMMENT ON COLUMN depots.name IS 'A column comment';

CREATE TABLE parcels (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  depot_id integer REFERENCES depots ON DELETE CASCADE DEFERRABLE, stage stage DEFAULT 'new',
  created_at timestamptz, price numeric(8, 2), note text);
INSERT INTO parcels (depot_id, created_at, price, note)
  SELECT 1 + n % 3, timestamptz '2024-01-01 00:00Z' + n * interval '1 hour', n / 4.0, repeat('n', 90)
  FROM generate_series(1, 1200) n;
CREATE INDEX parcels_by_time ON parcels (created_at);
CREATE INDEX parcels_by_price ON parcels (depot_id, price DESC NULLS LAST) WHERE id % 10 = 0;
UPDATE parcels SET stage = 'done' WHERE id % 7 = 0;
UPDATE parcels SET note = repeat('overflow ', 1500) WHERE id = 5;
DELETE FROM parcels WHERE id BETWEEN 300 AND 700;
CREATE VIEW open_parcels AS SELECT id, price FROM parcels WHERE stage <> 'done';

CREATE TABLE events (message text);
INSERT INTO events VALUES ('checkpointed'), ('checkpointed'), (NULL);

CREATE TABLE dropped AS SELECT n, repeat('d', 500) AS padding FROM generate_series(1, 60) n;
DROP TABLE dropped;

CREATE SEQUENCE tickets AS integer INCREMENT -5 MINVALUE -1000 MAXVALUE 1000 CYCLE;
SELECT setval('tickets', 500);

CREATE USER clerk PASSWORD 'clerk password';
GRANT SELECT, INSERT ON events TO clerk;
GRANT SELECT ON open_parcels TO PUBLIC;
