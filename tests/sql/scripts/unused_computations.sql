-- What a query does not use cannot fail it.
CREATE TABLE settings (id int PRIMARY KEY, kind text, value text);
INSERT INTO settings VALUES (1, 'number', '1'), (2, 'name', 'x');
CREATE SEQUENCE calls;
SELECT kind, row_count FROM (SELECT kind, count(*) AS row_count, sum(value::int) FROM settings GROUP BY kind) AS s;
SELECT 1 FROM (SELECT sum(value::int) FROM settings WHERE id > 5) AS s;
SELECT count(*) FROM (SELECT kind, max(value::int) FROM settings GROUP BY ROLLUP (kind)) AS s;
SELECT id, rank FROM (SELECT id, rank() OVER w, sum(value::int) OVER w, sum(value::int) OVER () AS total FROM settings WINDOW w AS (ORDER BY id)) AS s;
SELECT id FROM (SELECT id, sum(value::int) OVER (PARTITION BY kind) FROM settings) AS s;
SELECT count(*) FROM (SELECT sum(nextval('calls')) FROM settings) AS s;
SELECT currval('calls');
SELECT EXISTS (SELECT FROM settings ORDER BY value::int), EXISTS (SELECT DISTINCT value::int FROM settings), EXISTS (SELECT FROM settings GROUP BY value::int);
SELECT EXISTS (SELECT count(*) FROM settings WHERE id > 5 ORDER BY 1), EXISTS (SELECT FROM settings WHERE id > 5 GROUP BY ROLLUP (kind) ORDER BY kind);
SELECT EXISTS (SELECT DISTINCT id / 5 FROM settings OFFSET 1), EXISTS (SELECT FROM settings GROUP BY kind HAVING count(*) > 1 ORDER BY kind);
SELECT id FROM settings AS a WHERE EXISTS (SELECT DISTINCT kind FROM settings AS b WHERE b.id > a.id ORDER BY 1);

-- A function in FROM does not get the rows that an earlier join or EXISTS excludes.
CREATE TABLE kinds (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE events (id int PRIMARY KEY, kind_id int NOT NULL, payload jsonb NOT NULL);
INSERT INTO kinds SELECT n, 'kind ' || n FROM generate_series(0, 19) n;
INSERT INTO events SELECT n, n % 20, CASE n % 20 WHEN 0 THEN '{"weight": 1}' ELSE '[1]' END::jsonb FROM generate_series(1, 2000) n;
ANALYZE kinds, events;
SELECT sum(weight) FROM events JOIN kinds ON kinds.id = kind_id AND name = 'kind 0', jsonb_to_record(payload) AS r (weight int);
SELECT sum(weight) FROM kinds JOIN events ON kinds.id = kind_id CROSS JOIN LATERAL jsonb_to_record(payload) AS r (weight int) WHERE name = 'kind 0';
SELECT count(*) FROM events, jsonb_each(payload) WHERE EXISTS (SELECT FROM kinds WHERE kinds.id = kind_id AND name = 'kind 0');
SELECT count(key) FROM events LEFT JOIN jsonb_each(payload) ON true WHERE kind_id IN (SELECT id FROM kinds WHERE name = 'kind 0');
