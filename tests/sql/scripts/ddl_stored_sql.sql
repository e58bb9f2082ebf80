-- A name in a view never comes to mean another column.
CREATE TABLE outer_rows (id int, x int, y int, unused int);
CREATE TABLE inner_rows (id int, k int, other int);
INSERT INTO outer_rows VALUES (1, 2, 3, 0), (2, 3, 4, 0);
INSERT INTO inner_rows VALUES (1, 1, 7);
CREATE VIEW shadowed AS SELECT x FROM outer_rows WHERE EXISTS (SELECT FROM inner_rows WHERE id = 1 AND y = 3);
CREATE VIEW positional AS SELECT second FROM inner_rows AS t (first, second);
CREATE VIEW filtered AS SELECT x FROM outer_rows WHERE y < '10';

-- errors
ALTER TABLE inner_rows DROP COLUMN id;
ALTER TABLE inner_rows DROP COLUMN k;
ALTER TABLE outer_rows ALTER y TYPE text;

-- unsupported
ALTER TABLE inner_rows RENAME other TO y;

ALTER TABLE inner_rows RENAME k TO renamed;
ALTER TABLE inner_rows DROP COLUMN other;
ALTER TABLE outer_rows ALTER unused TYPE text;
TABLE shadowed;
TABLE positional;
TABLE filtered;
DROP VIEW shadowed;
CREATE VIEW derived AS SELECT x FROM (TABLE outer_rows) o WHERE EXISTS (SELECT FROM (TABLE inner_rows) i WHERE y = 3);

-- unsupported
ALTER TABLE inner_rows RENAME renamed TO y;

-- A view depends on the sequences that it names.
CREATE SEQUENCE numbers;
CREATE VIEW next_number AS SELECT nextval('numbers');

-- errors
DROP SEQUENCE numbers;

ALTER SEQUENCE numbers RENAME TO other_numbers;
DROP SEQUENCE other_numbers CASCADE;
SELECT to_regclass('next_number');

-- A literal keeps the value that it had at creation.
CREATE TABLE stamps (at timestamptz DEFAULT '2024-01-01' CHECK (at >= '2024-01-01'), created timestamp DEFAULT 'now');
CREATE VIEW start_time AS SELECT '2024-01-01'::timestamptz AS a, 'é''' AS b, timestamptz $$2024-02-01$$ AS c;
INSERT INTO stamps DEFAULT VALUES;
SET TIME ZONE 'Asia/Tokyo';
INSERT INTO stamps DEFAULT VALUES RETURNING at;
SELECT count(DISTINCT created) FROM stamps;
TABLE start_time;

-- errors
INSERT INTO stamps VALUES ('2024-01-01 01:00');

-- And its type.
CREATE TABLE retyped (a int CHECK (a < '10'), b timestamp DEFAULT '2024-01-01 10:00+05', c text DEFAULT '1', d text[] DEFAULT '{}', e varchar(5) DEFAULT 'ab');
ALTER TABLE retyped ALTER b TYPE timestamptz;
INSERT INTO retyped DEFAULT VALUES RETURNING *;
SELECT column_default::text FROM information_schema.columns WHERE table_name = 'retyped' AND column_name > 'b';

-- errors
ALTER TABLE retyped ALTER a TYPE text;
ALTER TABLE retyped ALTER c TYPE int USING c::int;

CREATE TABLE typed_defaults (a interval hour DEFAULT '1', b bool DEFAULT 'yes', c char(4) DEFAULT 'ab', d numeric(5, 1) DEFAULT '1.26', e date[] DEFAULT '{epoch}', f "char" DEFAULT 'q', g json DEFAULT '{"a":  1}');
INSERT INTO typed_defaults DEFAULT VALUES RETURNING *;
