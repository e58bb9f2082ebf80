CREATE TABLE task (id integer PRIMARY KEY, owner integer, code integer UNIQUE, due timestamp,
                   day date, label text);
CREATE INDEX ON task (due);
CREATE INDEX ON task (day DESC);
CREATE UNIQUE INDEX ON task (owner, code);
CREATE INDEX ON task (lower(label));
INSERT INTO task
SELECT n, nullif(n % 4, 0), CASE WHEN n % 3 = 0 THEN n END,
       start + n % 40 * interval '10 minutes', start::date + n % 5 - 2, nullif('L' || n % 7, 'L0')
FROM generate_series(1, 120) n,
     LATERAL (SELECT (ARRAY['2024-03-31 00:00', '2024-10-27 00:00', '2011-12-29 22:00'])
                     [1 + (n - 1) / 40]::timestamp) s (start);
INSERT INTO task (id, due, day) VALUES (200, 'infinity', 'infinity'), (201, '-infinity', '-infinity'),
                                       (202, NULL, NULL);

-- A unique index can have any number of NULLs.
SELECT id FROM task WHERE code IS NULL;
SELECT id FROM task WHERE owner = 1 AND code IS NULL ORDER BY id DESC;
SELECT id FROM task WHERE owner IS NULL AND code IS NULL;
SELECT id FROM task WHERE owner IS NULL AND code IN (12, 24, NULL);
SELECT id FROM task WHERE owner IS NULL AND code > 50 ORDER BY code;
SELECT id FROM task WHERE lower(label) IS NULL;
SELECT min(code), max(code), max(day), min(day) FROM task;
SELECT a.id, b.id FROM task a JOIN task b ON b.owner = a.id AND b.code IS NULL;

-- Local times around a skipped hour, a repeated hour and a skipped day.
CREATE TABLE instant (at timestamptz);
INSERT INTO instant
SELECT start::timestamptz + n * interval '30 minutes'
FROM generate_series(0, 12) n,
     unnest(ARRAY['2024-03-30 22:00Z', '2024-10-26 22:00Z', '2011-12-30 07:00Z']) start;
INSERT INTO instant VALUES ('infinity'), ('-infinity'), (NULL);
-- The explicit casts keep PostgreSQL from searching its index, which misses skipped local times.
CREATE VIEW comparison AS
SELECT at, (SELECT sum(id) FROM task WHERE due::timestamptz < at) AS less,
       (SELECT sum(id) FROM task WHERE due::timestamptz <= at) AS less_or_equal,
       (SELECT sum(id) FROM task WHERE at = due::timestamptz) AS equal,
       (SELECT sum(id) FROM task WHERE at < due::timestamptz) AS greater,
       (SELECT sum(id) FROM task WHERE day::timestamptz <= at) AS day_before,
       (SELECT sum(id) FROM task WHERE day::timestamptz >= at) AS day_after,
       (SELECT sum(id) FROM task WHERE day > at::timestamp) AS day_after_local,
       (SELECT sum(id) FROM task WHERE day = at::timestamp) AS day_equal_local
FROM instant;
TABLE comparison;
SET timezone = 'Europe/Berlin';
TABLE comparison;
SET timezone = 'Pacific/Apia';
TABLE comparison;
SET timezone = 'UTC';

-- A row that several operands of an OR find is changed once.
UPDATE task SET code = code + 1000 WHERE code BETWEEN 3 AND 30 OR id BETWEEN 20 AND 40 RETURNING id, code;
SELECT id FROM task WHERE id = 5 OR lower(label) = 'l5' OR code IS NULL AND owner = 2 FOR UPDATE;
DELETE FROM task WHERE (owner, code) IN (SELECT owner, code FROM task ORDER BY due, id LIMIT 20) RETURNING id;
SELECT id, code FROM task;

-- Optional filters, with and without an order that an index gives.
PREPARE search (integer, text) AS
SELECT id FROM task WHERE ($1 IS NULL OR owner = $1) AND (lower(label) = $2 OR $2 = '' OR $2 IS NULL);
PREPARE page (integer, text) AS
SELECT string_agg(id::text, ',') FROM (
  SELECT id FROM task WHERE ($1 IS NULL OR owner = $1) AND ($2 IS NULL OR lower(label) = $2)
  ORDER BY id DESC LIMIT 7) s;
EXECUTE search (NULL, NULL);
EXECUTE search (1, '');
EXECUTE search (NULL, 'l3');
EXECUTE search (2, 'l3');
EXECUTE page (NULL, NULL);
EXECUTE page (1, NULL);
EXECUTE page (NULL, 'l3');
EXECUTE page (2, 'l3');

SELECT lower(label), id FROM task ORDER BY lower(label) DESC, id DESC LIMIT 30;
SELECT lower(label), id FROM task ORDER BY lower(label) NULLS FIRST, id LIMIT 30;
SELECT lower(label), count(*) FROM task GROUP BY 1 ORDER BY 1 LIMIT 4;
SELECT * FROM (SELECT id, owner, rank() OVER (PARTITION BY owner ORDER BY due), count(*) OVER ()
               FROM task) s WHERE owner = 1 AND id > 60;
SELECT * FROM (SELECT id, owner, rank() OVER (PARTITION BY owner ORDER BY due) FROM task) s
WHERE owner = 1 AND id > 60;
SELECT id, label FROM task UNION ALL SELECT code, 'code' FROM task UNION ALL VALUES (25, 'value')
ORDER BY 1, 2 LIMIT 9 OFFSET 2;

-- A window reads its input between its own rows, and a join below it must not notice.
SELECT a.id, b.id, lead(a.due, 2) OVER w, sum(b.code) OVER w, count(*) OVER (w ROWS 2 PRECEDING)
FROM task a JOIN task b ON b.owner = a.owner AND b.code = a.id
WINDOW w AS (ORDER BY a.id) ORDER BY a.id LIMIT 12;
SELECT a.id, count(*), lag(count(*), -3) OVER (ORDER BY a.id), rank() OVER (ORDER BY a.id)
FROM task a JOIN task b ON b.owner = a.id % 4 GROUP BY a.id ORDER BY a.id LIMIT 12;
SELECT a.id, count(*) OVER (ORDER BY a.id), lead(a.id, 30) OVER (ORDER BY a.id)
FROM task a JOIN task b ON b.owner = a.id % 4 WHERE a.id < 30 ORDER BY 1, 3;
