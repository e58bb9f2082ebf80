-- The part of a fixture that is only in the WAL.
CREATE TABLE invoices (depot_id integer REFERENCES depots, number text, PRIMARY KEY (depot_id, number));
INSERT INTO invoices SELECT 1 + n % 2, lpad(n::text, 60, '0') FROM generate_series(1, 300) n;
INSERT INTO events VALUES ('logged');
UPDATE parcels SET price = price + 1000 WHERE id % 100 = 0;
DELETE FROM parcels WHERE id = 1;
