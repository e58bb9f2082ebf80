-- How often, and in which order, the parts of a query are evaluated.
CREATE TABLE crate (id int PRIMARY KEY, shelf int, tags text[]);
INSERT INTO crate VALUES (1, 8, '{dry}'), (2, 8, '{cold,heavy}'), (3, 9, '{wet}'), (4, 9, '{}');
CREATE SEQUENCE number;

-- Set-returning functions follow ORDER BY and DISTINCT ON, unless a key has one.
SELECT DISTINCT ON (shelf) shelf, unnest(tags) FROM crate ORDER BY shelf, id DESC;
SELECT DISTINCT ON (shelf) shelf, upper(unnest(tags)), generate_series(1, 3) FROM crate
  ORDER BY shelf, id DESC LIMIT 4 OFFSET 1;
SELECT DISTINCT ON (shelf) shelf, generate_series(1, 2) FROM crate;
SELECT DISTINCT ON (shelf) shelf, unnest(tags) AS tag FROM crate ORDER BY shelf, tag;
SELECT DISTINCT ON (shelf, unnest(tags)) shelf FROM crate ORDER BY shelf;
SELECT DISTINCT ON (count(*)) count(*), generate_series(1, 2) FROM crate GROUP BY shelf ORDER BY 1;
SELECT DISTINCT ON (1) count(*), generate_series(1, 2) FROM crate GROUP BY unnest(tags) ORDER BY 1;
SELECT * FROM (SELECT DISTINCT ON (shelf) id, unnest(tags) AS tag FROM crate
  ORDER BY shelf, id DESC) AS newest WHERE tag <> 'cold' AND id < 4;

-- Equal volatile calls are separate, except where a key repeats a whole select item.
SELECT max(nextval('number')), max(nextval('number'));
SELECT sum(nextval('number')) - sum(nextval('number')) FROM crate;
SELECT max((SELECT nextval('number'))), max((SELECT nextval('number')));
SELECT count(*) FILTER (WHERE nextval('number') % 2 = 0),
  count(*) FILTER (WHERE nextval('number') % 2 = 0) FROM crate;
SELECT max(nextval('number')) HAVING max(nextval('number')) > 0;
SELECT DISTINCT max(nextval('number')) + 1 ORDER BY max(nextval('number')) + 1;
SELECT max(nextval('number')) ORDER BY max(nextval('number')) + 1;
SELECT CASE max(nextval('number')) WHEN 0 THEN 0 WHEN -1 THEN 1 END;
SELECT max(nextval('number')) OVER (), max(nextval('number')) OVER ();
SELECT DISTINCT max(nextval('number')) OVER () ORDER BY max(nextval('number')) OVER ();
SELECT DISTINCT rank() OVER (ORDER BY shelf) FROM crate ORDER BY rank() OVER (ORDER BY shelf);
SELECT sum(id) OVER (ORDER BY id ROWS 1 PRECEDING), sum(id) OVER (ORDER BY id ROWS 2 PRECEDING),
  sum(id) OVER (ORDER BY id) FROM crate;
SELECT unnest(ARRAY[nextval('number')]), unnest(ARRAY[nextval('number')]);
SELECT unnest(ARRAY[nextval('number')]) ORDER BY unnest(ARRAY[nextval('number')]);
SELECT (SELECT nextval('number')), (SELECT nextval('number'));

-- Rows that OFFSET skips are evaluated, and rows after the LIMIT are not.
SELECT nextval('number') FROM crate OFFSET 1;
SELECT id, nextval('number') FROM crate ORDER BY id DESC LIMIT 1 OFFSET 2;
SELECT id, (SELECT nextval('number') + id) FROM crate OFFSET 3;
SELECT count(*) FROM (SELECT nextval('number') FROM crate OFFSET 10) AS skipped;
SELECT nextval('number') FROM crate LIMIT 0 OFFSET 2;
SELECT nextval('number') FROM crate UNION ALL SELECT 0 OFFSET 3;
SELECT nextval('number');

-- A key has one value for a row, in all grouping sets.
SELECT nextval('number') AS key, shelf, count(*) FROM crate GROUP BY ROLLUP (key, shelf)
  ORDER BY 1, 2;

-- Each row sees the set_config of the rows before it.
SET app.total = 0;
SELECT * FROM (SELECT set_config('app.total', (current_setting('app.total')::int + id)::text, false)
  FROM crate) AS totals;
