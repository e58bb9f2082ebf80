-- A later version binds the queries of these views to other columns than version 0.1.0 does.
-- 0.1.0/views_cluster.tar.xz has a local cluster of that version, stopped after this script.
CREATE TABLE parcels (id integer PRIMARY KEY, delivered_on date, rolconfig text);
INSERT INTO parcels VALUES (1, '2024-02-29', 'own');
CREATE VIEW parcel_columns AS SELECT * FROM information_schema.columns WHERE table_name = 'parcels';
CREATE VIEW parcel_roles AS SELECT rolname, rolconfig FROM pg_roles, parcels WHERE rolcanlogin;
CREATE VIEW deliveries AS SELECT id, NULLIF(delivered_on, timestamp 'epoch') AS day FROM parcels;
