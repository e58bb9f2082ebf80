CREATE TABLE property (id int PRIMARY KEY, kind int, value text, start_date date, body jsonb);
INSERT INTO property VALUES (1, 1, '7', '2020-01-01', '[1]'), (2, 2, 'red', NULL, '[1]'),
  (3, 2, 'red ', NULL, '[1]');

-- A guard with an uncorrelated scalar subquery stays ahead of the cast that it guards.
SELECT id FROM property WHERE kind = (SELECT min(kind) FROM property) AND value::int > 5;

-- The first comparison of BETWEEN determines the type of a parameter.
-- describe
SELECT id FROM property WHERE $1 BETWEEN start_date AND coalesce(start_date, now());

-- A key is not the same as its cast to a type that compares differently.
SELECT body::json FROM property AS p GROUP BY p.body;
SELECT value::bpchar, count(*) FROM property AS p GROUP BY p.value;
SELECT id, count(*) OVER (PARTITION BY value::bpchar), count(*) OVER (PARTITION BY value)
  FROM property ORDER BY id;
SELECT * FROM (SELECT value, count(*) OVER (PARTITION BY value::bpchar) FROM property) AS p
  WHERE value = 'red';
SELECT * FROM (SELECT DISTINCT ON (p.value::bpchar) value FROM property AS p
  ORDER BY p.value::bpchar, id DESC) AS newest WHERE value = 'red';

-- A condition with a subquery that can fail runs after the others.
SELECT id FROM property WHERE value::int > (SELECT min(kind) FROM property) AND kind = 1;

-- A grouping set can have a column without its cast to a wider type.
SELECT kind::bigint, kind, kind + 1, grouping(kind), grouping(kind::bigint), count(*)
  FROM property AS p GROUP BY GROUPING SETS ((p.kind::bigint), (p.kind));
