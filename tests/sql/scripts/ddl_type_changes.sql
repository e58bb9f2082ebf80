-- Constraints are checked after all type changes of a statement.
CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes);
INSERT INTO nodes VALUES (1, NULL), (2, 1);
ALTER TABLE nodes ALTER id TYPE text, ALTER parent_id TYPE text;
SELECT * FROM nodes ORDER BY id;
CREATE TABLE ranges (low int, high int, CHECK (low <= high), UNIQUE (low, high));
INSERT INTO ranges VALUES (1, 2), (2, 2);
ALTER TABLE ranges ALTER low TYPE bigint USING low * 100, ALTER high TYPE bigint USING high * 100;

-- Each USING clause reads the original row.
ALTER TABLE ranges ALTER low TYPE int USING 0, ALTER high TYPE int USING low + high;
SELECT * FROM ranges ORDER BY high;

-- errors
ALTER TABLE ranges ALTER low TYPE int USING high, ALTER high TYPE int USING low;
ALTER TABLE ranges ALTER low TYPE bigint, ALTER low TYPE numeric;
ALTER TABLE nodes ALTER id TYPE int USING id::int + 5, ALTER parent_id TYPE int USING parent_id::int;

-- Stored expressions keep the implicit casts of number literals and of other columns.
CREATE TABLE fee_rules (cents numeric CHECK (cents / 100 <= 10), parts int DEFAULT 1,
  CHECK (cents / (parts + 0) > 1), CHECK (cents * 1000000000 < 1e15), CHECK (cents BETWEEN -1 AND 2000));
CREATE UNIQUE INDEX ON fee_rules ((cents / 100));
ALTER TABLE fee_rules ALTER cents TYPE int;
INSERT INTO fee_rules VALUES (200, 1), (250, 1), (3, 2) ON CONFLICT DO NOTHING;

-- errors
INSERT INTO fee_rules VALUES (1099);

-- A default keeps the meaning that the fields of its old interval type gave it.
CREATE TABLE payment_terms (term interval day DEFAULT '30',
  grace interval minute to second DEFAULT '-1:30');
ALTER TABLE payment_terms ALTER term TYPE interval, ALTER grace TYPE interval;
INSERT INTO payment_terms DEFAULT VALUES RETURNING *;

-- An array element, a date and a padded string keep their implicit casts too.
CREATE TABLE tariffs (cents numeric, rates int[], CHECK (cents / rates[1] <= 10),
  ends_at timestamp, starts_on date, CHECK (ends_at - starts_on > '1 hour'),
  code text, padded_code char(4), CHECK (code = padded_code));
ALTER TABLE tariffs ALTER cents TYPE int;
ALTER TABLE tariffs ALTER ends_at TYPE date;
ALTER TABLE tariffs ALTER code TYPE varchar;

-- errors
INSERT INTO tariffs (cents, rates) VALUES (1099, '{100}');
INSERT INTO tariffs (code, padded_code) VALUES ('a ', 'a');

-- A default keeps the digits that its column rounds.
CREATE TABLE precise (a timestamp(0) DEFAULT '2020-01-01 00:00:00.75', b timestamptz(1) DEFAULT '2020-01-01 00:00:00.75+00', c time(0) DEFAULT '01:00:00.75', d timestamp(0)[] DEFAULT '{"2020-01-01 00:00:00.75"}', e timestamp(0) DEFAULT '2020-01-01 00:00:00.75'::timestamp(0));
INSERT INTO precise DEFAULT VALUES RETURNING *;
ALTER TABLE precise ALTER a TYPE timestamp, ALTER b TYPE timestamptz, ALTER c TYPE time, ALTER d TYPE timestamp[], ALTER e TYPE timestamp;
INSERT INTO precise DEFAULT VALUES RETURNING *;

-- An integer stays converted where no operator takes two different integer types.
CREATE TABLE widened (x int, y bigint, CHECK (x % y = 1), CHECK (((x + 1) & y) = 0), CHECK (mod(x, y) = 1), CHECK (x / y > 1));
ALTER TABLE widened ALTER x TYPE float8;
INSERT INTO widened VALUES (3, 2);
CREATE TABLE halved (x int, y bigint, CHECK (coalesce(x, y) / 2 = 1), CHECK (greatest(x, y) / 2 = 1), CHECK (CASE WHEN y > 0 THEN x ELSE y END / 2 = 1), CHECK (CASE x WHEN y THEN false ELSE true END), CHECK ((ARRAY[x, y])[1] / 2 = 1));
ALTER TABLE halved ALTER x TYPE numeric;
INSERT INTO halved VALUES (3, 2), (2.2, 2);

-- errors
INSERT INTO widened VALUES (4, 2);
INSERT INTO halved VALUES (3.6, 2);

CREATE TABLE shifted (n smallint, b int, d date, j jsonb, a int[], CHECK (b << n = 2), CHECK (d + n > d), CHECK (j -> n = '2'), CHECK (a[n] = 1), CHECK (n + b > 0));
ALTER TABLE shifted ALTER n TYPE bigint;
INSERT INTO shifted VALUES (1, 1, '2020-01-01', '[1, 2]', '{1}');

-- Trailing spaces count as before after a change to or from char(n), also in IN and BETWEEN.
CREATE TABLE padded (code text, alias varchar, CHECK (code = alias));
ALTER TABLE padded ALTER code TYPE char(5);
CREATE TABLE unpadded (code char(5), alias varchar, CHECK (code IN ('a', 'b', NULL, alias) IS TRUE), CHECK (alias BETWEEN SYMMETRIC code AND 'a'::text));
CREATE UNIQUE INDEX ON unpadded (alias) WHERE code IN ('a', 'c');
ALTER TABLE unpadded ALTER code TYPE varchar(9);
INSERT INTO unpadded VALUES ('a ', 'a'), ('b', 'b '), ('b', 'b ');
CREATE TABLE rates (rate numeric CHECK (rate NOT IN (0.1, 0.3)), share real CHECK (share IN (0.1, 1)));
ALTER TABLE rates ALTER rate TYPE real, ALTER share TYPE float8;
INSERT INTO rates VALUES (0.1, 0.1::real);

-- errors
INSERT INTO padded VALUES ('b', 'b ');
INSERT INTO unpadded VALUES ('a  ', 'a');
INSERT INTO rates VALUES (1, 0.1);
