CREATE TABLE depots (id int PRIMARY KEY, name varchar(20), opened date);
CREATE TABLE routes (source int, target int);
INSERT INTO depots VALUES (1, 'North, "A"', '2020-01-02'), (2, '', NULL), (3, NULL, NULL);
INSERT INTO routes VALUES (1, 2), (2, 3), (3, 1), (1, 2), (NULL, NULL), (4, NULL);
CREATE VIEW names AS SELECT id, name FROM depots;

-- Constructors and their text.
SELECT ROW(), ROW(1), (1, 'a b', NULL, '', 'x\y"z', '(', ARRAY['p q', NULL], ROW(1.50, ROW(true, 'n,m'))), ROW(NULL)::text;
SELECT ARRAY[ROW(1, 'a'), ROW(2, NULL), NULL], ROW(1, 2)::record, pg_typeof(ROW(1))::text, 'r' || ROW(1, 2), concat(ROW(1, 'a'));
SELECT ROW(d.*, 7), ROW((d).*), (ROW(1, 'a'::text)).f2, (ROW(id, name)).* FROM depots d;
SELECT to_json(ROW(1, 'a', ROW(NULL, ARRAY[ROW(2)]))), row_to_json(ROW(1, 2), true), to_jsonb(ARRAY[ROW(1)]);

-- Whole rows and row types.
SELECT d, d::text, (d).name, (d.*).id, pg_typeof(d)::text, md5(d::text) FROM depots d;
SELECT names, pg_typeof(names)::text, s, pg_typeof(s)::text FROM names, (SELECT 1 AS a, 'b' AS b) s;
SELECT x, to_json(x), (x).a FROM (SELECT 1, 2) x (a);
SELECT (r).name, (r).*, to_json(r) FROM (SELECT d AS r FROM depots d OFFSET 0) s;
WITH pairs AS MATERIALIZED (SELECT s AS r FROM (SELECT id AS a, name AS b FROM depots) s) SELECT (r).b, (r).*, to_json(r) FROM pairs;
SELECT (SELECT d FROM depots d WHERE id = source), ((SELECT d FROM depots d WHERE id = source)).name FROM routes;
SELECT ((SELECT d FROM depots d WHERE id = source)).* FROM routes;
SELECT '(7,x,2020-01-01)'::depots, ROW(7, 'x', '2020-01-01')::depots, (NULL::depots).*, ('(1,abc)'::names).name, '{"(1,2)"}'::routes[];
SELECT s::routes, to_json(s::routes) FROM (SELECT 1.5 AS a, '2'::text AS b) s;
SELECT 'depots'::regtype::text, '_depots'::regtype::text, 'names[]'::regtype::text;
SELECT relname, reltype::regtype::text, typtype, typcategory, typrelid = c.oid, typarray::regtype::text
FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE relnamespace = 'public'::regnamespace;
SELECT source, d, d IS NULL, d IS NOT NULL, (d).id FROM routes LEFT JOIN depots d ON id = source;
SELECT source, r, r IS NULL FROM routes LEFT JOIN (SELECT id, ROW(1, name) AS r FROM depots) s ON id = source;

-- Comparisons treat NULL fields as equal, unless both sides are constructors.
SELECT r, r IS NULL, r IS NOT NULL, r IS DISTINCT FROM NULL, r.* IS NULL, ROW(r) IS NULL, r = r, ROW(r.*) = ROW(r.*) FROM routes r;
SELECT r = ROW(1, 2), ROW(2, 3) <= r, r IS DISTINCT FROM ROW(4, NULL::int), ROW(1, 2) IS DISTINCT FROM r, ROW(1, 2) IN (r, ROW(0, 0)),
       r IN (ROW(1, 2), ROW(2, 3)), r IN ('(1,2)'::routes, '(4,)'), r = ANY (ARRAY[ROW(1, 2)]), nullif(r, '(1,2)'::routes) FROM routes r;
SELECT r FROM routes r ORDER BY r DESC;
SELECT r, count(*) FROM routes r GROUP BY r;
SELECT DISTINCT ROW(source, target % 2) FROM routes;
SELECT count(DISTINCT r), count(DISTINCT (source, target)), count(r), count(r.*), array_agg(r ORDER BY r), json_agg(DISTINCT r) FROM routes r;
SELECT a, b FROM routes a JOIN routes b ON a = b;
SELECT r FROM routes r WHERE r NOT IN (SELECT o FROM routes o WHERE source < 3);
SELECT r FROM routes r EXCEPT SELECT '(1,2)';
SELECT ROW(1.0, 'a'::char(2)) UNION SELECT ROW(1.0, 'a'::char(2)) UNION SELECT ROW(-1.0, 'a'::char(2));
SELECT lag(r) OVER (ORDER BY r), greatest(r, '(2,0)'), CASE WHEN source > 1 THEN r END, coalesce(NULL, r) FROM routes r;
WITH RECURSIVE walk AS (
  SELECT target, false AS is_cycle, ARRAY[ROW(source, target)] AS path FROM routes WHERE source = 3
  UNION ALL
  SELECT r.target, ROW(r.source, r.target) = ANY (path), path || ROW(r.source, r.target) FROM walk JOIN routes r ON r.source = walk.target AND NOT is_cycle)
TABLE walk;

-- Functions that return records.
SELECT json_each('{"a": 1, "b": [2]}'), (jsonb_each_text('{"c": "d"}')).*;
SELECT e, (e).key FROM (SELECT jsonb_each('{"a": 1, "b": 2}') AS e) s ORDER BY e;
SELECT e, to_json(e) FROM jsonb_each('{"a": 1}') e;
SELECT * FROM unnest(ARRAY(SELECT r FROM routes r ORDER BY r)) WITH ORDINALITY;
SELECT u.a, target, n FROM unnest('{"(1,2)",NULL}'::routes[], ARRAY[7]) u (a, target, n);
SELECT unnest('{"(1,2)",NULL}'::routes[]), (unnest('{"(1,2)"}'::routes[])).*, ('{"(1,2)"}'::routes[])[1].target;
SELECT * FROM coalesce('(1,2)'::routes);

INSERT INTO depots AS d VALUES (2, ''), (3, 'c') ON CONFLICT (id) DO UPDATE SET name = excluded.name WHERE d IS DISTINCT FROM excluded RETURNING d;
UPDATE depots SET name = 'u' WHERE id = 3 RETURNING depots, to_json(depots);
INSERT INTO depots SELECT ('(9,z,)'::depots).* RETURNING *;
DELETE FROM routes r WHERE r IS NULL RETURNING r;

-- A row type follows its table.
PREPARE read_depot AS SELECT d::text, to_json(d)::text, to_json((NULL::depots).id) FROM depots d WHERE id = 9;
EXECUTE read_depot;
ALTER TABLE depots ADD size int DEFAULT 5, DROP opened;
EXECUTE read_depot;
ALTER TABLE depots RENAME size TO area;
EXECUTE read_depot;
DEALLOCATE read_depot;

-- describe
SELECT ($1::depots).name, ROW($2, $3)::routes;
SELECT ROW($1);

-- errors
SELECT '(1)'::routes;
SELECT '(1,2,3)'::routes;
SELECT '1,2'::routes;
SELECT '(1,2) x'::routes;
SELECT '(1,"2)'::routes;
SELECT '(1,x)'::routes;
SELECT ROW(1)::routes;
SELECT ROW(1, now())::routes;
SELECT d::routes FROM depots d;
SELECT (d).missing FROM depots d;
SELECT (id).size FROM depots;
SELECT (id).* FROM depots;
SELECT r = ROW(1, 2::bigint) FROM routes r;
SELECT r = ROW(1, 2, 3) FROM routes r;
SELECT s = s FROM (SELECT '1'::json) s;
SELECT r = '(1,2)' FROM routes r;
SELECT row_to_json(1);
SELECT json_build_object(ROW(1), 2);
CREATE TABLE copies AS SELECT ROW(1);
CREATE TABLE copies (r record[]);
CREATE VIEW copies AS SELECT ROW(1);
CREATE INDEX ON routes ((ROW(source, target)));
ALTER TYPE depots RENAME TO other;

-- unsupported
CREATE TABLE copies (d depots);
CREATE TABLE copies AS SELECT d FROM depots d;
CREATE TYPE copies AS (d depots[]);
CREATE DOMAIN copies AS depots;
CREATE VIEW copies AS SELECT names FROM names;
CREATE VIEW copies AS SELECT (NULL::depots).id;
CREATE TABLE copies (kind regtype DEFAULT 'depots');
