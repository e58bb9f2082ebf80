-- Histories of release 0.4.0 in which a table's stored versions differ only in one publication's name.
-- ac15da91/moved_publication_tables_cluster.tar.xz has a local cluster, stopped after this script.
SELECT pg_create_logical_replication_slot('lagging', 'pgoutput');

CREATE SCHEMA partitioned;
SET search_path = partitioned;
CREATE TABLE offices (id int PRIMARY KEY) PARTITION BY LIST (id);
CREATE TABLE teams (id int PRIMARY KEY);
CREATE PUBLICATION partitioned FOR TABLE offices;
CREATE PUBLICATION private_partitioned FOR TABLE teams;
INSERT INTO teams VALUES (1);
DROP PUBLICATION private_partitioned;
ALTER PUBLICATION partitioned ADD TABLE teams;
INSERT INTO teams VALUES (2);

CREATE SCHEMA set_table;
SET search_path = set_table;
CREATE TABLE offices (id int PRIMARY KEY);
CREATE TABLE teams (id int PRIMARY KEY);
CREATE PUBLICATION set_table FOR TABLE offices;
CREATE PUBLICATION private_set_table FOR TABLE teams;
INSERT INTO teams VALUES (1);
DROP PUBLICATION private_set_table;
ALTER PUBLICATION set_table SET TABLE offices, teams;
INSERT INTO teams VALUES (2);

CREATE SCHEMA replaced_table;
SET search_path = replaced_table;
CREATE TABLE offices (id int PRIMARY KEY);
CREATE TABLE teams (id int PRIMARY KEY);
CREATE PUBLICATION replaced_table FOR TABLE offices;
CREATE PUBLICATION private_replaced_table FOR TABLE teams;
INSERT INTO teams VALUES (1);
DROP PUBLICATION private_replaced_table;
ALTER PUBLICATION replaced_table SET TABLE teams;
INSERT INTO teams VALUES (2);

CREATE SCHEMA dropped_table;
SET search_path = dropped_table;
CREATE TABLE offices (id int PRIMARY KEY);
CREATE TABLE teams (id int PRIMARY KEY);
CREATE PUBLICATION dropped_table FOR TABLE offices;
CREATE PUBLICATION private_dropped_table FOR TABLE teams;
INSERT INTO teams VALUES (1);
DROP PUBLICATION private_dropped_table;
ALTER PUBLICATION dropped_table ADD TABLE teams;
DROP TABLE offices;
INSERT INTO teams VALUES (2);

-- Renamings: an older publication takes the old name, SET TABLE precedes one, and one has no table.
RESET search_path;
CREATE TABLE charges (id int PRIMARY KEY);
CREATE TABLE refunds (id int PRIMARY KEY);
CREATE TABLE drafts (id int PRIMARY KEY);
CREATE PUBLICATION billing FOR TABLE charges;
CREATE PUBLICATION billing_next;
CREATE PUBLICATION refunding FOR TABLE refunds;
CREATE PUBLICATION drafting FOR TABLE drafts;
INSERT INTO charges VALUES (3);
INSERT INTO refunds VALUES (4);
INSERT INTO drafts VALUES (5);
ALTER PUBLICATION billing RENAME TO swapped;
ALTER PUBLICATION billing_next RENAME TO billing;
ALTER PUBLICATION refunding SET TABLE refunds;
ALTER PUBLICATION refunding RENAME TO unchanged_table;
ALTER PUBLICATION drafting DROP TABLE drafts;
ALTER PUBLICATION drafting RENAME TO emptied;
