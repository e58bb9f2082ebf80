CREATE TABLE crate (id int PRIMARY KEY, label text, weight numeric(5,1));
CREATE INDEX ON crate (label);
INSERT INTO crate VALUES (1, 'a', 1.5), (2, 'b', 2.5), (3, NULL, 3.5), (4, 'd', 4.5);

-- Overloads, defaults, named and variadic arguments.
CREATE FUNCTION add(a int, b int DEFAULT 10, c int = 100) RETURNS int LANGUAGE sql AS 'SELECT a + add.b + $3';
CREATE FUNCTION add(a text, b text) RETURNS text IMMUTABLE STRICT LANGUAGE plpgsql AS $$ BEGIN RETURN $1 || b; END $$;
SELECT add(1), add(1, 2), add(1, c => 3), add(c := 1, b := 2, a := 3), add('x', 'y'), add('x', NULL);
-- errors
SELECT add();
SELECT add(1, d => 2);
SELECT add(1, a => 2);
SELECT add(a => 1, 2);
SELECT add(1.5);
SELECT add(1) OVER ();

CREATE FUNCTION add(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
-- errors
SELECT add(1);
DROP FUNCTION add;

DROP FUNCTION add(int);
CREATE FUNCTION total(factor int, VARIADIC terms numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT factor * sum(term) FROM unnest(terms) term';
SELECT total(2, 1, 2.5), total(3, VARIADIC ARRAY[1.0, 2]);
-- errors
SELECT total(2);

CREATE FUNCTION pair(item anyelement) RETURNS anyarray LANGUAGE plpgsql AS $$ DECLARE other item%TYPE := item; BEGIN RETURN ARRAY[item, other]; END $$;
SELECT pair(1), pair('x'::text), pair(2.5);
CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2)';
SELECT round(1.26::float8, 1), round(1.26, 1), round(1.6);

-- Definitions.
-- errors
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql AS 'SELECT a';
CREATE OR REPLACE FUNCTION add(a text, b text) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(x text, b text) RETURNS text LANGUAGE sql AS 'SELECT b';

PREPARE concatenate AS SELECT add('x', 'y');
EXECUTE concatenate;
CREATE OR REPLACE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql AS 'SELECT b || a';
EXECUTE concatenate;
-- errors
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'SELECT id FROM missing';
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION invalid() RETURNS int LANGUAGE sql AS 'DELETE FROM crate';
CREATE FUNCTION invalid(int) RETURNS int LANGUAGE sql AS 'SELECT $2';
CREATE FUNCTION invalid(a int = 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION invalid() RETURNS anyelement LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION invalid() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1 +; END $$;
CREATE FUNCTION invalid() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1; END $$;
CREATE FUNCTION invalid() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE FUNCTION invalid() RETURNS void LANGUAGE plpgsql AS $$ BEGIN missing.id := 1; END $$;

CREATE FUNCTION invalid() RETURNS int LANGUAGE plpgsql AS $$ BEGIN END $$;
-- errors
SELECT invalid();

ALTER FUNCTION invalid RENAME TO incomplete;
-- errors
DROP PROCEDURE incomplete;

DROP ROUTINE incomplete();
DROP FUNCTION IF EXISTS incomplete(), missing.incomplete(missing);

-- Rows and sets.
CREATE FUNCTION divide(a int, b int, OUT quotient int, OUT int) LANGUAGE plpgsql AS $$ BEGIN quotient := a / b; $4 := a % b; END $$;
SELECT divide(7, 2), (divide(9, 2)).quotient, * FROM divide(8, 3);
CREATE FUNCTION increment(INOUT counter int) LANGUAGE sql AS 'SELECT counter + 1';
SELECT increment(1), * FROM increment(2);
CREATE FUNCTION heavier(minimum crate.weight%TYPE) RETURNS SETOF crate STABLE LANGUAGE sql AS 'SELECT * FROM crate WHERE weight > minimum ORDER BY id';
SELECT * FROM heavier(2) WITH ORDINALITY;
SELECT heavier(3);
SELECT crate.id, other.id FROM crate LEFT JOIN LATERAL heavier(crate.weight + 1) other ON true ORDER BY 1, 2;
CREATE FUNCTION list_labels(n int) RETURNS TABLE (number int, name text) LANGUAGE plpgsql AS $$ BEGIN
  number := 0; RETURN NEXT; --
  RETURN QUERY SELECT id, label FROM crate WHERE id <= n ORDER BY id; --
  IF NOT FOUND THEN RETURN; END IF; --
  RETURN QUERY EXECUTE 'SELECT $1, ''end''' USING n; --
END $$;
SELECT * FROM list_labels(2);
SELECT list_labels(NULL);
CREATE FUNCTION squares(n int) RETURNS SETOF bigint STRICT LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..n LOOP RETURN NEXT i * i; RETURN NEXT i; END LOOP; END $$;
SELECT squares(2), squares(1), squares(NULL);
CREATE FUNCTION mismatch() RETURNS SETOF crate LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 1, 2, 3; END $$;
-- errors
SELECT * FROM mismatch();

CREATE FUNCTION relabel(item crate, name text) RETURNS crate LANGUAGE plpgsql AS $$ DECLARE copy crate%ROWTYPE; any_row record; BEGIN
  IF name IS NULL THEN RETURN copy; END IF; --
  any_row := item; any_row.label := name; --
  SELECT any_row.* INTO copy; copy.weight := ($1).weight / 7; --
  RETURN copy; --
END $$;
SELECT relabel(crate, label || '!'), to_jsonb(relabel(crate, label)) FROM crate ORDER BY id;
CREATE FUNCTION find_crate(int) RETURNS crate LANGUAGE sql AS 'SELECT crate FROM crate WHERE id >= $1 ORDER BY id';
SELECT find_crate(9), * FROM find_crate(2);
SELECT relabel((7, 'a', 14), 'b');

CREATE FUNCTION fill(n int) RETURNS numeric[] LANGUAGE plpgsql AS $$ DECLARE a numeric(3,1)[]; BEGIN
  IF n = 0 THEN RAISE NOTICE 'Returns null.Always'; RETURN NULL; END IF; --
  a[1] := 1.26; a[a[1] + n] = '4'; a [ 1 ] := a[1] * 2; RETURN a; --
END $$;
SELECT fill(0), fill(3);
CREATE OR REPLACE FUNCTION increment(INOUT counter int = 0) LANGUAGE sql AS 'SELECT counter + 1';
CREATE OR REPLACE FUNCTION increment(INOUT counter int = increment()) LANGUAGE sql AS 'SELECT counter + 1';
-- errors
SELECT fill(NULL);
SELECT increment();

DROP FUNCTION increment;

-- Procedures.
CREATE PROCEDURE weigh(crate_id int, INOUT amount numeric, OUT name text) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE crate SET weight = weight + amount WHERE id = crate_id RETURNING weight, label INTO STRICT amount, name; --
END $$;
CREATE PROCEDURE add_crate(int, text = 'new') LANGUAGE sql AS 'INSERT INTO crate VALUES ($1, $2); SELECT 1';
CALL weigh(1, 1, NULL);
-- errors
CALL weigh(9, 1, NULL);

CALL add_crate(5);
-- errors
CALL add(1);
CALL missing();
SELECT add_crate(6);

DO $$ DECLARE amount numeric := 2; name text; BEGIN CALL weigh(2, amount, name); CALL add_crate(6, name || amount); END $$;
SELECT * FROM crate ORDER BY id;

-- A statement does not see the writes of its functions. A volatile function sees all earlier ones.
CREATE FUNCTION run(statement text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN
  EXECUTE statement; GET DIAGNOSTICS n = ROW_COUNT; RETURN n; --
EXCEPTION WHEN unique_violation THEN RETURN -1; END $$;
CREATE FUNCTION sum_weights() RETURNS numeric STABLE LANGUAGE sql AS 'SELECT sum(weight) FROM crate';
BEGIN;
SELECT id, weight, run('UPDATE crate SET id = id + 10, weight = weight + 1'), sum_weights() FROM crate ORDER BY id;
SELECT id, label, run('UPDATE crate SET label = ''c'' || label') FROM crate WHERE label > 'a' ORDER BY label DESC;
SELECT id, run('DELETE FROM crate WHERE id = ' || id + 1), (SELECT label FROM crate other WHERE other.id = crate.id + 1) FROM crate ORDER BY id;
SELECT * FROM crate ORDER BY id;
ROLLBACK;
BEGIN;
SELECT id, run('UPDATE crate SET label = ''x''; INSERT INTO crate VALUES (1)'), label FROM crate ORDER BY id;
INSERT INTO crate SELECT id + 10, run('TABLE crate'), sum_weights() FROM crate ORDER BY id RETURNING *;
UPDATE crate SET weight = sum_weights();
UPDATE crate SET label = run('DELETE FROM crate; INSERT INTO crate VALUES (1), (1)');
SELECT * FROM crate ORDER BY id;
-- errors
UPDATE crate SET label = run('UPDATE crate SET weight = 0');

ROLLBACK;
SELECT run(format('CREATE TABLE part_%s (id int)', id)) FROM crate WHERE id < 3;
-- errors
SELECT run('DROP TABLE part_1'), run('TRUNCATE crate') FROM crate;

BEGIN READ ONLY;
SELECT add(id), run('TABLE crate') FROM crate ORDER BY id;
-- errors
SELECT run('DELETE FROM crate') FROM crate;

ROLLBACK;
CREATE FUNCTION erase() RETURNS void STABLE LANGUAGE plpgsql AS $$ BEGIN DELETE FROM crate; END $$;
-- errors
SELECT erase();

CREATE FUNCTION fibonacci(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN n IN (0, 1) THEN n ELSE fibonacci(n - 1) + fibonacci(n - 2) END; END $$;
SELECT fibonacci(12);
-- errors
SELECT fibonacci(-1);

CREATE FUNCTION parse_number(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
SELECT parse_number(label), parse_number(id::text), count(*) FROM crate GROUP BY parse_number(label), 2 ORDER BY 2;

-- Settings and schemas.
CREATE SCHEMA depot;
CREATE TABLE depot.crate AS SELECT 99 AS id;
CREATE FUNCTION depot.first_id() RETURNS text LANGUAGE sql SET search_path = depot, public SET app.mode = 'inner' AS $$ SELECT min(id) || current_setting('app.mode') FROM crate $$;
-- errors
SELECT first_id();

SELECT depot.first_id(), current_setting('search_path'), current_setting('app.mode');
ALTER FUNCTION depot.first_id RESET search_path STABLE SECURITY DEFINER COST 5;
SELECT depot.first_id();

-- Stored SQL and dependencies.
CREATE TABLE parcel (id int DEFAULT add(1, c => 2) CHECK (fibonacci(id) > 1), note text);
INSERT INTO parcel DEFAULT VALUES RETURNING id;
-- errors
INSERT INTO parcel VALUES (2);

ALTER TABLE parcel ADD origin text DEFAULT depot.first_id(), ADD size int DEFAULT add(5);
-- errors
ALTER TABLE parcel ADD CHECK (fibonacci(id) < 100);

SET search_path = depot, public;
CREATE VIEW public.summary AS SELECT first_id(), parcel.*, (SELECT count(*) FROM heavier(0)) FROM parcel;
RESET search_path;
TABLE summary;
-- errors
DROP FUNCTION fibonacci;
DROP FUNCTION heavier;

DROP FUNCTION fibonacci, add(int, int, int) CASCADE;
INSERT INTO parcel (id) VALUES (2), (DEFAULT) RETURNING *;

-- The catalog.
COMMENT ON FUNCTION divide IS 'Divides';
SELECT proname, prokind, provolatile, proisstrict, prosecdef, proretset, pronargs, pronargdefaults, proargmodes, proargnames, proconfig, procost, prorows, lanname, obj_description(p.oid, 'pg_proc'), pg_function_is_visible(p.oid), pg_get_function_result(p.oid), pg_get_function_identity_arguments(p.oid), pg_get_functiondef(p.oid) FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE pronamespace IN ('public'::regnamespace, 'depot'::regnamespace) ORDER BY 1;
SELECT 'DIVIDE(int4, int)'::regprocedure, pg_get_function_result('depot.first_id'::regproc), 'add(text, text)'::regprocedure::oid::regproc;
SELECT oid::regprocedure FROM pg_proc WHERE oid = 'relabel'::regproc OR proname = 'first_id';
-- errors
SELECT 'divide(int)'::regprocedure;

SELECT routine_name, routine_type, security_type FROM information_schema.routines WHERE routine_schema = 'depot';
DROP SCHEMA depot CASCADE;
-- errors
TABLE summary;
DROP TABLE crate;

DROP TABLE crate CASCADE;
-- errors
SELECT heavier(1);

-- A function in FROM runs even if nothing reads its result.
CREATE FUNCTION check_limit(n int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN IF n > 1 THEN RAISE 'too large'; END IF; RETURN n; END $$;
CREATE FUNCTION check_pair(n int, OUT a int, OUT b int) IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN a := 1 / n; b := n; END $$;
SELECT count(*) FROM check_limit(1);
SELECT 1 FROM check_limit(2) WHERE false;
-- errors
SELECT 1 FROM check_limit(2);
SELECT count(*) FROM check_limit(2);
SELECT EXISTS (SELECT FROM check_limit(2));
SELECT 1 FROM check_pair(0);
SELECT 1 FROM check_limit(2) n WHERE random() < 0;
SELECT id FROM generate_series(1, 3) id, check_limit(id);
SELECT id FROM generate_series(1, 3) id LEFT JOIN check_limit(id) ON true;
SELECT CASE WHEN id < 2 THEN n END FROM generate_series(1, 3) id, check_limit(id) n;
SELECT 1 FROM (SELECT * FROM check_limit(2)) checked;
INSERT INTO parcel (id) SELECT 77 FROM check_limit(2);
SELECT 1 FROM current_setting('missing_setting');

-- A volatile function sees the writes before the FETCH.
CREATE TABLE gauge (id int PRIMARY KEY, level int);
INSERT INTO gauge VALUES (1, 0), (2, 0), (3, 0);
CREATE FUNCTION read_gauge(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT level FROM gauge WHERE id = n); END $$;
BEGIN;
DECLARE first_levels CURSOR FOR SELECT id, level, read_gauge(id) FROM gauge;
FETCH 1 FROM first_levels;
UPDATE gauge SET level = 5;
DECLARE later_levels CURSOR FOR SELECT id, level, read_gauge(id) FROM gauge;
FETCH 1 FROM first_levels;
FETCH 1 FROM later_levels;
UPDATE gauge SET level = 6;
FETCH ALL FROM first_levels;
FETCH ALL FROM later_levels;
ROLLBACK;

CREATE FUNCTION list_quotients() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 6 / (3 - g) FROM generate_series(1, 4) g; EXCEPTION WHEN division_by_zero THEN RETURN NEXT -1; END $$;
SELECT * FROM list_quotients();

CREATE DOMAIN fill_level AS int CHECK (VALUE > 0);
CREATE FUNCTION list_levels() RETURNS SETOF fill_level LANGUAGE sql AS 'SELECT 1::fill_level';
CREATE FUNCTION list_level_pairs() RETURNS TABLE (n int, level fill_level) LANGUAGE sql AS 'SELECT 1, 1::fill_level';
CREATE TABLE copied_levels AS SELECT list_levels(), * FROM list_level_pairs();
-- errors
INSERT INTO copied_levels VALUES (-1, 1, 1);
INSERT INTO copied_levels VALUES (1, 1, -1);

-- A statement cannot change a row that one of its functions has written.
CREATE FUNCTION touch_gauge(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO gauge VALUES (n, 0) ON CONFLICT (id) DO UPDATE SET level = gauge.level RETURNING id';
CREATE FUNCTION try_gauge(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN touch_gauge(n) / 0; EXCEPTION WHEN division_by_zero THEN RETURN n; END $$;
-- errors
INSERT INTO gauge VALUES (touch_gauge(10), 2) ON CONFLICT (id) DO UPDATE SET level = 7;
INSERT INTO gauge VALUES (touch_gauge(1), 2) ON CONFLICT (id) DO UPDATE SET level = 7;
UPDATE gauge SET level = touch_gauge(id) WHERE id = 2;

INSERT INTO gauge VALUES (touch_gauge(10), 2) ON CONFLICT DO NOTHING;
INSERT INTO gauge VALUES (try_gauge(1), 2) ON CONFLICT (id) DO UPDATE SET level = 7;
UPDATE gauge SET level = try_gauge(id) WHERE id = 2;
SELECT * FROM gauge ORDER BY id;

CREATE FUNCTION with_defaults(a int, b int = 1, c bool = true) RETURNS int LANGUAGE sql AS 'SELECT a';
SELECT pg_get_expr(proargdefaults, 0) FROM pg_proc WHERE proname IN ('with_defaults', 'try_gauge') ORDER BY proname;

CREATE DOMAIN overload_weight AS int;
CREATE DOMAIN overload_label AS text;
CREATE FUNCTION get_overload(overload_weight) RETURNS text LANGUAGE sql AS $$ SELECT 'weight' $$;
CREATE FUNCTION get_overload(int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
CREATE FUNCTION get_overload(text, int) RETURNS text LANGUAGE sql AS $$ SELECT 'text' $$;
CREATE FUNCTION get_overload(overload_label, int) RETURNS text LANGUAGE sql AS $$ SELECT 'label' $$;
SELECT get_overload(1::overload_weight), get_overload(1), get_overload('a', 1), get_overload('a'::overload_label, 1), get_overload('a'::overload_label, 1::overload_weight);
DO $$ DECLARE weight overload_weight := 1; BEGIN ASSERT get_overload(weight) = 'weight'; END $$;
CREATE FUNCTION forward_overload(weight overload_weight) RETURNS text LANGUAGE sql AS $$ SELECT get_overload($1) || get_overload(weight) $$;
SELECT forward_overload(1);
CREATE DOMAIN required_weight AS int NOT NULL;
DO $$ DECLARE weight overload_weight := 1; joined record; name text; BEGIN
  SELECT missing INTO joined FROM (SELECT 1::required_weight AS missing) a RIGHT JOIN (SELECT) b ON false; --
  EXECUTE 'SELECT get_overload($1) WHERE $2 IS NULL' INTO name USING weight, joined.missing; --
  ASSERT name = 'weight'; END $$;

-- errors
SELECT get_overload(1::smallint);
SELECT get_overload('1');
