CREATE TABLE t (id integer PRIMARY KEY, g integer, h text, v numeric(6, 2), w bigint);
CREATE INDEX ON t (g, w);
INSERT INTO t VALUES (1, 1, 'a', 1.50, 10), (2, 1, 'b', 1.50, NULL), (3, 2, 'a', NULL, 30),
                     (4, NULL, NULL, 4.00, 10), (5, NULL, 'b', -1.25, 50), (6, 2, 'a', 3.00, 30);

SELECT count(*), count(v), sum(id), sum(w), sum(v), avg(id), min(h), max(v), bool_and(id > 0) FROM t;
SELECT count(*), sum(id), max(h), array_agg(id) FROM t WHERE id > 100;
SELECT count(*) FROM t WHERE false;
SELECT count(*), count(1), count(NULL::integer), sum(2);
SELECT sum(id * 1.0), sum(id * 1.00), sum(id) + count(*) FROM t;
SELECT g, count(*) FROM t WHERE id > 100 GROUP BY g;
SELECT g, h, count(*), sum(v) FROM t GROUP BY h, g;
SELECT g, sum(w) FROM t GROUP BY g ORDER BY g DESC LIMIT 2;
SELECT g, w, count(*) FROM t WHERE g = 2 GROUP BY w, g;
SELECT id % 2 AS parity, (id % 2) + 1, count(*) FROM t GROUP BY id % 2;
SELECT id % 2 AS parity, max(id) FROM t GROUP BY parity ORDER BY max(id);
SELECT upper(h), 5, 'x', min(id) FROM t GROUP BY 1, 2, 3;
SELECT g + 1 AS g, count(*) FROM t GROUP BY g;
SELECT g::bigint, h FROM t GROUP BY (g, h);
SELECT t.*, count(u.id) FROM t LEFT JOIN t u ON u.g = t.id GROUP BY t.id ORDER BY t.id;
SELECT t.h, count(*) FROM t JOIN t u ON u.h = t.h GROUP BY t.id;
SELECT g, (SELECT count(*) FROM t u WHERE u.id > t.g) FROM t GROUP BY g;
SELECT * FROM (SELECT g, count(*) AS n FROM t GROUP BY g) s WHERE g = 1 AND n > 1;
SELECT * FROM (SELECT count(*) AS n FROM t) s WHERE false;
SELECT g FROM t GROUP BY g HAVING count(v) > 1 AND g IS NOT NULL;
SELECT 1 FROM t HAVING true;
SELECT count(*) FROM t HAVING false;

-- Clauses inside a call.
SELECT count(DISTINCT g), sum(DISTINCT w), count(*) FILTER (WHERE h = 'a'), sum(v) FILTER (WHERE false) FROM t;
SELECT g, count(DISTINCT h), array_agg(id ORDER BY v DESC, id), string_agg(h, ',' ORDER BY id DESC) FROM t GROUP BY g;
SELECT h, array_agg(DISTINCT w), array_agg(DISTINCT g ORDER BY g DESC) FROM t GROUP BY h;

-- DISTINCT.
SELECT DISTINCT g FROM t;
SELECT DISTINCT h, w / 20 FROM t ORDER BY w / 20 DESC, h;
SELECT DISTINCT count(*) FROM t GROUP BY h;
SELECT DISTINCT x FROM (VALUES (0::float8), ('NaN'), ('NaN'), (NULL), (NULL)) v (x);
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, id DESC;
SELECT DISTINCT ON (h, g) id FROM t ORDER BY g, h, v NULLS FIRST, id;
SELECT * FROM (SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, id DESC) s WHERE id < 6;

-- Windows.
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER (ORDER BY g), dense_rank() OVER (ORDER BY g) FROM t;
SELECT id, count(*) OVER (), sum(w) OVER (PARTITION BY h), sum(w) OVER (ORDER BY g),
       sum(v) FILTER (WHERE id > 1) OVER (PARTITION BY h ORDER BY id) FROM t;
SELECT id, lag(w) OVER o, lead(w, 2) OVER o, lag(id, g, -1) OVER o, first_value(h) OVER o, last_value(h) OVER o
  FROM t WINDOW o AS (ORDER BY id);
SELECT id, array_agg(id) OVER (p ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING),
       sum(id) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING),
       sum(id) OVER (ORDER BY g RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
       last_value(id) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING),
       count(*) OVER (ORDER BY id ROWS CURRENT ROW) FROM t WINDOW p AS (PARTITION BY h);
SELECT g, sum(sum(id)) OVER (ORDER BY g), rank() OVER (ORDER BY count(w)) FROM t GROUP BY g;
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY g ORDER BY id) AS n FROM t) s WHERE n = 2 AND id > 2;
SELECT id FROM t ORDER BY row_number() OVER (ORDER BY w, id) DESC LIMIT 2;

-- errors
SELECT id, count(*) FROM t;
SELECT h FROM t GROUP BY g;
SELECT id FROM t GROUP BY id % 2;
SELECT g FROM t GROUP BY g HAVING id > 1;
SELECT g FROM t GROUP BY g ORDER BY h;
SELECT (SELECT t.h) FROM t GROUP BY g;
SELECT id FROM t WHERE count(*) > 1;
SELECT sum(count(*)) FROM t;
SELECT count(*) FROM t GROUP BY 1;
SELECT g FROM t GROUP BY 2;
SELECT sum(h) FROM t;
SELECT count() FROM t;
SELECT array_agg(DISTINCT g ORDER BY h) FROM t;
SELECT DISTINCT g FROM t ORDER BY h;
SELECT DISTINCT ON (g) id FROM t ORDER BY h, g;
SELECT DISTINCT '{}'::json;
SELECT row_number() FROM t;
SELECT abs(id) OVER () FROM t;
SELECT id FROM t WHERE row_number() OVER () = 1;
SELECT sum(row_number() OVER ()) OVER () FROM t;
SELECT rank() OVER missing FROM t;
SELECT rank() OVER (o ORDER BY g) FROM t WINDOW o AS (ORDER BY id);
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM t;

-- unsupported
SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FROM t;
SELECT sum(id) OVER (ORDER BY id RANGE 1 PRECEDING) FROM t;
SELECT sum(id) OVER (ORDER BY id GROUPS 1 PRECEDING) FROM t;
SELECT sum(id) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM t;
