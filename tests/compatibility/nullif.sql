-- Only with the NULLIF of version 0.1.0 is this a difference of timestamps.
-- 0.1.0/nullif_cluster.tar.xz has a local cluster of that version, stopped after this script.
CREATE TABLE parcels (booked_on date, due_on date, delivered_at timestamp);
INSERT INTO parcels VALUES ('2020-01-01', '2020-01-03', '2020-01-02 10:00');
CREATE VIEW delays AS SELECT NULLIF((due_on), delivered_at) - booked_on AS delay FROM parcels;
