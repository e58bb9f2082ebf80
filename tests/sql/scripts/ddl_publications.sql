SET client_min_messages = error;
CREATE SCHEMA archive;
CREATE TABLE parcels (id int PRIMARY KEY, code text NOT NULL, label text);
CREATE TABLE archive.scans (parcel int, twice int);
CREATE VIEW labels AS SELECT label FROM parcels;
INSERT INTO archive.scans VALUES (1, 2);

CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert');
CREATE PUBLICATION part FOR TABLE parcels, parcels WITH (publish = 'Update , delete');
CREATE PUBLICATION nothing;
ALTER PUBLICATION nothing RENAME TO schemas;
ALTER PUBLICATION schemas ADD TABLES IN SCHEMA archive;
COMMENT ON PUBLICATION part IS 'for billing';
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot,
       obj_description(oid, 'pg_publication')
FROM pg_publication ORDER BY 1;
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3;
SELECT prrelid::regclass, prqual IS NULL, prattrs IS NULL FROM pg_publication_rel;
SELECT pnnspid::regnamespace FROM pg_publication_namespace;
SELECT relid::regclass, attrs FROM pg_get_publication_tables('part');
SELECT pg_relation_is_publishable('parcels'), pg_relation_is_publishable('labels');

-- errors
CREATE PUBLICATION part;
CREATE PUBLICATION other FOR TABLE missing;
CREATE PUBLICATION other FOR TABLES IN SCHEMA missing;
CREATE PUBLICATION other WITH (publish = 'merge');
CREATE PUBLICATION other WITH (unknown = 1);
ALTER PUBLICATION missing ADD TABLE parcels;
ALTER PUBLICATION part ADD TABLE parcels;
ALTER PUBLICATION part DROP TABLE archive.scans;
ALTER PUBLICATION part RENAME TO schemas;
ALTER PUBLICATION everything ADD TABLE parcels;
DROP PUBLICATION missing;
UPDATE archive.scans SET twice = 3;
DELETE FROM archive.scans;

-- Replica identities.
ALTER TABLE archive.scans REPLICA IDENTITY FULL;
UPDATE archive.scans SET twice = 3;
CREATE UNIQUE INDEX by_code ON parcels (code);
CREATE UNIQUE INDEX by_label ON parcels (label);
CREATE INDEX by_both ON parcels (id, code);
SELECT pg_get_replica_identity_index('parcels');
ALTER TABLE parcels REPLICA IDENTITY USING INDEX by_code;
SELECT relname, relreplident, relnatts FROM pg_class
WHERE relname IN ('parcels', 'scans', 'labels', 'by_both') ORDER BY 1;
SELECT indexrelid::regclass FROM pg_index WHERE indisreplident;
SELECT pg_get_replica_identity_index('parcels'), pg_get_replica_identity_index('archive.scans');
INSERT INTO parcels VALUES (1, 'a');

-- errors
ALTER TABLE parcels REPLICA IDENTITY USING INDEX by_label;
ALTER TABLE parcels REPLICA IDENTITY USING INDEX by_both;
ALTER TABLE parcels REPLICA IDENTITY USING INDEX missing;

DROP INDEX by_code;
-- errors
DELETE FROM parcels;

ALTER PUBLICATION part SET TABLE archive.scans;
DELETE FROM parcels;
DROP SCHEMA archive CASCADE;
SELECT * FROM pg_publication_tables;
SELECT count(*) FROM pg_publication_rel;
SELECT count(*) FROM pg_publication_namespace;
DROP PUBLICATION IF EXISTS everything, missing, part, schemas;

-- Row filters and column lists.
CREATE TYPE mood AS ENUM ('calm');
CREATE TABLE orders (id int PRIMARY KEY, region int, note text, feeling mood);
INSERT INTO orders VALUES (1, 1);
CREATE PUBLICATION narrow FOR TABLE orders (region, id) WHERE (id > 5);
ALTER TABLE orders RENAME id TO number;
SELECT attnames, rowfilter LIKE '%number%' FROM pg_publication_tables;
SELECT unnest(prattrs) FROM pg_publication_rel;
SELECT attrs FROM pg_get_publication_tables('narrow');
UPDATE orders SET region = 2;
ALTER PUBLICATION narrow SET TABLE orders WHERE (region = 1);

-- errors
UPDATE orders SET region = 3;
ALTER TABLE orders DROP region;
ALTER PUBLICATION narrow DROP TABLE orders WHERE (true);
CREATE PUBLICATION other FOR TABLE orders (missing);
CREATE PUBLICATION other FOR TABLE orders (note, note);
CREATE PUBLICATION other FOR TABLE orders (note), orders;
CREATE PUBLICATION other FOR TABLE orders (note), TABLES IN SCHEMA public;
CREATE PUBLICATION other FOR TABLE orders WHERE (random() > 0.5);
CREATE PUBLICATION other FOR TABLE orders WHERE (feeling IS NULL);
CREATE PUBLICATION other FOR TABLE orders WHERE (missing);
CREATE PUBLICATION other FOR TABLE orders WHERE (region);

ALTER PUBLICATION narrow SET TABLE orders (note);
-- errors
DELETE FROM orders;
ALTER TABLE orders DROP note;

DROP PUBLICATION narrow;

-- Partitioned tables.
CREATE TABLE trips (id int PRIMARY KEY, note text, miles int) PARTITION BY RANGE (id);
CREATE TABLE old_trips PARTITION OF trips FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id);
CREATE TABLE oldest_trips PARTITION OF old_trips DEFAULT;
CREATE PUBLICATION leaves FOR TABLE trips;
CREATE PUBLICATION middle FOR TABLE old_trips, oldest_trips WITH (publish_via_partition_root);
CREATE PUBLICATION root FOR TABLE trips (id, miles) WHERE (id > 0), old_trips WITH (publish_via_partition_root);
CREATE TABLE new_trips PARTITION OF trips DEFAULT;
ALTER TABLE trips RENAME id TO number;
ALTER TABLE trips DROP note;
INSERT INTO trips VALUES (1, 1), (11, 1);
UPDATE trips SET miles = 2;
SELECT pubname, tablename FROM pg_publication_tables
WHERE pubname IN ('leaves', 'middle', 'root') ORDER BY 1, 2;
ALTER PUBLICATION root SET TABLE trips WHERE (miles > 0);

-- errors
DELETE FROM new_trips;
ALTER PUBLICATION root SET (publish_via_partition_root = false);
ALTER PUBLICATION leaves SET TABLE trips (number);

ALTER TABLE trips DETACH PARTITION old_trips;
DELETE FROM oldest_trips RETURNING *;
DROP TABLE trips, old_trips;
DROP PUBLICATION leaves, middle, root;

-- pg_lsn.
SELECT pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn();
CREATE TABLE positions (lsn pg_lsn PRIMARY KEY, others pg_lsn[]);
INSERT INTO positions VALUES ('0/0', '{1/a}'), ('FFFFFFFF/FFFFFFFF', NULL), ('80000000/0', NULL),
                             ('16/b374D848', '{}');
SELECT *, lsn - '1/0', pg_wal_lsn_diff('0/1', lsn), lsn::text AS label FROM positions ORDER BY lsn DESC;
SELECT min(lsn), max(lsn) FROM positions WHERE lsn > '0/0';
SELECT '1/0'::pg_lsn + 16, 1.5 + '0/FFFFFFFF'::pg_lsn, 'FFFFFFFF/0'::pg_lsn - 1;

-- errors
SELECT '1'::pg_lsn;
SELECT '123456789/0'::pg_lsn;
SELECT ' 1/0'::pg_lsn;
SELECT '0/0'::pg_lsn - 1;
SELECT 'FFFFFFFF/FFFFFFFF'::pg_lsn + 1;
SELECT '0/0'::pg_lsn + 'NaN'::numeric;
