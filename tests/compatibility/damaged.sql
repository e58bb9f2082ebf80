-- Version 0.1.0 damages each of these tables. 0.1.0/damaged_cluster.tar.xz has the cluster file and
-- the storage directories of a local cluster of that version, stopped after this script.
CREATE TABLE meter (id int PRIMARY KEY, reading int);
CREATE INDEX ON meter (reading);
INSERT INTO meter VALUES (1, 0);
WITH changed AS (UPDATE meter SET reading = 1 RETURNING reading)
UPDATE meter SET reading = 100 * (TABLE changed);

CREATE TABLE document (id int PRIMARY KEY, code int UNIQUE, revision int, body text);
INSERT INTO document VALUES (1, 7, 0, repeat('x', 9000));
WITH removed AS (DELETE FROM document RETURNING id) UPDATE document SET revision = (TABLE removed);
INSERT INTO document VALUES (2, 7);

CREATE TABLE draft (id int PRIMARY KEY, body text);
INSERT INTO draft VALUES (1, '');
WITH changed AS (UPDATE draft SET body = repeat('a', 9000) RETURNING id)
UPDATE draft SET body = repeat('b', 9000 * (TABLE changed));
WITH moved AS (UPDATE draft SET id = 2 RETURNING id) UPDATE draft SET id = 1 + (TABLE moved);
