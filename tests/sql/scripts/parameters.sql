CREATE TABLE t (id integer PRIMARY KEY, big bigint, amount numeric(8, 2), name varchar(10), at timestamp);
INSERT INTO t VALUES (1, 10, 1.50, 'one', '2024-01-01'), (2, 20, 2.50, 'two', '2024-01-02');

-- describe
SELECT $1;
SELECT $1::integer, $1;
SELECT $1 + 1, $2 * 0.01, $3 || 'a', -$4::bigint;
SELECT $1::varchar(3), $2::numeric(5, 1);
SELECT * FROM t WHERE id = $1 AND big > $2 AND amount <= $3 AND name = $4 AND at < $5;
SELECT * FROM t WHERE $1 AND $2 = id AND name LIKE $3;
SELECT * FROM t WHERE id IN ($1, $2) OR big IN ($3) OR name IN ($4, $5);
SELECT * FROM t WHERE id = ANY ($1) OR name = ANY ($2) OR $3 = ANY (ARRAY[big]);
SELECT * FROM t WHERE big BETWEEN $1 AND $2 AND (id, name) > ($3, $4);
SELECT * FROM t WHERE id = $1 OR $1 IS NULL;
SELECT * FROM t WHERE $1 IN (SELECT big FROM t WHERE id = $2);
SELECT * FROM t LIMIT $1 OFFSET $2;
SELECT coalesce($1, id), CASE WHEN $2 THEN $3 ELSE amount END, greatest($4, big), nullif($5, id) FROM t;
SELECT lower($1), substr(name, $2), at + $3 FROM t;
SELECT $1 = $2;
SELECT $1 UNION SELECT big FROM t;
SELECT * FROM (SELECT $1) s (a);
SELECT * FROM generate_series($1, 10) n, unnest($2::bigint[]) m;
VALUES ($1, $2), (1, 'a');
INSERT INTO t VALUES ($1, $2, $3, $4, $5);
INSERT INTO t (id, amount) VALUES ($1, $2 * 0.01) RETURNING id, $3;
INSERT INTO t (id, name) SELECT $1, $2 WHERE NOT EXISTS (SELECT FROM t WHERE big = $3);
INSERT INTO t (id) VALUES ($1) ON CONFLICT (id) DO UPDATE SET big = t.big + $2 WHERE t.name <> $3;
UPDATE t SET name = $1, amount = amount + $2 WHERE id = $3 RETURNING *;
DELETE FROM t WHERE at < $1;
SELECT $2::integer;
SELECT $1 IS NULL;
SELECT $1 + $2;
SELECT $0;
INSERT INTO t (id, at) VALUES ($1, $1);

PREPARE by_key (bigint) AS SELECT * FROM t WHERE id = $1;
EXECUTE by_key(1);
EXECUTE by_key(5000000000);
EXECUTE by_key(NULL);
EXECUTE by_key(2);
PREPARE by_list (bigint[]) AS SELECT id FROM t WHERE id = ANY ($1) ORDER BY id DESC;
EXECUTE by_list('{2,NULL,1,2,5000000000}');
EXECUTE by_list('{}');
EXECUTE by_list(NULL);

-- Nothing that one execution computed is kept for the next.
PREPARE cached AS
  WITH c AS MATERIALIZED (SELECT id FROM t WHERE big >= $1)
  SELECT id, (SELECT count(*) FROM t WHERE big >= $1), id IN (SELECT id FROM c)
  FROM t JOIN (SELECT big + 0 AS b FROM t WHERE big <= $1 * 2) s ON b = big WHERE big > $1 - 11 ORDER BY id LIMIT $2;
EXECUTE cached(5, 10);
EXECUTE cached(20, 10);
EXECUTE cached(20, 1);
EXECUTE cached(21, NULL);

-- The value of a parameter decides whether a partial index has the rows.
CREATE TABLE jobs (id int PRIMARY KEY, state text, amount numeric, is_done boolean);
INSERT INTO jobs VALUES (1, 'ready', 1.0, false), (2, 'done', 1.00, true), (3, NULL, 7, NULL), (4, 'ready', 9, false), (5, 'new', 2, false);
CREATE INDEX ON jobs (id) WHERE state = 'ready';
CREATE INDEX ON jobs (id) WHERE state <> 'done' AND amount > 1;
CREATE INDEX ON jobs (id) WHERE amount::text = '1.0';
CREATE INDEX ON jobs (id) WHERE NOT is_done;
PREPARE by_state AS SELECT id FROM jobs WHERE state = $1 ORDER BY id DESC;
EXECUTE by_state('ready');
EXECUTE by_state('done');
EXECUTE by_state('new');
EXECUTE by_state(NULL);
PREPARE by_amount AS SELECT count(*) FROM jobs WHERE amount = $1;
EXECUTE by_amount(1.0);
PREPARE toggle AS UPDATE jobs SET is_done = NOT is_done WHERE is_done = $1;
EXECUTE toggle(false);
EXECUTE toggle(true);
EXECUTE toggle(NULL);
SELECT * FROM jobs ORDER BY id;

-- The grammar adds a cast to this parameter.
PREPARE prefix AS SELECT substring('abcdef' FOR $1);
EXECUTE prefix(2);

-- errors
PREPARE typed_literal AS SELECT date $1;
PREPARE typed_literal AS SELECT integer $1;
PREPARE typed_literal AS SELECT interval $1;
