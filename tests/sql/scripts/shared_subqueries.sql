-- Subqueries that the planner copies, or whose result several expressions read.
CREATE TABLE region (id int PRIMARY KEY, code int, country_id int);
CREATE INDEX ON region (country_id);
INSERT INTO region VALUES (1, 101, 2), (2, 102, 1);
CREATE TABLE account (id int PRIMARY KEY, region_code int);
INSERT INTO account VALUES (1, 101), (2, 102);
CREATE TABLE shipment (id int PRIMARY KEY, account_id int, depot_id int);
CREATE INDEX ON shipment (depot_id);
INSERT INTO shipment VALUES (11, 1, 7), (12, 2, 7);
CREATE TABLE archived (id int PRIMARY KEY, account_id int);
INSERT INTO archived VALUES (21, 1), (22, 2);
CREATE VIEW all_shipments AS SELECT id, account_id FROM shipment WHERE depot_id = 7
  UNION ALL SELECT id, account_id FROM archived;
CREATE TABLE label (id int PRIMARY KEY);
INSERT INTO label VALUES (11), (12), (21), (22);

-- A nested subquery in a condition on a UNION ALL.
SELECT id FROM all_shipments WHERE account_id IN (SELECT id FROM account
  WHERE region_code IN (SELECT code FROM region WHERE country_id = 1)) ORDER BY id;
SELECT id FROM all_shipments WHERE account_id IN (SELECT id FROM account
  WHERE EXISTS (SELECT FROM region WHERE country_id = 1 AND code = region_code)) ORDER BY id;
DELETE FROM label WHERE id IN (SELECT id FROM (SELECT id, account_id FROM shipment
  WHERE depot_id = 7 UNION ALL SELECT id, account_id FROM archived) AS s
  WHERE account_id IN (SELECT id FROM account
  WHERE region_code IN (SELECT code FROM region WHERE country_id = 1)));
SELECT id FROM label ORDER BY id;

-- One branch searches an index for the rows of a subquery, and the other filters by them.
CREATE SEQUENCE number;
CREATE INDEX ON archived (account_id);
SELECT id FROM (SELECT id, account_id FROM shipment UNION ALL SELECT * FROM archived) AS s
  WHERE account_id IN (SELECT nextval('number')) ORDER BY id;
SELECT id FROM (SELECT * FROM archived UNION ALL SELECT id, account_id FROM shipment) AS s
  WHERE account_id IN (SELECT nextval('number') UNION ALL SELECT NULL) ORDER BY id;
SELECT nextval('number');

-- All columns of a multiple-column assignment come from one run of its subquery.
CREATE TABLE pair (id int PRIMARY KEY, a bigint, b text, c int);
INSERT INTO pair VALUES (1), (2), (3);
UPDATE pair SET (b, a) = (SELECT 'n' || n, n FROM (SELECT nextval('number') + pair.id AS n) AS s);
SELECT * FROM pair ORDER BY id;
UPDATE pair SET (a, c) = (SELECT n, -n FROM nextval('number') AS n), b = a;
SELECT * FROM pair ORDER BY id;
UPDATE pair SET (c, b, a) = (SELECT code, 'x', country_id FROM region WHERE id = pair.id);
SELECT * FROM pair ORDER BY id;
INSERT INTO pair VALUES (2), (3) ON CONFLICT (id) DO UPDATE
  SET (c, a) = (SELECT id, region_code FROM account WHERE id = excluded.id - 1) RETURNING *;

-- errors
UPDATE pair SET (a, c) = (SELECT id, code FROM region);
UPDATE pair SET (a, a) = (SELECT 1, 2);

-- Different subqueries in the order of two aggregates.
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY (SELECT count(*) FROM unnest(first_list))),
  percentile_cont(0.5) WITHIN GROUP (ORDER BY (SELECT count(*) FROM unnest(second_list))),
  percentile_cont(0.5) WITHIN GROUP (ORDER BY (SELECT count(*) FROM unnest(third_list)))
  FROM (VALUES (ARRAY[1], ARRAY[1, 2], ARRAY[1, 2, 3])) AS t (first_list, second_list, third_list);
