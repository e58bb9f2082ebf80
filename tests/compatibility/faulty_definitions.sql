-- Definitions that version 0.1.0 stored wrongly. 0.1.0/faulty_definitions_cluster.tar.xz has a local
-- cluster of that version, stopped after this script.
CREATE TABLE labels (code int UNIQUE, CONSTRAINT unique_code UNIQUE (code));
CREATE TABLE scans (id int, scanned_at timestamp(0) DEFAULT '2024-01-01 10:00:00.25');
CREATE TABLE visits AS SELECT date '2024-01-01' AS day, timestamp '2024-01-02' AS planned_at;
CREATE VIEW changed_visits AS SELECT nullif(day, planned_at)::text FROM visits;
