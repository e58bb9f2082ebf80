CREATE TYPE size AS (width int, height int);
CREATE TABLE results (id serial, value text);
CREATE PROCEDURE add_result(value anyelement) LANGUAGE sql AS 'INSERT INTO results (value) VALUES (value::text)';
CREATE PROCEDURE measure_box(INOUT result size) LANGUAGE plpgsql AS 'BEGIN result := (3, coalesce(result.height, 0) + 4); END';
CREATE PROCEDURE increment_count(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END';
DO $$ DECLARE s size; r record := (1, 2)::size; BEGIN CALL measure_box(s); CALL measure_box(r); CALL add_result(s); CALL add_result(r.height); END $$;
DO $$ DECLARE r record := (1, 2)::size; BEGIN CALL add_result(pg_typeof(r)); r.width := 5; CALL add_result(to_json(r)); SELECT 1 AS a INTO r; CALL add_result(pg_typeof(r)); END $$;
DO $$ DECLARE r record; s record; BEGIN SELECT 0::numeric(4, 1) AS n INTO r; s := r; s.n := 0.26; CALL add_result(s.n); s := s; CALL add_result(s.n); END $$;
DO $$ <<main>> DECLARE n numeric; BEGIN FOR n IN 1..1 LOOP DECLARE a n%TYPE := 1.4; b main.n%TYPE := 1.4; BEGIN CALL add_result(a); CALL add_result(b); END; END LOOP; END $$;
DO $$ DECLARE s size := (1, 2); BEGIN SELECT 7, 'x' INTO s; EXCEPTION WHEN invalid_text_representation THEN CALL add_result(s); END $$;
DO $$ DECLARE a int[] := '{1,2}'; BEGIN a[1::int] := 5; a[(a[1:1])[1]] := 6; CALL add_result(a); END $$;
SELECT value FROM results ORDER BY id;
CREATE FUNCTION list_sizes(s size) RETURNS SETOF size LANGUAGE plpgsql AS 'BEGIN RETURN NEXT s; END';
SELECT list_sizes(NULL)::text;

-- errors
DO $$ DECLARE n CONSTANT int := 1; BEGIN CALL increment_count(n); END $$;
DO $$ DECLARE s CONSTANT size := (1, 2); BEGIN CALL measure_box(s); END $$;
DO $$ DECLARE s size NOT NULL := (1, 2); BEGIN s := NULL; END $$;
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN CLOSE c; END $$;
DO $$ DECLARE c refcursor; BEGIN CLOSE c; END $$;

-- unsupported
DO $$ DECLARE a int[] := '{1,2}'; BEGIN a[2:2] := ARRAY[5]; END $$;
DO $$ DECLARE j jsonb := '{}'; k text := 'n'; BEGIN j[k] := '5'; END $$;
CREATE FUNCTION echo(anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$ DECLARE result ALIAS FOR $0; BEGIN RETURN result; END $$;

-- The subscripts of TG_ARGV start at 0.
CREATE TABLE messages (body text);
CREATE FUNCTION set_body() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE names ALIAS FOR TG_ARGV; BEGIN TG_ARGV[0] := upper(TG_ARGV[0]); TG_ARGV[3] := 'last'; NEW.body := concat_ws(' ', TG_ARGV[1:], TG_ARGV[:1], names[0] || TG_ARGV[2], array_lower(TG_ARGV, 1), array_upper(names, 1), array_length(TG_ARGV, 1), array_position(TG_ARGV, 'weight')); RETURN NEW; END $$;
CREATE TRIGGER set_body BEFORE INSERT ON messages FOR EACH ROW EXECUTE FUNCTION set_body('audit', 'weight', 'status');
INSERT INTO messages DEFAULT VALUES RETURNING body;
CREATE OR REPLACE FUNCTION set_body() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM generate_subscripts(TG_ARGV, 1); RETURN NEW; END $$;

-- unsupported
INSERT INTO messages DEFAULT VALUES;

-- An AFTER STATEMENT trigger fires where the last part of the statement with its event ends.
CREATE TABLE depots (id int PRIMARY KEY, parent int REFERENCES depots ON DELETE CASCADE);
CREATE TABLE routes (origin int REFERENCES depots ON DELETE CASCADE, destination int REFERENCES depots ON DELETE SET NULL);
INSERT INTO depots VALUES (1), (2), (3);
INSERT INTO depots VALUES (4, 3);
INSERT INTO routes VALUES (1, 2), (2, 1);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL add_result(concat_ws(' ', TG_TABLE_NAME, TG_OP, TG_LEVEL)); RETURN NULL; END $$;
CREATE TRIGGER log_statement AFTER INSERT OR UPDATE OR DELETE ON routes EXECUTE FUNCTION log_event();
CREATE TRIGGER log_row AFTER INSERT OR UPDATE OR DELETE ON routes FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER log_statement AFTER INSERT OR UPDATE OR DELETE ON depots EXECUTE FUNCTION log_event();
CREATE TRIGGER log_row AFTER INSERT OR UPDATE OR DELETE ON depots FOR EACH ROW EXECUTE FUNCTION log_event();
TRUNCATE results;
DELETE FROM depots WHERE id = 1;
WITH removed AS (DELETE FROM routes) INSERT INTO routes VALUES (2, 2);
WITH removed AS (DELETE FROM routes RETURNING *) INSERT INTO routes SELECT * FROM removed ORDER BY 1;
INSERT INTO depots VALUES (2), (5) ON CONFLICT (id) DO UPDATE SET parent = NULL;
MERGE INTO depots USING (VALUES (5), (6)) AS s (id) ON depots.id = s.id WHEN MATCHED THEN UPDATE SET parent = 2 WHEN NOT MATCHED THEN INSERT VALUES (s.id);
SELECT value FROM results ORDER BY id;
TRUNCATE results;
DELETE FROM depots WHERE id = 3;
SELECT value FROM results WHERE value LIKE 'depots%' ORDER BY id;

-- A query of a system table does not see the schema changes of its own functions.
CREATE FUNCTION add_column() RETURNS int LANGUAGE plpgsql AS 'BEGIN ALTER TABLE messages ADD name text; RETURN 1; END';
SELECT add_column() * (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) FROM pg_class AS c WHERE relname = 'messages';
