CREATE TABLE events (id int PRIMARY KEY, body jsonb);
INSERT INTO events VALUES (1, '{"kind": "weighed", "value": 7}'),
  (2, '{"kind": "signed", "value": "Ann"}'), (3, '{"kind": "weighed", "value": 4}');
CREATE TABLE lines (id int PRIMARY KEY, code int, cost int, quantity int);
INSERT INTO lines VALUES (1, 1, 10, 2), (2, 2, 10, 0), (3, 3, NULL, 5);
CREATE TABLE codes (code int);
INSERT INTO codes VALUES (1), (3), (4);
CREATE VIEW typed AS
  SELECT id, body ->> 'kind' AS kind, (body ->> 'value')::int AS value FROM events WHERE id > 0;

-- A condition on one computed column guards another.
WITH e AS (SELECT body ->> 'kind' AS kind, (body ->> 'value')::int AS value FROM events)
  SELECT value FROM e WHERE kind = 'weighed';
SELECT value FROM typed WHERE kind = 'weighed' AND value > 5;
SELECT value FROM typed WHERE value > 1 AND kind = 'weighed' ORDER BY value;
SELECT value, sum(value) FROM typed WHERE kind = 'weighed' GROUP BY value;
SELECT value FROM (SELECT * FROM typed UNION ALL SELECT * FROM typed) AS t WHERE kind = 'weighed';
SELECT other FROM (SELECT id + 0 AS id, (SELECT code FROM codes WHERE code > l.id) AS other
  FROM lines AS l) AS s WHERE id = 3;

-- So do CASE, FILTER and a join.
CREATE VIEW prices AS SELECT *, cost / quantity AS price FROM lines;
SELECT CASE WHEN quantity > 0 THEN price END FROM prices ORDER BY code DESC;
SELECT sum(price) FILTER (WHERE quantity > 0) FROM prices;
SELECT code, price FROM prices JOIN codes USING (code);
SELECT code, price FROM codes LEFT JOIN prices USING (code);
UPDATE codes SET code = codes.code + price - 5 FROM prices
  WHERE prices.code = codes.code AND cost > 0 RETURNING codes.code, price;

-- An outer join makes a column NULL even if its expression cannot be.
CREATE VIEW totals AS SELECT code, coalesce(cost, 0) + 1 AS total, 1 / (code - 9) AS ratio FROM lines;
SELECT code, total, ratio FROM codes LEFT JOIN totals USING (code);
SELECT code, total, ratio FROM totals FULL JOIN codes USING (code);
SELECT c.code, doubled, mixed FROM codes AS c LEFT JOIN LATERAL
  (SELECT c.code * 2 AS doubled, cost + 1 / (c.code - 2) AS mixed FROM lines WHERE id = c.code) AS s
  ON true;

-- A volatile column has one value for all its references.
CREATE SEQUENCE numbers;
SELECT n, n FROM (SELECT id + 0 AS id, nextval('numbers') + 1 AS n FROM lines) AS s WHERE n > 2;

-- A guard can follow the condition that it guards.
SELECT id FROM lines WHERE cost / quantity > 1 AND quantity <> 0;
SELECT id FROM events WHERE (body ->> 'value')::int > 5 AND body ->> 'value' ~ '^[0-9]+$';

-- A condition on the outer row guards the key of a hashed EXISTS.
CREATE TABLE invoices (id int PRIMARY KEY, number int);
CREATE TABLE remarks (id int PRIMARY KEY, kind text, target text);
INSERT INTO invoices VALUES (1, 7);
INSERT INTO remarks VALUES (1, 'invoice', '7'), (2, 'depot', 'north'), (3, 'invoice', '8'), (4, NULL, '7');
SELECT id FROM remarks r WHERE EXISTS (
  SELECT FROM invoices WHERE r.kind = 'invoice' AND number = r.target::int LIMIT 1) ORDER BY id;
SELECT id FROM remarks r WHERE EXISTS (
  SELECT FROM invoices WHERE number = r.target::int AND r.kind = 'invoice') ORDER BY id;
SELECT id FROM remarks r WHERE EXISTS (
  SELECT FROM invoices WHERE r.target ~ '^[0-9]+$' AND number = r.target::int) ORDER BY id;
INSERT INTO remarks VALUES (5, NULL, 'south');
SELECT id FROM remarks r WHERE EXISTS (
  SELECT FROM invoices WHERE r.kind = 'invoice' AND r.target::int > 0 AND number = r.id + 6) ORDER BY id;
SELECT id FROM remarks r WHERE NOT EXISTS (
  SELECT FROM invoices WHERE r.target::int > 0 AND number = r.id + 6) ORDER BY id;
