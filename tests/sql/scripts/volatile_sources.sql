CREATE TABLE parcels (id int PRIMARY KEY);
INSERT INTO parcels VALUES (1), (2), (3);
CREATE SEQUENCE numbers;

-- Without a reference to the outer row, a common table or FROM function is evaluated once.
SELECT id, (WITH n AS (SELECT nextval('numbers') AS value) SELECT value * 10 + id FROM n)
  FROM parcels ORDER BY id;
SELECT id, (SELECT value * 10 + id FROM nextval('numbers') AS value) FROM parcels ORDER BY id;
SELECT id, (SELECT sum(value) + id FROM generate_series(1, nextval('numbers')) AS value)
  FROM parcels ORDER BY id;
SELECT id, s.* FROM parcels, LATERAL (SELECT value, position, id AS copy
  FROM unnest(ARRAY[nextval('numbers'), 0]) WITH ORDINALITY AS u(value, position) LIMIT id) AS s;
WITH RECURSIVE steps(step, value) AS (SELECT 0, 0::bigint
  UNION ALL SELECT step + 1, n FROM steps, nextval('numbers') AS n WHERE step < 3)
  SELECT * FROM steps;

-- With one, it is evaluated for each row.
SELECT id, (WITH n AS (SELECT nextval('numbers') * 10 + id AS value) SELECT value FROM n)
  FROM parcels ORDER BY id;
SELECT id, (WITH a AS MATERIALIZED (SELECT id AS value), b AS MATERIALIZED (SELECT * FROM a)
  SELECT value FROM b) FROM parcels ORDER BY id;
SELECT id, (SELECT max(value) FROM generate_series(id, nextval('numbers')) AS value)
  FROM parcels ORDER BY id;

-- A common table with a locking clause is evaluated once too.
WITH batch AS (SELECT id FROM parcels ORDER BY id LIMIT 1 FOR UPDATE)
  DELETE FROM parcels WHERE EXISTS (SELECT FROM batch WHERE batch.id = parcels.id) OR id < 0
  RETURNING id;

-- So is a derived table that EXISTS joins.
CREATE SEQUENCE samples;
CREATE TABLE audits (id int PRIMARY KEY);
INSERT INTO audits SELECT generate_series(1, 20);
DELETE FROM audits WHERE EXISTS (
  SELECT FROM (SELECT nextval('samples') * 5 AS id FROM generate_series(1, 3)) AS sample
  WHERE sample.id = audits.id);
SELECT currval('samples'), count(*), sum(id) FROM audits;
SELECT count(*) FROM audits WHERE NOT EXISTS (
  SELECT FROM (SELECT id FROM audits ORDER BY random() LIMIT 8) AS sample
  WHERE sample.id = audits.id);
SELECT count(*) FROM audits WHERE EXISTS (
  SELECT FROM (SELECT id FROM audits ORDER BY random() LIMIT 8) AS sample
  WHERE sample.id BETWEEN audits.id AND audits.id);
