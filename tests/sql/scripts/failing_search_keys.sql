-- The choice of an index and partition pruning evaluate search keys before any row needs them.
CREATE TABLE customer (id int PRIMARY KEY, email text UNIQUE, credit int CHECK (credit >= 0), name text);
INSERT INTO customer VALUES (1, 'a', 10, 'Acme'), (2, 'b', 10, 'Acme');
CREATE TABLE purchase (id int PRIMARY KEY, customer_id int, status text);
CREATE INDEX ON purchase (customer_id);
CREATE INDEX ON purchase (status);
INSERT INTO purchase VALUES (10, 1, 'open'), (20, 2, 'open');
CREATE TABLE shipment (id int, customer_id int) PARTITION BY RANGE (customer_id);
CREATE TABLE shipment_low PARTITION OF shipment FOR VALUES FROM (0) TO (2);
CREATE TABLE shipment_high PARTITION OF shipment FOR VALUES FROM (2) TO (100);
INSERT INTO shipment VALUES (10, 1), (20, 2);
CREATE FUNCTION transfer_credit() RETURNS int LANGUAGE sql AS 'UPDATE customer SET credit = 110 WHERE id = 2; UPDATE customer SET credit = -90 WHERE id = 1; SELECT 2';

-- errors
DELETE FROM purchase WHERE customer_id = (SELECT id FROM customer WHERE name = 'Acme') AND status = 'open';
DELETE FROM purchase WHERE customer_id > 0 + (SELECT id FROM customer) AND status = 'open';
DELETE FROM purchase WHERE customer_id IN (7, (SELECT id FROM customer)) AND status = 'open';
DELETE FROM shipment WHERE customer_id = (SELECT id FROM customer);
DELETE FROM shipment WHERE customer_id <= (SELECT id FROM customer);
SELECT id FROM purchase WHERE customer_id = (SELECT transfer_credit()) AND status = 'open';
SELECT id FROM shipment WHERE customer_id = (SELECT transfer_credit());
WITH created AS (INSERT INTO customer VALUES (3, 'a', 0) RETURNING id) SELECT id FROM purchase WHERE customer_id = (SELECT id FROM created) AND status = 'open';
WITH renamed AS (UPDATE customer SET email = 'a' WHERE id = 2 RETURNING id) SELECT id FROM shipment WHERE customer_id = (SELECT id FROM renamed);
WITH quotient AS MATERIALIZED (SELECT 1 / (id - 1) AS value FROM customer) SELECT id FROM shipment WHERE customer_id = (SELECT max(value) FROM quotient);
SELECT id FROM purchase WHERE customer_id = current_setting('search_path')::int AND status = 'open';
SELECT id FROM shipment WHERE customer_id = current_setting('search_path')::int;

TABLE customer;
TABLE purchase;
TABLE shipment;
SELECT id FROM shipment WHERE customer_id = (SELECT max(id) FROM customer);
