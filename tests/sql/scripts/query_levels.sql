-- Which query, key or common table a name or an expression belongs to.
CREATE TABLE crate (id int PRIMARY KEY, shelf int, tags text[]);
INSERT INTO crate VALUES (1, 8, '{dry}'), (2, 8, '{cold,"a,\"{"}'), (3, 9, '{}');

-- An aggregate belongs to the innermost query whose columns it reads.
SELECT (SELECT string_agg('x', ',' ORDER BY crate.id)) FROM crate;
SELECT (SELECT count(*) FILTER (WHERE crate.id > 1)) FROM crate;
SELECT (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY crate.id)) FROM crate;
SELECT (SELECT percentile_disc(crate.id / 4.0) WITHIN GROUP (ORDER BY 7)) FROM crate;
SELECT shelf FROM crate GROUP BY shelf HAVING EXISTS (SELECT WHERE max(crate.id) = 2);
SELECT (SELECT tags FROM crate WHERE id = max(c.id)) FROM crate c GROUP BY shelf;
SELECT (SELECT sum(id + max(c.id)) FROM crate), max(id) FROM crate c GROUP BY shelf;
SELECT (SELECT (SELECT sum(c.id) + sum(d.id) + sum(c.shelf + d.id)) FROM crate d)
  FROM crate c GROUP BY shelf;
SELECT ARRAY(SELECT id FROM crate ORDER BY id LIMIT count(c.id)) FROM crate c GROUP BY shelf;
SELECT ARRAY(SELECT * FROM generate_series(1, max(id))) FROM crate GROUP BY shelf;
SELECT ARRAY(SELECT m FROM crate LEFT JOIN (SELECT max(c.id) AS m) AS s ON m = id ORDER BY id)
  FROM crate c GROUP BY shelf;
SELECT (WITH total AS MATERIALIZED (SELECT sum(id)) TABLE total) FROM crate GROUP BY shelf;
SELECT shelf FROM crate c GROUP BY shelf
  HAVING NOT EXISTS (SELECT FROM crate WHERE id > max(c.id)) ORDER BY (SELECT min(c.id));
SELECT (SELECT GROUPING(shelf)) FROM crate GROUP BY shelf;
SELECT (SELECT GROUPING(shelf) + coalesce(shelf, 0)), count(*) FROM crate GROUP BY ROLLUP (shelf);
SELECT shelf, sum(shelf) FROM crate c GROUP BY ROLLUP (shelf)
  HAVING NOT EXISTS (SELECT FROM crate WHERE shelf > c.shelf);
SELECT id, tags, GROUPING(id) FROM crate GROUP BY id, ROLLUP (shelf);

-- errors
SELECT id FROM crate WHERE EXISTS (SELECT max(crate.id));
SELECT id, (SELECT max(crate.id)) FROM crate;
SELECT * FROM crate, LATERAL (SELECT max(crate.id)) AS total;
SELECT (SELECT max(min(crate.id))) FROM crate;
SELECT max((SELECT min(crate.id))) FROM crate;
SELECT 1 FROM crate GROUP BY (SELECT max(crate.id));
SELECT (SELECT GROUPING(id)) FROM crate GROUP BY shelf;
UPDATE crate SET shelf = (SELECT max(crate.id));
DELETE FROM crate RETURNING (SELECT count(crate.id));
SELECT tags FROM crate GROUP BY ROLLUP (id);

-- unsupported
SELECT (SELECT max((SELECT crate.id))) FROM crate;

-- Aliases of one expression are separate keys of a grouping set.
SELECT shelf AS major, shelf AS minor FROM crate GROUP BY ROLLUP (major, minor);
SELECT shelf + 1, shelf + 1, count(*) FROM crate GROUP BY CUBE (1, 2);
SELECT shelf AS major, shelf AS minor, GROUPING(shelf) FROM crate GROUP BY ROLLUP (minor, major);
SELECT shelf AS major, shelf AS minor, shelf + 1 FROM crate GROUP BY GROUPING SETS (minor, major);
SELECT shelf AS major, shelf AS minor FROM crate GROUP BY ROLLUP (minor);
SELECT shelf, shelf FROM crate GROUP BY ROLLUP (shelf, shelf);
SELECT 1 AS major, 1 AS minor FROM crate GROUP BY ROLLUP (major, minor);

-- Equal subqueries match as keys.
SELECT (SELECT shelf + 1), count(*) FROM crate GROUP BY (SELECT shelf + 1);
SELECT DISTINCT (SELECT shelf + 1) FROM crate ORDER BY (SELECT crate.shelf + 1);
SELECT 1 + (SELECT max(d.id) FROM crate d WHERE shelf = c.shelf) FROM crate c
  GROUP BY (SELECT max(id) FROM crate d WHERE d.shelf = c.shelf);
SELECT id IN (SELECT 1), EXISTS (SELECT WHERE id > 2) FROM crate
  GROUP BY id IN (SELECT 1), EXISTS (SELECT WHERE id > 2) HAVING NOT EXISTS (SELECT WHERE id > 2);
SELECT DISTINCT ON ((SELECT shelf)) id FROM crate ORDER BY (SELECT shelf), id DESC;
SELECT array_agg(DISTINCT (SELECT shelf) ORDER BY (SELECT shelf) DESC) FROM crate;
SELECT (SELECT 1), count(*) FROM crate GROUP BY ROLLUP ((SELECT 1));
SELECT sum((SELECT shelf)), sum((SELECT id)), sum((SELECT 1.0)), sum((SELECT 1.00)) FROM crate;

-- errors
SELECT (SELECT shelf + 1) FROM crate GROUP BY (SELECT shelf + 2);
SELECT DISTINCT (SELECT c.id FROM crate d LIMIT 1) FROM crate c
  ORDER BY (SELECT d.id FROM crate d LIMIT 1);

-- Under RECURSIVE, a common table can name a later one.
WITH RECURSIVE total AS (SELECT count(*) FROM crate), crate AS (SELECT 1) TABLE total;
WITH total AS (SELECT count(*) FROM crate), crate AS (SELECT 1) TABLE total;
WITH b AS (SELECT 1) SELECT (WITH RECURSIVE a AS (TABLE b), b AS (SELECT 2) TABLE a);
WITH RECURSIVE a AS (SELECT * FROM b, c), b (m) AS (SELECT max(n) FROM c),
  c (n) AS (TABLE d UNION SELECT n + step FROM c, d WHERE n < 4), d AS (SELECT 1 AS step) TABLE a;
SELECT (WITH RECURSIVE a AS (SELECT sum(x.n + y.n) FROM b x, b y), b AS (SELECT id AS n) TABLE a)
  FROM crate;
WITH RECURSIVE total AS (SELECT sum(shelf) FROM changed),
  changed AS (UPDATE crate SET shelf = shelf + 1 RETURNING shelf) TABLE total;
WITH RECURSIVE countdown (n) AS (
  WITH origin AS (SELECT 2) TABLE origin UNION ALL SELECT n - 1 FROM countdown WHERE n > 0)
TABLE countdown;
WITH RECURSIVE r (n) AS (WITH step AS (SELECT 2 AS size)
  TABLE step UNION SELECT n + size FROM r, step WHERE n < 9) TABLE r;
WITH RECURSIVE r (n) AS (WITH r AS (SELECT 5) TABLE r UNION ALL TABLE r) TABLE r;

-- errors
WITH RECURSIVE a AS (TABLE crate), crate AS (TABLE a) TABLE a;
WITH RECURSIVE a (n) AS (SELECT 1 UNION TABLE b), b AS (TABLE a) TABLE a;
WITH RECURSIVE r (n) AS (WITH s AS (TABLE r) SELECT 1 UNION TABLE s) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION TABLE r ORDER BY 1) TABLE r;

-- The row of a table or view keeps its field names under column aliases.
CREATE VIEW shelves (number) AS SELECT shelf FROM crate;
ALTER VIEW shelves SET (security_barrier = true);
SELECT to_jsonb(c) ? 'id' FROM crate AS c (renamed) WHERE renamed = 1;
SELECT row_to_json(c.*), json_build_array(s) FROM crate AS c (x, y), shelves AS s (z);
SELECT to_json(s) FROM (TABLE crate) AS s (renamed);
WITH w (x) AS (TABLE crate) SELECT json_agg(s ORDER BY y) FROM w AS s (y);
SELECT to_json(j) FROM (crate a JOIN crate b USING (id)) AS j (renamed);
SELECT to_json(e) FROM json_each('{"a": 1}') AS e (renamed);
SELECT row_to_json(crate, true), row_to_json(crate, id = 2), row_to_json(crate, NULL) FROM crate;

-- A row constructor expands table.*.
UPDATE crate SET (id, shelf) = ROW(source.*) FROM (VALUES (5, 6)) AS source WHERE id = 1;
UPDATE crate SET (shelf) = ROW(source.*) FROM (VALUES (7)) AS source WHERE id = 2;
UPDATE crate SET (tags, id, shelf) = (NULL, source.*) FROM (VALUES (6, 1)) AS source WHERE id = 3;
INSERT INTO crate VALUES (5, 0) ON CONFLICT (id) DO UPDATE SET (id, shelf, tags) = ROW(excluded.*)
  WHERE ROW(crate.*) IS DISTINCT FROM ROW(excluded.*);
SELECT *, ROW(c.*) IS NOT NULL, ROW(c.*) IN (TABLE crate) FROM crate c;

-- errors
UPDATE crate SET (id, shelf) = ROW(source.*) FROM (VALUES (5)) AS source;
