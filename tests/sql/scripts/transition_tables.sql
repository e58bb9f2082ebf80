CREATE TABLE depots (id int PRIMARY KEY);
CREATE TABLE parcels (id int PRIMARY KEY, depot int REFERENCES depots ON DELETE CASCADE, label varchar(9), doubled int GENERATED ALWAYS AS (id * 2) STORED);
CREATE TABLE entries (number serial, line text);
CREATE FUNCTION log_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO entries (line) SELECT concat_ws(' ', TG_OP, TG_TABLE_NAME, count(*), string_agg(to_jsonb(changed)::text, '' ORDER BY id)) FROM changed; --
  RETURN NULL; END $$;
CREATE FUNCTION log_pairs() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE pair record; total int; BEGIN
  FOR pair IN SELECT o.label AS old_label, n.* FROM before o JOIN "After" n USING (id) ORDER BY id LOOP
    INSERT INTO entries (line) VALUES (TG_LEVEL || pair::text); END LOOP; --
  EXECUTE 'SELECT sum((SELECT count(*) FROM before WHERE id <= a.id)) FROM "After" a' INTO total; --
  INSERT INTO entries (line) VALUES (total); --
  RETURN NULL; END $$;
CREATE TRIGGER inserted AFTER INSERT ON parcels REFERENCING NEW TABLE AS changed EXECUTE FUNCTION log_rows();
CREATE TRIGGER deleted AFTER DELETE ON parcels REFERENCING OLD TABLE AS changed EXECUTE FUNCTION log_rows();
CREATE TRIGGER inserted AFTER INSERT ON depots REFERENCING NEW TABLE changed FOR EACH ROW EXECUTE FUNCTION log_rows();
CREATE TRIGGER updated AFTER UPDATE ON parcels REFERENCING OLD TABLE before NEW TABLE "After" EXECUTE FUNCTION log_pairs();
SELECT pg_get_triggerdef(oid), tgoldtable, tgnewtable FROM pg_trigger WHERE NOT tgisinternal;
INSERT INTO depots VALUES (1), (2);
INSERT INTO parcels VALUES (1, 1, 'a'), (2, 1, NULL), (3, 2, 'c');
UPDATE parcels SET label = upper(label) WHERE id < 3;
UPDATE parcels SET label = '' WHERE false;
INSERT INTO parcels VALUES (3, 2, 'd'), (4, 2, 'e') ON CONFLICT (id) DO UPDATE SET label = excluded.label;
MERGE INTO parcels USING generate_series(4, 5) i ON id = i WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (i, 1);
ALTER TABLE parcels DROP doubled, ADD weight numeric DEFAULT 1.5;
WITH first AS (INSERT INTO parcels VALUES (6, 1)) INSERT INTO parcels VALUES (7, 2);
DELETE FROM depots;
SELECT line FROM entries;
CREATE OR REPLACE TRIGGER inserted AFTER INSERT ON depots REFERENCING NEW TABLE other FOR EACH ROW EXECUTE FUNCTION log_rows();
CREATE FUNCTION count_changed() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM changed); END $$;
CREATE FUNCTION call_other() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count_changed(); RETURN NULL; END $$;
CREATE TRIGGER deleted AFTER DELETE ON entries REFERENCING OLD TABLE changed EXECUTE FUNCTION call_other();

-- errors
INSERT INTO depots VALUES (3);
DELETE FROM entries;
CREATE TRIGGER other BEFORE INSERT ON depots REFERENCING NEW TABLE n EXECUTE FUNCTION log_rows();
CREATE TRIGGER other AFTER INSERT ON depots REFERENCING OLD TABLE n EXECUTE FUNCTION log_rows();
CREATE TRIGGER other AFTER DELETE ON depots REFERENCING NEW TABLE n EXECUTE FUNCTION log_rows();
CREATE TRIGGER other AFTER UPDATE ON depots REFERENCING NEW TABLE n OLD TABLE n EXECUTE FUNCTION log_rows();
CREATE TRIGGER other AFTER UPDATE ON depots REFERENCING NEW TABLE n NEW TABLE m EXECUTE FUNCTION log_rows();
CREATE TRIGGER other AFTER UPDATE OR INSERT ON depots REFERENCING NEW TABLE n EXECUTE FUNCTION log_rows();
CREATE TRIGGER other AFTER UPDATE OF id ON depots REFERENCING NEW TABLE n EXECUTE FUNCTION log_rows();

CREATE TABLE shelves (id int);
CREATE TABLE changed AS SELECT 7 AS id;
PREPARE copy_changed AS INSERT INTO entries (line) SELECT 'prepared ' || id FROM changed;
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE TG_ARGV[0]; RETURN NULL; END $$;
CREATE TRIGGER inserted AFTER INSERT ON shelves REFERENCING NEW TABLE changed EXECUTE FUNCTION run_argument('EXECUTE copy_changed');
CREATE TRIGGER deleted AFTER DELETE ON shelves REFERENCING OLD TABLE changed EXECUTE FUNCTION run_argument('DELETE FROM changed');
CREATE VIEW replan AS SELECT;
INSERT INTO shelves VALUES (1);
EXECUTE copy_changed;
SELECT line FROM entries WHERE line LIKE 'prepared%';

-- errors
DELETE FROM shelves;

CREATE TABLE scans (id int) PARTITION BY RANGE (id);
CREATE TABLE early_scans PARTITION OF scans FOR VALUES FROM (0) TO (10);
CREATE TRIGGER inserted AFTER INSERT ON early_scans REFERENCING NEW TABLE changed EXECUTE FUNCTION log_rows();
WITH routed AS (INSERT INTO scans VALUES (1)) INSERT INTO early_scans VALUES (2);
SELECT line FROM entries WHERE line LIKE '%early_scans%';
CREATE TABLE late_scans (id int);
CREATE TRIGGER inserted AFTER INSERT ON late_scans REFERENCING NEW TABLE changed FOR EACH ROW EXECUTE FUNCTION log_rows();

-- errors
ALTER TABLE scans ATTACH PARTITION late_scans FOR VALUES FROM (10) TO (20);
