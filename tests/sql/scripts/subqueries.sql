CREATE TABLE t (id integer PRIMARY KEY, parent_id integer, name text);
CREATE TABLE u (a integer, b integer);
INSERT INTO t VALUES (1, NULL, 'root'), (2, 1, 'left'), (3, 1, 'right'), (4, 2, 'leaf'), (5, 6, 'x'), (6, 5, 'y');
INSERT INTO u VALUES (1, 1), (1, 1), (2, NULL), (NULL, 3), (4, 2);

SELECT id, (SELECT name FROM t p WHERE p.id = t.parent_id), (SELECT max(a) FROM u), (SELECT t.id + 1) FROM t;
SELECT id, ARRAY(SELECT c.id FROM t c WHERE c.parent_id = t.id ORDER BY c.id DESC) FROM t;
SELECT id, (SELECT (SELECT count(*) FROM u WHERE a < t.id AND b <= p.id) FROM t p WHERE p.id = t.parent_id) FROM t;
SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE a = t.id);
SELECT id FROM t WHERE NOT EXISTS (SELECT FROM u WHERE b = t.parent_id AND a <> t.id);
SELECT id FROM t WHERE NOT EXISTS (SELECT FROM u WHERE t.id > 3);
SELECT id FROM t WHERE EXISTS (SELECT FROM t c WHERE c.id = t.parent_id AND EXISTS (SELECT FROM u WHERE a = c.id AND b < t.id));
SELECT id FROM t WHERE id = 4 OR EXISTS (SELECT count(*) FROM u WHERE a = t.id HAVING count(*) > 1);
SELECT EXISTS (SELECT 1 / 0 FROM u), EXISTS (SELECT FROM u LIMIT 0);

-- Quantified comparisons and NULL.
SELECT id, parent_id IN (SELECT a FROM u), parent_id NOT IN (SELECT a FROM u WHERE a > 0),
       parent_id IN (SELECT a FROM u WHERE false), id IN (SELECT a FROM u WHERE b <= t.parent_id),
       id > ALL (SELECT a FROM u WHERE a < 3), id < ANY (SELECT b FROM u), id = ALL (SELECT a FROM u WHERE b = 1),
       id <> ALL (SELECT a FROM u), id <> ANY (SELECT a FROM u WHERE b = 1), id IN (SELECT a * 0.5 FROM u),
       name LIKE ANY (SELECT 'l%') FROM t;
SELECT id, (id, parent_id) IN (SELECT a, b FROM u), (id, parent_id) NOT IN (SELECT a, b FROM u WHERE a + b > 0),
       (parent_id, id) IN (SELECT a, b FROM u WHERE a <= t.id), (id, parent_id) <> ANY (SELECT 4, 2) FROM t;
SELECT id FROM t WHERE id IN (SELECT a FROM u) ORDER BY id DESC;
SELECT id FROM t WHERE id NOT IN (SELECT a FROM u);

-- Set operations.
SELECT a FROM u UNION SELECT parent_id FROM t;
SELECT a, b FROM u UNION ALL SELECT 1.5, NULL ORDER BY a DESC, 2 LIMIT 5;
SELECT a FROM u INTERSECT SELECT parent_id FROM t;
SELECT a FROM u INTERSECT ALL SELECT parent_id FROM t;
SELECT parent_id FROM t EXCEPT SELECT b FROM u WHERE b > 1;
SELECT parent_id FROM t EXCEPT ALL SELECT 1;
(SELECT id FROM t ORDER BY id DESC LIMIT 2) UNION ALL (SELECT a FROM u EXCEPT SELECT 1) UNION SELECT NULL;
SELECT 'a' AS letter UNION SELECT 'b';
SELECT * FROM (SELECT id, 't' AS source FROM t UNION ALL SELECT a, 'u' FROM u) s WHERE id = 1 AND source <> 't';
SELECT id, (SELECT sum(x) FROM (SELECT t.id UNION SELECT t.parent_id UNION SELECT 1) s (x)) FROM t;
VALUES (1, 'a'), (2.5, NULL), (NULL, 'c') ORDER BY column1 DESC LIMIT 2;

-- Common tables.
WITH c AS (SELECT id, name FROM t WHERE id > 1) SELECT * FROM c WHERE id < 4;
WITH c (x) AS (SELECT a FROM u), d AS (SELECT x + 1 AS y FROM c) SELECT * FROM c JOIN d ON x = y;
WITH c AS (SELECT random() AS r FROM t) SELECT count(*) FROM c a JOIN c b USING (r);
WITH t AS (SELECT id + 10 AS id FROM t) SELECT * FROM t, (WITH t AS (SELECT 0) SELECT * FROM t) s, public.t p WHERE p.id = 1;
WITH unused AS (SELECT 1 / 0) SELECT 1;
SELECT id, (WITH c AS (SELECT a FROM u WHERE a <= t.id) SELECT count(*) FROM c WHERE a IN (SELECT max(a) FROM c)) FROM t;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT * FROM n a, n b WHERE a.i = b.i + 1;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 3;
WITH RECURSIVE tree AS (SELECT id, name AS path FROM t WHERE parent_id IS NULL
                        UNION ALL SELECT t.id, path || '/' || name FROM t JOIN tree ON t.parent_id = tree.id)
  SELECT * FROM tree;
WITH RECURSIVE cycle (id) AS (SELECT 5 UNION SELECT parent_id FROM t JOIN cycle USING (id)) SELECT * FROM cycle;
WITH RECURSIVE plain AS (SELECT 1 UNION SELECT 2) SELECT * FROM plain;
SELECT id, (WITH RECURSIVE up (p) AS (SELECT t.parent_id UNION SELECT parent_id FROM t x, up WHERE x.id = p)
            SELECT count(p) FROM up) FROM t;

-- Views.
CREATE VIEW child (child_id) AS SELECT id, parent_id FROM t WHERE parent_id IS NOT NULL;
CREATE VIEW pair AS SELECT * FROM child, u WHERE a = parent_id;
SELECT * FROM child WHERE child_id = 2;
WITH t AS (SELECT 1) SELECT * FROM pair p LEFT JOIN child c ON c.child_id = p.b;
CREATE VIEW product AS SELECT DISTINCT * FROM u, t WHERE id = 1;
ALTER TABLE u ADD COLUMN id integer;
INSERT INTO u VALUES (1, 1, 1);
SELECT * FROM product;

-- errors
SELECT (SELECT id FROM t);
SELECT (SELECT id, name FROM t LIMIT 1);
SELECT 1 IN (SELECT a, b FROM u);
SELECT (1, 2) IN (SELECT a FROM u);
SELECT 1 IN (SELECT name FROM t);
SELECT 1 UNION SELECT 1, 2;
SELECT id FROM t UNION SELECT name FROM t;
SELECT id FROM t UNION SELECT a FROM u ORDER BY name;
VALUES (1), (1, 2);
WITH c AS (SELECT 1), c AS (SELECT 2) SELECT 1;
WITH c (a, b) AS (SELECT 1) SELECT 1;
WITH c AS (SELECT * FROM c) SELECT 1;
WITH RECURSIVE c AS (SELECT * FROM c) SELECT 1;
WITH RECURSIVE c (i) AS (SELECT i FROM c UNION SELECT 1) SELECT 1;
WITH RECURSIVE c (i) AS (SELECT 1 UNION SELECT a.i FROM c a, c b) SELECT 1;
WITH RECURSIVE c (i) AS (SELECT 1 UNION SELECT i + 0.5 FROM c) SELECT 1;

-- Only a positive limit without an offset leaves EXISTS unchanged.
CREATE TABLE limited_scans (parcel_id int);
INSERT INTO limited_scans VALUES (1), (2), (2);
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM limited_scans WHERE parcel_id = n LIMIT 1) ORDER BY n;
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM limited_scans WHERE parcel_id = n LIMIT 2) ORDER BY n;
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM limited_scans WHERE parcel_id = n LIMIT 0) ORDER BY n;
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM limited_scans WHERE parcel_id = n LIMIT 1 OFFSET 1) ORDER BY n;
SELECT n FROM generate_series(1, 3) n WHERE NOT EXISTS (SELECT FROM (SELECT FROM limited_scans WHERE parcel_id = n LIMIT 0) s LIMIT 1) ORDER BY n;

-- errors
SELECT n FROM generate_series(1, 3) n WHERE EXISTS (SELECT FROM limited_scans WHERE parcel_id = n LIMIT -1) ORDER BY n;
