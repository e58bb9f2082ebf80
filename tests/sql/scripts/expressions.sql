CREATE TABLE t (id integer PRIMARY KEY, small smallint, big bigint, amount numeric(8, 2),
                ratio double precision, name varchar(10), note text, flag boolean, day date);
INSERT INTO t VALUES (1, 1, 10, 1.50, 0.5, 'one', 'first', true, '2024-01-01'),
                     (2, -2, 5000000000, -3.25, 2.5, 'two', NULL, false, '2024-02-29'),
                     (3, NULL, NULL, NULL, NULL, NULL, 'third', NULL, NULL);

-- Literals and column names.
SELECT 1, -1, 2147483647, 2147483648, -2147483648, 9223372036854775808, 1.50, 1e3, 'a', NULL, true;
SELECT id, t.id, public.t.id, id + 1, id::bigint, 1::bigint, (id), abs(id), id AS "Mixed Case" FROM t;
SELECT CASE WHEN flag THEN 1 ELSE id END, CASE WHEN flag THEN 1 END, coalesce(id, 1), nullif(id, 1),
       greatest(id, 2), least(id, 2), ARRAY[id], (ARRAY[id])[1], (SELECT 1 AS inner_name),
       EXISTS (SELECT), CASE WHEN flag THEN 1 END::text, name COLLATE "C" FROM t;
SELECT;
SELECT FROM t;
TABLE t;

-- Three-valued logic.
SELECT a, b, a AND b, a OR b, NOT a, a = b, a IS DISTINCT FROM b, a IS NOT DISTINCT FROM b
  FROM (VALUES (true), (false), (NULL)) x (a), (VALUES (true), (false), (NULL)) y (b);
SELECT flag IS TRUE, flag IS NOT TRUE, flag IS FALSE, flag IS NOT FALSE, flag IS UNKNOWN,
       flag IS NOT UNKNOWN, flag IS NULL, flag IS NOT NULL, 't' AND flag FROM t;
SELECT id IS DISTINCT FROM big, amount IS DISTINCT FROM 1.5, note IS DISTINCT FROM NULL,
       NULL IS NOT DISTINCT FROM NULL, day IS DISTINCT FROM '2024-01-01'::timestamp FROM t;

-- Comparisons across types.
SELECT id = big, small < id, amount > id, ratio = 0.5, name = note, name < 'p', day > '2024-01-15' FROM t;
SELECT id FROM t WHERE name LIKE 't%' OR note ILIKE 'FI%' OR note SIMILAR TO '%(ird|x)';
SELECT id FROM t WHERE name NOT LIKE 'o_e' AND name ~ '^t' AND name OPERATOR(pg_catalog.~) 'o$';

-- IN, ANY and BETWEEN.
SELECT id IN (1, 2), id IN (1), id NOT IN (1, NULL), id IN (3, NULL), small IN (id, 5, 6), id IN (1.0, 2.5),
       name IN ('one', 'six'), id + 1 IN (small, big, 2), 1 IN (id, small), day IN ('2024-01-01', NULL) FROM t;
SELECT id = ANY (ARRAY[1, 3]), id <> ALL (ARRAY[1, NULL]), id > ALL ('{}'::int[]), small = ANY ('{}'),
       id = ANY (NULL::int[]), big = ANY ('{10,11}'), name LIKE ANY (ARRAY['o%', 'x%']),
       id < ANY (ARRAY[small, 2]), amount = ANY (ARRAY[1, 2]) FROM t;
SELECT id BETWEEN 2 AND 3, id NOT BETWEEN 2 AND 3, id BETWEEN 3 AND 1, id BETWEEN SYMMETRIC 3 AND 2,
       small BETWEEN NULL AND 0, name BETWEEN 'a' AND 'p', id NOT BETWEEN SYMMETRIC small AND 1 FROM t;

-- Rows.
SELECT (id, small) = (1, 1), (id, small) <> (3, 1), (id, small) < (3, 0), (id, small) >= (2, -2),
       (small, id) <= (1, 0), (id, small, big) > (1, 1, 9), (id, small) IN ((1, 1), (3, 3)),
       (small, big) IS NULL, (small, note) IS NOT NULL, (id, small) IS DISTINCT FROM (3, NULL),
       (id, small) BETWEEN (1, 2) AND (3, 0) FROM t;

-- Conditional expressions.
SELECT CASE id WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, CASE id + 1 WHEN 2 THEN 1.5 WHEN small THEN 2 ELSE big END,
       CASE WHEN id > 1 THEN name ELSE note END, CASE WHEN id > 1 THEN name ELSE name END,
       CASE id * 2 WHEN CASE id + 1 WHEN 2 THEN 2 END THEN 'inner' WHEN 4 THEN 'outer' END FROM t;
SELECT CASE WHEN id = 2 THEN 0 ELSE 10 / (id - 2) END, coalesce(id, 1 / (id - id)) FROM t;
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END;
SELECT coalesce(small, big, 0), coalesce(NULL, NULL), coalesce(amount, amount), coalesce(name, 'none'),
       greatest(small, id, NULL), least(amount, ratio), greatest(name, note), nullif(name, 'one'),
       nullif(id + 1, big), nullif(amount, 1.5), nullif(id, 1.0) FROM t;

-- Casts and arrays.
SELECT id::text, '12'::integer, amount::integer, name::varchar(2), ratio::numeric(3, 1), amount::numeric,
       CAST(flag AS integer), date(day), day::timestamp, text(id), NULL::bigint, timestamp '2024-01-01 10:00' FROM t;
SELECT ARRAY[id, big], ARRAY['a', note], ARRAY[]::integer[], ARRAY['1', '2']::bigint[], (ARRAY[5, 6, 7])[id],
       (ARRAY[5, 6, 7])[2:], (ARRAY[5, 6, 7])[:id], (ARRAY[5, 6, 7])[small], ARRAY[id] || 4 FROM t;
SELECT CURRENT_TIMESTAMP = now(), CURRENT_DATE = now()::date, LOCALTIMESTAMP(0) IS NULL;
SELECT extract(month FROM day), substring(note FROM 2 FOR 2), trim(BOTH 't' FROM note), position('i' IN note),
       day::timestamp AT TIME ZONE 'UTC' FROM t;

-- errors
SELECT missing FROM t;
SELECT t.missing FROM t;
SELECT other.id FROM t;
SELECT id FROM t a, t b;
SELECT * FROM missing;
SELECT *;
SELECT missing(1);
SELECT abs(id, id) FROM t;
SELECT id + name FROM t;
SELECT id FROM t WHERE id;
SELECT id FROM t WHERE id = 'x' AND false;
SELECT id FROM t WHERE day = 'never' AND false;
SELECT NOT id FROM t;
SELECT CASE WHEN id THEN 1 END FROM t;
SELECT CASE WHEN flag THEN id ELSE name END FROM t;
SELECT coalesce(id, 'x') FROM t;
SELECT day::integer FROM t;
SELECT 1::missing;
SELECT 1 / (id - 2) FROM t;
SELECT big::integer FROM t;
SELECT ARRAY[];
SELECT id[1] FROM t;
SELECT id = ANY (id) FROM t;
SELECT id + ANY (ARRAY[1]) FROM t;
SELECT (1, 2) = (1, 2, 3);
SELECT id COLLATE "C" FROM t;
SELECT DEFAULT;
SELECT abs(DISTINCT id) FROM t;
SELECT $1;
SELECT 1 +;

-- unsupported
SELECT ctid FROM t;
SELECT ARRAY[[1], [2]];
SELECT name COLLATE "en_US" FROM t;
SELECT make_date(year => 2024, month => 1, day => 1);
SELECT concat(VARIADIC ARRAY['a']);
SELECT xmlelement(name a);
SELECT * INTO other FROM t UNION TABLE t;
SELECT * FROM t TABLESAMPLE SYSTEM (10);
SELECT id FROM t ORDER BY id USING <;
SELECT id FROM t ORDER BY id FETCH FIRST 1 ROW WITH TIES;
SELECT id FROM t TABLESAMPLE system (50);
EXPLAIN (FORMAT XML) SELECT 1;
