-- Publications that release 0.4.0 renamed while a slot lagged. Each row has its own id.
-- ac15da91/renamed_publications_cluster.tar.xz has a local cluster, stopped after this script.
CREATE TABLE charges (id int PRIMARY KEY);
CREATE TABLE refunds (id int PRIMARY KEY);
CREATE TABLE drafts (id int PRIMARY KEY);
CREATE TABLE parcels (id int PRIMARY KEY);
CREATE TABLE hubs (id int PRIMARY KEY);
CREATE TABLE salaries (id int PRIMARY KEY);
CREATE TABLE teams (id int PRIMARY KEY);
CREATE TABLE offices (id int PRIMARY KEY);
CREATE PUBLICATION billing FOR TABLE charges, refunds, drafts;
CREATE PUBLICATION shipping FOR TABLE hubs;
CREATE PUBLICATION shipping_v2 FOR TABLE parcels WHERE (id < 20), hubs;
CREATE PUBLICATION staff FOR TABLE salaries, teams;
CREATE PUBLICATION directory FOR TABLE offices;
SELECT pg_create_logical_replication_slot('lagging', 'pgoutput');

-- Two renamings, after a table has gained a column and another one has been dropped.
INSERT INTO charges VALUES (1);
INSERT INTO refunds VALUES (2);
INSERT INTO drafts VALUES (3);
ALTER TABLE charges ADD note text;
DROP TABLE drafts;
INSERT INTO charges VALUES (4);
ALTER PUBLICATION billing RENAME TO billing_v2;
INSERT INTO charges VALUES (5);
ALTER PUBLICATION billing_v2 RENAME TO billing_v3;
INSERT INTO refunds VALUES (6);

-- A publication with a filter takes the name of a dropped one.
INSERT INTO parcels VALUES (11), (21);
DROP PUBLICATION shipping;
ALTER PUBLICATION shipping_v2 RENAME TO shipping;
INSERT INTO parcels VALUES (12);

-- No renamings: a table moves to an existing publication, and one to a new publication.
INSERT INTO salaries VALUES (31);
INSERT INTO teams VALUES (32);
DROP PUBLICATION staff;
ALTER PUBLICATION directory ADD TABLE teams;
CREATE PUBLICATION payroll FOR TABLE salaries;
INSERT INTO salaries VALUES (33);
INSERT INTO teams VALUES (34);
