CREATE TABLE depot (id int PRIMARY KEY);
CREATE TABLE truck (id int PRIMARY KEY, depot_id int REFERENCES depot DEFERRABLE INITIALLY DEFERRED NOT NULL, spare_id int);
ALTER TABLE truck ADD CONSTRAINT spare FOREIGN KEY (spare_id) REFERENCES truck ON DELETE RESTRICT DEFERRABLE;
SELECT pg_get_constraintdef(oid), condeferrable, condeferred FROM pg_constraint WHERE conrelid = 'truck'::regclass;

-- The parent may come later, or be replaced.
BEGIN;
INSERT INTO truck VALUES (1, 1);
INSERT INTO depot VALUES (1);
COMMIT;
DELETE FROM depot; INSERT INTO depot VALUES (1);
BEGIN; SET CONSTRAINTS spare DEFERRED; INSERT INTO truck VALUES (2, 1, 3); INSERT INTO truck VALUES (3, 1); COMMIT;

BEGIN;
INSERT INTO truck VALUES (4, 9);

-- errors
COMMIT;
INSERT INTO truck VALUES (4, 9);
DELETE FROM depot;
INSERT INTO truck VALUES (4, 1, 5); INSERT INTO truck VALUES (5, 1);
SET CONSTRAINTS ALL DEFERRED; DELETE FROM truck WHERE id = 3; INSERT INTO truck VALUES (3, 1);
SET CONSTRAINTS missing IMMEDIATE;
SET CONSTRAINTS truck_pkey DEFERRED;
INSERT INTO truck VALUES (4, 9); ALTER TABLE truck ALTER depot_id TYPE bigint;
CREATE TABLE bad (a int NOT NULL DEFERRABLE);

-- A savepoint restores the modes and the pending checks.
BEGIN;
INSERT INTO truck VALUES (4, 9);
SAVEPOINT before_parent;
INSERT INTO depot VALUES (9);
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO before_parent;
INSERT INTO truck VALUES (5, 8);
DELETE FROM truck WHERE id = 5;

-- errors
SET CONSTRAINTS truck_depot_id_fkey IMMEDIATE;

ROLLBACK TO before_parent;

-- errors
COMMIT;

TABLE truck;
TABLE depot;

-- A pending violation prevents the removal of its constraint or of its table's rows.

-- errors
INSERT INTO truck VALUES (4, 9); ALTER TABLE truck DROP CONSTRAINT truck_depot_id_fkey, ADD FOREIGN KEY (depot_id) REFERENCES depot NOT VALID;
DELETE FROM depot; ALTER TABLE truck DROP CONSTRAINT truck_depot_id_fkey;
INSERT INTO truck VALUES (4, 9); TRUNCATE truck;
DELETE FROM depot; TRUNCATE depot CASCADE;
INSERT INTO truck VALUES (4, 9); ALTER TABLE truck DROP COLUMN depot_id;
INSERT INTO truck VALUES (4, 9); DROP TABLE truck;
DELETE FROM depot; DROP TABLE depot CASCADE;

BEGIN;
CREATE SCHEMA spare;
CREATE TABLE spare.truck (id int);
INSERT INTO truck VALUES (4, 9);
TRUNCATE spare.truck;
ALTER TABLE spare.truck ALTER id TYPE bigint;
INSERT INTO depot VALUES (9);
SET CONSTRAINTS truck_depot_id_fkey IMMEDIATE;
ALTER TABLE truck DROP CONSTRAINT truck_depot_id_fkey;
ROLLBACK;
DELETE FROM depot; TRUNCATE truck;

-- A check that SET CONSTRAINTS has run is pending again only after a rollback to a savepoint.
CREATE TABLE hub (id int PRIMARY KEY, note text);
CREATE TABLE parcel (hub_id int REFERENCES hub INITIALLY DEFERRED);
INSERT INTO hub VALUES (1);
BEGIN;
DELETE FROM hub;
SET CONSTRAINTS ALL IMMEDIATE;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO parcel VALUES (1);
SAVEPOINT before_drop;
DROP TABLE hub CASCADE;
ROLLBACK TO before_drop;
ALTER TABLE hub DROP COLUMN note;
INSERT INTO hub VALUES (1);
COMMIT;
DELETE FROM parcel;

-- errors
DELETE FROM hub; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; INSERT INTO parcel VALUES (1); DROP TABLE parcel;
DELETE FROM hub; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; INSERT INTO parcel VALUES (1);
BEGIN; DELETE FROM hub; SAVEPOINT unchecked; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO unchecked; INSERT INTO parcel VALUES (1); DROP TABLE hub CASCADE;

ROLLBACK;
