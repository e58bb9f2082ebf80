CREATE TABLE log (position serial, entry text);
CREATE TABLE crate (id int PRIMARY KEY, label varchar(5), weight numeric(5,1) CHECK (weight > 0));
CREATE TABLE item (crate_id int REFERENCES crate ON DELETE CASCADE DEFERRABLE);
INSERT INTO crate VALUES (1, 'a', 1.5), (2, 'b', 2.5), (3, NULL, 3.5);
PREPARE drain AS WITH old AS (DELETE FROM log RETURNING *) SELECT entry FROM old ORDER BY position;

-- Inside a block, a comment marker follows each final semicolon, which would end the statement.
-- Declarations, scopes and conversions.
DO $$ <<top>> DECLARE
  a int NOT NULL := '4'; b CONSTANT text DEFAULT a + 1; c crate.weight%TYPE = 1.26; d a%TYPE; --
  "Odd name" bool := 'yes'; e int[] := '{1,2}'; f timestamp with time zone; g varchar(2); --
BEGIN
  d := 2.5; a = a * 2; g := 12; --
  DECLARE a text := a || '!'; BEGIN
    top.a := top.a + 1; --
    INSERT INTO log (entry) VALUES (concat_ws('|', a, top.a, b, c, d, "Odd name", e[2], f, g)); --
  END; --
  d := count(*) FROM crate WHERE id >= 2; --
  INSERT INTO log (entry) VALUES (d), (pg_typeof(c)), (FOUND); --
END $$;
EXECUTE drain;

-- Conditions and loops.
DO LANGUAGE plpgsql $$ DECLARE total text := ''; n int := 0; word text; BEGIN
  <<odd>> FOR i IN REVERSE 9..1 BY 2 LOOP
    IF i = 9 THEN CONTINUE; ELSIF NULL THEN RETURN; ELSE total := total || i; END IF; --
    FOR j IN 1..3 LOOP
      CONTINUE odd WHEN j = 2 AND i = 7; --
      EXIT odd WHEN i = 3; --
      CASE j WHEN 1, 2 THEN total := total || 'x'; ELSE total := total || 'y'; END CASE; --
    END LOOP; --
  END LOOP; --
  WHILE n < 3 LOOP DECLARE fresh int; BEGIN n := n + coalesce(fresh, 1); fresh := 9; END; END LOOP; --
  LOOP n := n * 2; EXIT WHEN n > 20; END LOOP; --
  <<skipped>> BEGIN EXIT skipped; n := 0; END; --
  FOREACH word IN ARRAY ARRAY['p', NULL, 'q'] LOOP
    CASE WHEN word IS NULL THEN total := total || '-'; WHEN true THEN total := total || word; END CASE; --
  END LOOP; --
  FOR i IN 2147483646..2147483647 LOOP n := n + 1; END LOOP; --
  FOR i IN 1..0 LOOP n := 0; END LOOP; --
  INSERT INTO log (entry) VALUES (total), (n), (FOUND); --
  RETURN; --
  DELETE FROM log; --
END $$;
EXECUTE drain;

-- Queries, records and dynamic statements.
DO $$ DECLARE r record; whole crate%ROWTYPE; other RECORD; x int; y text; n bigint; BEGIN
  FOR r IN SELECT * FROM crate ORDER BY id LOOP
    INSERT INTO crate VALUES (r.id + 10, r.label, r.weight); --
  END LOOP; --
  SELECT 'text' AS id INTO r; --
  SELECT * INTO STRICT whole FROM crate WHERE id = 12; --
  SELECT 1 AS field INTO other; other.field := '7'; --
  SELECT id, label INTO x, y FROM crate WHERE false; --
  INSERT INTO log (entry) VALUES (concat_ws('|', r.id, whole.weight, other.field, x, y, FOUND)); --
  UPDATE crate SET weight = weight + 1 WHERE id > 10; --
  GET DIAGNOSTICS n = ROW_COUNT; --
  PERFORM FROM crate WHERE id = 99; --
  EXECUTE format('SELECT id, $2 FROM %I WHERE id > $1 ORDER BY 1', 'crate') INTO x, y USING n, 'z'; --
  INSERT INTO log (entry) VALUES (concat_ws('|', n, x, y, FOUND)); --
  FOR x, y IN EXECUTE 'SELECT g, g * $1 FROM generate_series(1, 2) g' USING 1.5 LOOP
    INSERT INTO log (entry) SELECT x || ':' || y FROM crate GROUP BY x ORDER BY x LIMIT x; --
  END LOOP; --
  FOR r IN DELETE FROM crate WHERE id > 10 RETURNING id LOOP n := n + r.id; END LOOP; --
  EXECUTE 'INSERT INTO log (entry) VALUES (1); INSERT INTO log (entry) VALUES (2)'; --
  EXECUTE ''; --
  CREATE TABLE totals AS SELECT n AS total; --
  CREATE VIEW named_like_variable AS SELECT n FROM (SELECT 5 AS n) source; --
  INSERT INTO log (entry) TABLE totals UNION ALL TABLE named_like_variable; --
  DO 'BEGIN INSERT INTO log (entry) VALUES (''inner''); END'; --
END $$;
EXECUTE drain;

-- Records as values, composite types and domains.
CREATE TYPE pair AS (first int, second text);
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);
DO $$ DECLARE r record; unset record; p pair := ROW(1, 'b'); n positive := '2'; BEGIN
  SELECT * INTO r FROM crate WHERE id = 3; --
  INSERT INTO log (entry) VALUES (concat_ws('|', r, to_json(r), r IS NULL, unset IS NULL, p.second, n)); --
END $$;
EXECUTE drain;

-- A variable is not visible to a referential action, and can be preferred to a column.
DO $$ DECLARE crate_id int := 3; weight int := -1; BEGIN
  INSERT INTO item VALUES (crate_id), (1); --
  INSERT INTO crate (id, weight) VALUES (4, 4); --
  DELETE FROM crate WHERE id >= crate_id; --
END $$;
DO $$ #variable_conflict use_variable
DECLARE id int := 7; BEGIN INSERT INTO log (entry) SELECT max(id) FROM crate; END $$;
DO $$ #variable_conflict use_column
DECLARE id int := 7; BEGIN INSERT INTO log (entry) SELECT max(id) FROM crate; END $$;
TABLE item;
EXECUTE drain;

-- A handler undoes the writes, settings and definitions of its block, but keeps the variables.
DO $$ DECLARE n int := 0; name text; details text; BEGIN
  BEGIN
    n := 1; --
    SET LOCAL application_name = undone; --
    CREATE TABLE undone (); --
    UPDATE crate SET label = 'lost'; --
    INSERT INTO crate VALUES (5), (1); --
  EXCEPTION WHEN division_by_zero THEN n := -1; --
  WHEN check_violation OR integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; --
    INSERT INTO log (entry) SELECT concat_ws('|', n, SQLSTATE, name, to_regclass('undone'),
      current_setting('application_name') = 'undone', count(*), max(label)) FROM crate; --
  END; --
  BEGIN
    BEGIN
      RAISE 'a % b %% %', 1.50, NULL USING DETAIL = 'd' || n, ERRCODE = 'unique_violation'; --
    EXCEPTION WHEN SQLSTATE '23505' THEN RAISE; --
    END; --
  EXCEPTION WHEN OTHERS THEN
    GET STACKED DIAGNOSTICS details = PG_EXCEPTION_DETAIL; --
    INSERT INTO log (entry) VALUES (concat_ws('|', SQLSTATE, SQLERRM, details)); --
  END; --
  BEGIN INSERT INTO item VALUES (99); EXCEPTION WHEN foreign_key_violation THEN n := 2; END; --
  BEGIN RAISE SQLSTATE 'AB123'; --
  EXCEPTION WHEN OTHERS THEN INSERT INTO log (entry) VALUES (SQLERRM || n); --
  END; --
  SET CONSTRAINTS ALL DEFERRED; --
  INSERT INTO item VALUES (6); --
  INSERT INTO crate VALUES (6); --
END $$;
EXECUTE drain;

-- The idioms of migration tools.
BEGIN;
DO $$ BEGIN
  FOR i IN 1..2 LOOP
    BEGIN CREATE TYPE size AS ENUM ('small', 'large'); EXCEPTION WHEN duplicate_object THEN NULL; END; --
    BEGIN ALTER TABLE crate ADD COLUMN size size; EXCEPTION WHEN duplicate_column THEN NULL; END; --
    BEGIN
      ALTER TABLE item ADD CONSTRAINT second_key FOREIGN KEY (crate_id) REFERENCES crate; --
    EXCEPTION WHEN duplicate_object THEN NULL; --
    END; --
    IF NOT EXISTS (SELECT FROM pg_class WHERE relname = 'crate_label') THEN
      CREATE INDEX crate_label ON crate (label); --
    END IF; --
  END LOOP; --
END $$;
DO $$ DECLARE chosen size := 'large'; BEGIN UPDATE crate SET size = chosen WHERE id = 1; END $$;
COMMIT;
SELECT id, size::text FROM crate WHERE label = 'a';

-- errors
DO $$ BEGIN INSERT INTO log (entry) VALUES ('lost'); RAISE EXCEPTION 'failed'; END $$;
DO $$ BEGIN ASSERT 1 = 2; EXCEPTION WHEN OTHERS THEN NULL; END $$;
DO $$ BEGIN RAISE; END $$;
DO $$ BEGIN RAISE 'a' USING MESSAGE = 'b'; END $$;
DO $$ BEGIN RAISE USING ERRCODE = 'no_such_condition'; END $$;
DO $$ BEGIN RAISE USING HINT = NULL; END $$;
DO $$ BEGIN RAISE NOTICE '% %', 1; END $$;
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ BEGIN missing := 1; END $$;
DO $$ BEGIN IF 1 + THEN END IF; END $$;
DO $$ BEGIN EXECUTE NULL; END $$;
DO $$ BEGIN EXECUTE 'SELECT $2' USING 1; END $$;
DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$;
DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$;
DO $$ DECLARE id int; BEGIN PERFORM id FROM crate; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM crate; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM crate WHERE false; END $$;
DO $$ DECLARE n int; BEGIN UPDATE crate SET label = 'x' RETURNING id INTO n; END $$;
DO $$ DECLARE n int; BEGIN n := id FROM crate; END $$;
DO $$ DECLARE n int; BEGIN n := 1, 2; END $$;
DO $$ DECLARE n int; BEGIN FOREACH n IN ARRAY 1 LOOP END LOOP; END $$;
DO $$ DECLARE n int; BEGIN RETURN n; END $$;
DO $$ DECLARE n int := 'x'; BEGIN END $$;
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$;
DO $$ DECLARE n varchar(2) := 'abc'; BEGIN END $$;
DO $$ DECLARE n positive; BEGIN END $$;
DO $$ DECLARE n positive := 1; BEGIN n := n - 1; END $$;
DO $$ DECLARE n missing; BEGIN END $$;
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$;
DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; PERFORM r.b; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN DELETE FROM item LOOP END LOOP; END $$;
DO $$ BEGIN
  SET LOCAL app.body = $a$ DO 'BEGIN EXECUTE current_setting(''app.body''); END' $a$; --
  EXECUTE current_setting('app.body'); --
END $$;

-- unsupported
DO LANGUAGE plperl '1';
DO $$ BEGIN COMMIT; END $$;
DO $$ BEGIN EXECUTE 'SAVEPOINT inside'; END $$;
DO $$ BEGIN COPY crate TO STDOUT; END $$;
DO $$ DECLARE a int[]; BEGIN a[0] := 2; END $$;

EXECUTE drain;
