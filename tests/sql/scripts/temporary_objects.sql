CREATE TABLE items (id int PRIMARY KEY, name text);
INSERT INTO items VALUES (1, 'permanent');
CREATE VIEW item_names AS SELECT name FROM items;
CREATE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM items); END $$;
SELECT count_items(), pg_my_temp_schema() = 0;
PREPARE list_items AS SELECT name FROM items;
CREATE TEMP TABLE items (id serial PRIMARY KEY, name text UNIQUE CHECK (name <> ''), created date DEFAULT '2020-01-01');
CREATE INDEX ON items (created DESC);
INSERT INTO items (name) VALUES ('a'), ('b'), (repeat('long', 400)) RETURNING id;
SELECT count_items(), currval('items_id_seq'), lastval(), current_schema(), current_schemas(false);
EXECUTE list_items;
SELECT * FROM item_names, public.items p, pg_temp.items t WHERE t.id = 2;
SELECT relname, relkind, relpersistence, pg_table_is_visible(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema();
SELECT table_type FROM information_schema.tables WHERE table_name = 'items';
INSERT INTO items (name) VALUES ('a'), ('c') ON CONFLICT (name) DO UPDATE SET created = '2021-01-01' RETURNING *;
UPDATE items SET id = id + 100, created = created + id;
DELETE FROM items WHERE length(name) > 1;
MERGE INTO items t USING public.items p ON t.id = p.id WHEN NOT MATCHED THEN INSERT VALUES (p.id, p.name);
SELECT id FROM items WHERE created > '2020-01-01' ORDER BY created LIMIT 2;
SELECT id FROM items WHERE id BETWEEN 2 AND 104 ORDER BY id DESC;
SELECT id FROM items ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED;
ALTER TABLE items ADD COLUMN note text DEFAULT repeat('x', 9000), ALTER id TYPE bigint;
ALTER TABLE items RENAME TO scratch;
REINDEX TABLE scratch;
CREATE INDEX CONCURRENTLY ON scratch (lower(name));
SELECT id, length(note) FROM scratch WHERE lower(name) = 'b';
EXECUTE list_items;
SELECT setval('items_id_seq', 200), nextval('items_id_seq');
ALTER SEQUENCE items_id_seq INCREMENT 5;
SELECT nextval('items_id_seq');

-- errors
INSERT INTO scratch (name) VALUES ('a');
INSERT INTO scratch (name) VALUES ('z'), ('');
CREATE TEMP TABLE scratch ();
CREATE TEMP TABLE public.other ();
CREATE TABLE other () ON COMMIT DROP;
CREATE TABLE other (id bigint REFERENCES scratch);
CREATE TEMP TABLE other (id int REFERENCES items);
CREATE VIEW public.other AS TABLE scratch;
CREATE PUBLICATION other FOR TABLE scratch;
SELECT setval('items_id_seq', 0);

BEGIN;
DELETE FROM scratch WHERE id = 1;
SAVEPOINT first;
UPDATE scratch SET name = name || '!';
CREATE TEMP TABLE undone AS TABLE scratch;
TRUNCATE scratch RESTART IDENTITY;
INSERT INTO scratch (name) VALUES ('restarted') RETURNING id;
LOCK scratch;
ROLLBACK TO first;
SELECT id, name, to_regclass('undone') FROM scratch;
DECLARE names CURSOR FOR SELECT name, random() < 2 FROM scratch ORDER BY id;
FETCH 1 FROM names;
DELETE FROM scratch;
FETCH ALL FROM names;
CLOSE names;
DROP TABLE scratch;
ROLLBACK;
INSERT INTO scratch (name) VALUES ('next');
SELECT id, name FROM scratch;

CREATE TEMP TABLE batch (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
INSERT INTO batch VALUES (1);
TABLE batch;
BEGIN;
INSERT INTO batch VALUES (1), (2);
CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT id + 1 AS id FROM batch;
CREATE VIEW staged_ids AS TABLE staged;
CREATE TABLE kept AS TABLE staged_ids;
DECLARE held CURSOR WITH HOLD FOR TABLE staged;
COMMIT;
FETCH ALL FROM held;
SELECT *, to_regclass('staged'), to_regclass('staged_ids'), (SELECT count(*) FROM batch) FROM kept;
SELECT id INTO TEMP selected FROM kept WHERE id > 2;
SELECT id INTO copied FROM selected;
TABLE copied;

-- errors
CREATE TEMP TABLE other (id int REFERENCES batch);

CREATE TEMP TABLE parents (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
CREATE TEMP TABLE children (LIKE items, parent int REFERENCES parents ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION pg_temp.copy_child() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO items VALUES (NEW.id, NEW.name); RETURN NULL; END $$;
CREATE TRIGGER copy_child AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION pg_temp.copy_child();
BEGIN;
INSERT INTO children VALUES (7, 'child', 1);
INSERT INTO parents DEFAULT VALUES;
COMMIT;
DELETE FROM parents;
SELECT *, (SELECT count(*) FROM children) FROM items;
CREATE OR REPLACE FUNCTION pg_temp.find_or_create(OUT response items, OUT problem text) LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO items VALUES (8, 'created') RETURNING * INTO response; --
  EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS problem = PG_EXCEPTION_DETAIL; END $$;
SELECT (call.response).id, problem FROM pg_temp.find_or_create() call;
SELECT (call.response).id, problem FROM pg_temp.find_or_create() call;

-- errors
INSERT INTO children VALUES (9, 'orphan', 5);
SELECT find_or_create();

-- unsupported
CREATE TRIGGER other AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION pg_temp.copy_child();
ALTER TABLE items ALTER id SET DEFAULT nextval('items_id_seq');
CREATE TYPE pg_temp.other AS ENUM ('a');
CREATE TYPE pg_temp.other AS (a int);
CREATE TEMP TABLE other (id int) PARTITION BY LIST (id);
GRANT SELECT ON scratch TO PUBLIC;

DROP FUNCTION IF EXISTS pg_temp.find_or_create();
BEGIN;
DISCARD TEMP;
SELECT to_regclass('scratch');
ROLLBACK;
SELECT count(*) FROM scratch;
DISCARD TEMP;
SELECT to_regclass('scratch'), to_regclass('items_id_seq');
CREATE FUNCTION sum_squares(n int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
  CREATE TEMP TABLE IF NOT EXISTS squares (id serial, square int) ON COMMIT DROP; --
  BEGIN INSERT INTO squares (square) VALUES (1000); RAISE 'undone'; EXCEPTION WHEN raise_exception THEN NULL; END; --
  INSERT INTO squares (square) SELECT i * i FROM generate_series(1, n) i; --
  SELECT sum(square) + max(id) INTO total FROM squares; RETURN total; END $$;
SELECT sum_squares(3);
SELECT id, sum_squares(id) FROM items WHERE id < 8 ORDER BY id;
SET search_path = pg_temp, public;
CREATE TABLE items (id serial);
SELECT relpersistence FROM pg_class WHERE oid = 'items'::regclass;
SET search_path = public, pg_temp;
SELECT count(*) FROM items;
DISCARD ALL;
SELECT to_regclass('pg_temp.items'), count(*) FROM items;
CREATE TEMP SEQUENCE numbers;

-- errors
SELECT currval('numbers');
