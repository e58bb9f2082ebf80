-- The elements of a regclass[] literal follow their relations.
CREATE TABLE shipments (id int);
CREATE TABLE "it's, odd" (id int);
CREATE TABLE audit (source regclass, sources regclass[] DEFAULT '{shipments,NULL}');
CREATE VIEW audited AS SELECT count(*) AS row_count FROM audit WHERE source = ANY ('{shipments}'::regclass[]);
CREATE VIEW listed AS SELECT regclass_list::text FROM (SELECT '{shipments,"\"it''s, odd\""}'::regclass[] AS regclass_list) t;
CREATE VIEW unicode_name AS SELECT U&'shipm\0065nts'::regclass::text AS name;
ALTER TABLE shipments RENAME TO old_shipments;
ALTER TABLE "it's, odd" RENAME TO plain;
CREATE TABLE shipments (id int);
INSERT INTO audit (source) VALUES ('old_shipments') RETURNING sources::text;
TABLE audited;
TABLE listed;
TABLE unicode_name;

-- A time literal with Unicode escapes is read once.
SET TimeZone = 'Asia/Tokyo';
CREATE VIEW start_times AS SELECT U&'2020-01-01'::timestamptz AS first_time, timestamptz U&'202!0031-01-01' UESCAPE '!' AS second_time;
SET TimeZone = 'UTC';
SELECT first_time::text, second_time::text FROM start_times;

-- The whole row of a view has the columns that were added later, but a wildcard does not.
CREATE VIEW rate AS SELECT 4 AS base;
CREATE VIEW rate_json AS SELECT *, to_jsonb(rate) FROM rate;
CREATE OR REPLACE VIEW rate AS SELECT 4 AS base, 9 AS surcharge;
TABLE rate_json;

-- A regclass[] literal keeps its implicit column name.
CREATE VIEW unaliased AS SELECT regclass::text FROM (SELECT '{plain,NULL}'::regclass[]) t;
ALTER TABLE plain RENAME TO renamed;
TABLE unaliased;

-- The fields of an interval type take part in reading the elements of a constructor, but not of a literal.
SELECT ARRAY['5', '1:2']::interval minute[], ARRAY['1:2']::interval minute to second[], ARRAY['5'::text]::interval day[],
       '{5}'::interval minute[], ARRAY['5']::interval year[] || '{1 day}', ARRAY['abc', NULL]::varchar(2)[], ARRAY[]::char(2)[];
CREATE TABLE waits (delays interval minute[] DEFAULT ARRAY['5']::interval minute[] CHECK (delays <> ARRAY['6']::interval hour[]));
CREATE VIEW usual_waits AS SELECT ARRAY['5']::interval day[] AS delays;
INSERT INTO waits VALUES (DEFAULT), (ARRAY['7']::interval minute[]) RETURNING *;
TABLE usual_waits;

-- errors
INSERT INTO waits VALUES ('{6:00}');

-- BETWEEN and IN can read one literal in several types.
CREATE TABLE periods (starts_at timestamp, ends_on date, zoned timestamptz, label text, code char(4),
  CHECK ('2026-03-01 12:00' BETWEEN starts_at AND ends_on),
  CHECK (('a ', 1) IN ((code, 1), (label, 1))));
CREATE FUNCTION skip_period() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_noon BEFORE INSERT ON periods FOR EACH ROW WHEN ('2026-03-01 10:00' IN (NEW.starts_at, NEW.ends_on)) EXECUTE FUNCTION skip_period();
SET TimeZone = 'Asia/Tokyo';
CREATE VIEW current_periods AS SELECT label, '2026-03-01 12:00' BETWEEN starts_at AND ends_on AS is_current, '2026-03-01 12:00' IN (zoned, starts_at) AS is_noon FROM periods;
RESET TimeZone;
INSERT INTO periods VALUES ('2026-03-01 09:00', '2026-03-31', '2026-03-01 03:00Z', 'b', 'a'), ('2026-03-01 10:00', '2026-03-31', NULL, 'c', 'a');
TABLE current_periods;

-- unsupported
CREATE VIEW mixed_periods AS SELECT 'today' IN (label, ends_on) FROM periods;
CREATE VIEW mixed_periods AS SELECT 'today' IN (ends_on, label) FROM periods;

-- A date or timestamp ignores the UTC offset of a literal that is a timestamptz too.
CREATE TABLE tariffs (first_day date, starts_at timestamp, expires_at timestamptz);
INSERT INTO tariffs VALUES ('2020-01-01', '2020-01-01 00:30', '2019-12-31 22:30Z'), ('2019-12-31', '2019-12-31 22:30', '2020-01-01 06:00Z');
CREATE VIEW valid_tariffs AS SELECT first_day,
  '2020-01-01 00:30 +02' BETWEEN first_day AND expires_at AS has_day,
  '2020-01-01 00:30 +02' BETWEEN expires_at AND starts_at AS has_time,
  '2020-01-01 00:30 -05:30' IN (first_day, expires_at, expires_at) AS is_behind_utc,
  '2020-01-01 00:30 Asia/Tokyo' IN (expires_at, starts_at, expires_at) AS has_zone_name,
  '0044-03-15 12:00 BC' BETWEEN first_day AND expires_at AS has_era,
  'infinity' BETWEEN first_day AND expires_at AS is_infinite FROM tariffs;
SELECT * FROM valid_tariffs ORDER BY first_day;

-- A default has a digit before its point.
CREATE TABLE discounts (rate numeric DEFAULT .5);
SELECT column_default FROM information_schema.columns WHERE table_name = 'discounts';
