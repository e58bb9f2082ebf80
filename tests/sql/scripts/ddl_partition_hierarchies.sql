-- An index of a partitioned table can adopt a constraint, which its DROP must not remove silently.
CREATE TABLE parcels (id int NOT NULL) PARTITION BY RANGE (id);
CREATE UNIQUE INDEX parcels_id ON parcels (id);
CREATE TABLE old_parcels PARTITION OF parcels DEFAULT PARTITION BY RANGE (id);
CREATE TABLE oldest_parcels (id int PRIMARY KEY);
ALTER TABLE old_parcels ATTACH PARTITION oldest_parcels DEFAULT;
INSERT INTO parcels VALUES (1);

-- errors
DROP INDEX parcels_id;
INSERT INTO oldest_parcels VALUES (1);

DROP INDEX parcels_id CASCADE;
INSERT INTO oldest_parcels VALUES (1);

-- A statement on a partitioned table finds the deferred checks of its partitions.
CREATE TABLE depots (code varchar(10) PRIMARY KEY);
CREATE TABLE scans (day int, note text, depot varchar(10)) PARTITION BY LIST (day);
CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1) PARTITION BY LIST (day);
CREATE TABLE scans_1_all PARTITION OF scans_1 DEFAULT;
ALTER TABLE scans_1_all ADD CONSTRAINT own_key FOREIGN KEY (depot) REFERENCES depots DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE scans ADD CONSTRAINT depot_key FOREIGN KEY (depot) REFERENCES depots DEFERRABLE INITIALLY DEFERRED;
CREATE TABLE routes (region int, code varchar(10)) PARTITION BY LIST (region);
CREATE TABLE routes_1 PARTITION OF routes (PRIMARY KEY (code)) FOR VALUES IN (1);
CREATE TABLE stops (route varchar(10) REFERENCES routes_1 DEFERRABLE INITIALLY DEFERRED);
INSERT INTO routes VALUES (1, 'north');
INSERT INTO stops VALUES ('north');

-- errors
DO $$ BEGIN INSERT INTO scans VALUES (1, '', 'missing'); ALTER TABLE scans ALTER depot TYPE varchar(20); END $$;
DO $$ BEGIN INSERT INTO scans VALUES (1, '', 'missing'); ALTER TABLE scans DROP CONSTRAINT depot_key; END $$;
DO $$ BEGIN INSERT INTO scans VALUES (1, '', 'missing'); ALTER TABLE scans DROP note; END $$;
DO $$ BEGIN INSERT INTO scans VALUES (1, '', 'missing'); DROP TABLE scans_1; END $$;
DO $$ BEGIN INSERT INTO scans VALUES (1, '', 'missing'); TRUNCATE depots CASCADE; END $$;
DO $$ BEGIN DELETE FROM routes; ALTER TABLE routes ALTER code TYPE varchar(20); END $$;

-- The tableoid of an outer query is visible only if the subquery has no table.
SELECT (SELECT tableoid::regclass::text) FROM routes;
SELECT (SELECT routes.tableoid::regclass::text FROM stops) FROM routes;

-- unsupported
SELECT (SELECT tableoid FROM stops) FROM routes;
SELECT (SELECT tableoid FROM routes_1) FROM pg_class;

-- The partitions of a later table are targets of the same DROP.
DROP TABLE depots, scans;
