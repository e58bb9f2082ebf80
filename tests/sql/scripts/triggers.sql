CREATE TABLE log (position serial, entry text);
CREATE TABLE crate (id int PRIMARY KEY, label varchar(9) UNIQUE, weight numeric(5,1) CHECK (weight > 0), version int NOT NULL, doubled numeric GENERATED ALWAYS AS (weight * 2) STORED);
CREATE TABLE item (id int PRIMARY KEY, crate_id int REFERENCES crate ON DELETE CASCADE ON UPDATE SET NULL);
PREPARE drain AS WITH old AS (DELETE FROM log RETURNING *) SELECT string_agg(entry, E'\n' ORDER BY position) FROM old;
CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELID::regclass, TG_NARGS, TG_ARGV[0], TG_ARGV[1], OLD, to_jsonb(NEW), pg_trigger_depth())); --
  RETURN coalesce(NEW, OLD); --
END $$;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.label = 'skip' THEN RETURN NULL; ELSIF NEW.label = 'keep' THEN RETURN OLD; END IF; --
  NEW.version := coalesce(OLD.version, 0) + 1; --
  SELECT upper(NEW.label), NEW.weight - 0.96 INTO NEW.label, NEW.weight; --
  RETURN NEW; --
END $$;

-- Order, and changes to the row.
CREATE TRIGGER b_stamp BEFORE INSERT OR UPDATE ON crate FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TRIGGER c_before BEFORE INSERT OR UPDATE OR DELETE ON crate FOR EACH ROW EXECUTE PROCEDURE trace('x', 2);
CREATE TRIGGER a_after AFTER INSERT OR UPDATE OR DELETE ON crate FOR EACH ROW EXECUTE FUNCTION trace();
CREATE TRIGGER opening BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON crate EXECUTE FUNCTION trace();
CREATE TRIGGER closing AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON crate EXECUTE FUNCTION trace();
INSERT INTO crate VALUES (1, 'a', 9), (2, 'skip', 9), (3, 'c', 9) RETURNING *;
UPDATE crate SET id = id + 10 WHERE id = 3 RETURNING *;
UPDATE crate SET label = 'skip';
UPDATE crate SET label = 'keep' WHERE id = 1 RETURNING *;
DELETE FROM crate WHERE false;
EXECUTE drain;
-- errors
INSERT INTO crate VALUES (4, 'd', 0.5);
INSERT INTO crate VALUES (4, 'a', 5);

INSERT INTO crate VALUES (4, 'a', 5), (5, 'e', 5) ON CONFLICT (label) DO UPDATE SET weight = excluded.weight + 20 RETURNING *;
INSERT INTO crate VALUES (5, 'f', 5) ON CONFLICT DO NOTHING;
UPDATE crate SET weight = 30 FROM (VALUES (1), (1)) source (id) WHERE crate.id = source.id;
EXECUTE drain;
SELECT * FROM crate WHERE label = 'A';

-- Cascades and TRUNCATE.
ALTER TABLE crate DISABLE TRIGGER c_before, DISABLE TRIGGER b_stamp;
INSERT INTO item VALUES (1, 1), (2, 5), (3, 13);
CREATE TRIGGER item_before BEFORE UPDATE OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION trace();
CREATE TRIGGER item_after AFTER UPDATE OF crate_id OR DELETE ON item FOR EACH ROW EXECUTE FUNCTION trace();
CREATE TRIGGER item_opening BEFORE DELETE OR TRUNCATE ON item EXECUTE FUNCTION trace();
CREATE TRIGGER item_closing AFTER DELETE OR TRUNCATE ON item EXECUTE FUNCTION trace();
UPDATE crate SET id = 14 WHERE id = 13;
DELETE FROM crate WHERE id = 1;
EXECUTE drain;
TRUNCATE crate CASCADE;
EXECUTE drain;

-- WHEN and UPDATE OF.
ALTER TABLE crate DISABLE TRIGGER USER;
INSERT INTO crate VALUES (1, 'a', 1, 1), (2, 'b', 2, 1);
CREATE TRIGGER changed AFTER UPDATE ON crate FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION trace();
CREATE TRIGGER heavier BEFORE UPDATE OF version, weight ON crate FOR EACH ROW WHEN (NEW.weight > OLD.weight) EXECUTE FUNCTION trace();
UPDATE crate SET weight = 2;
ALTER TABLE crate RENAME weight TO mass;
UPDATE crate SET mass = 3 WHERE id = 1;
UPDATE crate SET label = 'z' WHERE id = 1;
EXECUTE drain;
-- errors
ALTER TABLE crate ALTER version TYPE bigint;
ALTER TABLE crate DROP version;

COMMENT ON TRIGGER heavier ON crate IS 'Traces';
ALTER TRIGGER opening ON crate RENAME TO starting;
SELECT tgname, tgtype, tgenabled, tgnargs, tgattr, tgfoid::regproc, obj_description(oid, 'pg_trigger'), pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1;
SELECT DISTINCT proname, prorettype::regtype FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE NOT tgisinternal;
SELECT trigger_name, event_manipulation, action_timing, action_orientation FROM information_schema.triggers WHERE event_object_table = 'item' ORDER BY 1, 2;
ALTER TABLE crate DROP version CASCADE;
-- errors
DROP TRIGGER heavier ON crate;

DROP TRIGGER IF EXISTS heavier ON crate;
-- errors
CREATE TRIGGER changed AFTER INSERT ON crate EXECUTE FUNCTION trace();

CREATE OR REPLACE TRIGGER changed AFTER INSERT ON crate EXECUTE FUNCTION trace();
-- errors
CREATE TRIGGER invalid AFTER INSERT ON crate FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION trace();
CREATE TRIGGER invalid AFTER UPDATE ON crate WHEN (NEW.id > 0) EXECUTE FUNCTION trace();
CREATE TRIGGER invalid AFTER UPDATE OF missing ON crate EXECUTE FUNCTION trace();
CREATE TRIGGER invalid AFTER TRUNCATE ON crate FOR EACH ROW EXECUTE FUNCTION trace();
CREATE TRIGGER invalid AFTER INSERT ON crate EXECUTE FUNCTION missing();
SELECT trace();
DROP FUNCTION stamp;

DROP FUNCTION stamp CASCADE;

-- Constraint triggers.
CREATE TABLE posting (amount int);
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF sum(amount) <> 0 FROM posting THEN RAISE check_violation; END IF; RETURN NULL; --
END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON posting INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
CREATE CONSTRAINT TRIGGER traced AFTER INSERT ON posting DEFERRABLE FOR EACH ROW EXECUTE FUNCTION trace();
-- errors
INSERT INTO posting VALUES (1);

BEGIN;
SET CONSTRAINTS traced DEFERRED;
INSERT INTO posting VALUES (1);
SAVEPOINT first;
INSERT INTO posting VALUES (2);
SET CONSTRAINTS traced IMMEDIATE;
EXECUTE drain;
-- errors
SET CONSTRAINTS ALL IMMEDIATE;

ROLLBACK TO first;
-- errors
ALTER TABLE posting ADD note text;

ROLLBACK TO first;
INSERT INTO posting VALUES (-1);
EXECUTE drain;
COMMIT;
EXECUTE drain;

-- Triggers that change their own table.
CREATE TABLE node (id int PRIMARY KEY, size int, payload text);
CREATE TABLE history (LIKE node);
CREATE FUNCTION grow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  NEW.size := count(*) FROM node; --
  IF TG_OP = 'UPDATE' THEN NEW.id := NEW.id + 100; INSERT INTO history SELECT OLD.*; --
  ELSIF NEW.id % 10 < 2 THEN INSERT INTO node VALUES (NEW.id + 1, 0, NEW.payload); INSERT INTO history VALUES (NEW.*); END IF; --
  RETURN NEW; --
END $$;
CREATE TRIGGER grow BEFORE INSERT OR UPDATE ON node FOR EACH ROW EXECUTE FUNCTION grow();
INSERT INTO node VALUES (0, 0, repeat('x', 20000));
INSERT INTO node SELECT id * 10 + 11 FROM node ORDER BY id;
UPDATE node SET size = 0;
SELECT id, size, length(payload) FROM node ORDER BY id;
SELECT id, size, length(payload) FROM history ORDER BY id, size;
CREATE FUNCTION delete_others() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM node WHERE id <> OLD.id; RETURN OLD; END $$;
CREATE TRIGGER prune BEFORE DELETE ON node FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION delete_others();
-- errors
DELETE FROM node;

CREATE OR REPLACE TRIGGER prune BEFORE DELETE ON node FOR EACH ROW EXECUTE FUNCTION delete_others();
-- errors
DELETE FROM node WHERE id = 111;

CREATE OR REPLACE TRIGGER prune AFTER DELETE ON node FOR EACH ROW EXECUTE FUNCTION delete_others();
DELETE FROM node WHERE id = 111;
TABLE node;

-- A stable function of a trigger or its condition does not see the writes of its statement.
CREATE TABLE tally (id int PRIMARY KEY, total int);
CREATE FUNCTION count_tally() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM tally';
CREATE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.total := count_tally(); RETURN NEW; END';
CREATE TRIGGER set_total BEFORE INSERT ON tally FOR EACH ROW WHEN (count_tally() % 3 = 0) EXECUTE FUNCTION set_total();
INSERT INTO tally VALUES (1), (2), (3) RETURNING *;
CREATE OR REPLACE TRIGGER set_total BEFORE INSERT ON tally FOR EACH ROW EXECUTE FUNCTION set_total();
PREPARE add_tally (int) AS INSERT INTO tally VALUES ($1), ($1 + 1) RETURNING *;
EXECUTE add_tally(4);
CREATE OR REPLACE FUNCTION set_total() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN NEW.total := count_tally(); RETURN NEW; END';
EXECUTE add_tally(6);

-- Subqueries skip long runs of changed rows in both directions, but no unchanged row between them.
CREATE TABLE leg (id int PRIMARY KEY, route int, neighbors text);
CREATE INDEX ON leg (route);
CREATE FUNCTION keep_leg() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER keep_leg BEFORE INSERT OR UPDATE ON leg FOR EACH ROW EXECUTE FUNCTION keep_leg();
INSERT INTO leg VALUES (0, 2);
INSERT INTO leg SELECT n * 37 % 401, n % 5 FROM generate_series(1, 400) n WHERE NOT EXISTS (SELECT FROM leg WHERE route = n % 5 OFFSET 0);
UPDATE leg a SET route = (route + id) % 7, neighbors = concat_ws(' ',
  ARRAY(SELECT id FROM leg WHERE id BETWEEN a.id - 70 AND a.id - 20 ORDER BY id),
  ARRAY(SELECT id FROM leg WHERE id BETWEEN a.id - 90 AND a.id + 3 ORDER BY id DESC),
  ARRAY(SELECT route FROM leg WHERE route <= a.route ORDER BY route DESC LIMIT 90 + a.id),
  (SELECT sum(id + a.id) FROM leg WHERE route = a.route)) WHERE id % 53 > 0;
SELECT count(*), md5(string_agg(neighbors, ',' ORDER BY id)) FROM leg;
