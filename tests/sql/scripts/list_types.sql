CREATE TABLE rates (id int PRIMARY KEY, ratio real, amount numeric, day date, moment timestamp);
INSERT INTO rates VALUES (1, 0.1, 2.5, '2026-01-01', '2026-02-01');

-- The columns of an enclosing query take part in choosing the type of an IN list.
SELECT (SELECT day IN (o.moment, '2026-01-01 12:00') FROM rates) FROM rates o;
SELECT (SELECT ratio IN (o.amount, 0.1) FROM rates) FROM rates o;
SELECT (SELECT id IN (o.amount, '1.0', '3') FROM rates) FROM rates o;
SELECT l.* FROM rates o, LATERAL (SELECT ratio IN (o.amount, 0.1) FROM rates) l;
SELECT l.* FROM rates o, LATERAL (VALUES (0.1::real IN (o.amount, 0.1))) l;
SELECT (SELECT 0.1::real IN (max(o.amount), 0.1)) FROM rates o;
SELECT (VALUES (0.1::real IN (max(o.amount), 0.1))), (VALUES (sum(o.id))) FROM rates o;

-- Those of the same query do not.
SELECT day IN (moment, '2026-01-01 12:00'), ratio IN (amount, 0.1) FROM rates;
SELECT count(*) FROM rates a JOIN rates b ON b.ratio IN (a.amount, 0.1);
SELECT max(ratio) IN (max(amount), 0.1) FROM rates;

-- A call of the same query takes part unless its arguments read a column.
SELECT 0.1::real IN (count(*) / 10.0, 7), 0.1::real IN (sum(0.1), 7) FROM rates;
SELECT 0.1::real IN (count(id) / 10.0, 7), 0.1::real IN (sum(0.1) FILTER (WHERE id = 1), 7) FROM rates;
SELECT 0.1::real IN (sum(0.1 ORDER BY id), 7), 0.1::real NOT IN (sum(0.1), sum(0.2)) FROM rates;
SELECT 0.1::real IN (rank() OVER (ORDER BY id) / 10.0, 7), 0.1::real IN (sum(id) OVER () / 10.0, 7) FROM rates;
SELECT 0.1::real IN (sum(count(*)) OVER () / 10.0, 7), 0.1::real IN (sum(count(id)) OVER () / 10.0, 7) FROM rates;
SELECT 0.1::real IN (generate_series(1, 2) / 10.0, 7) FROM rates;
SELECT id FROM rates GROUP BY id HAVING 0.1::real IN (count(*) / 10.0, 7) AND id IN (count(*), '5');

-- The arguments of a function in FROM belong to the query that has the FROM clause.
SELECT (SELECT x FROM unnest(ARRAY[day IN (moment, '2026-01-01 12:00')]) x) FROM rates;
SELECT (SELECT x FROM unnest(ARRAY[0.1::real IN (amount, 0.1)]) x) FROM rates;
SELECT (SELECT x FROM unnest(ARRAY[0.1::real IN (max(amount), 0.1)]) x) FROM rates;
SELECT (SELECT x FROM coalesce(0.1::real IN (max(amount), 0.1)) x), (SELECT x FROM abs(sum(id)) x) FROM rates;
SELECT (SELECT sum(x) FROM unnest(array_agg(id)) x) FROM rates;
SELECT (SELECT sum(x) FROM unnest(array_agg(id) FILTER (WHERE id IN (SELECT id FROM rates))) x) FROM rates;
SELECT x FROM rates, unnest(ARRAY[0.1::real IN (amount, 0.1)]) x;
SELECT x FROM rates, (SELECT 1) a CROSS JOIN unnest(ARRAY[0.1::real IN (amount, 0.1)]) x;
SELECT x FROM rates, LATERAL (SELECT * FROM unnest(ARRAY[0.1::real IN (amount, 0.1)]) x) l;

-- errors
SELECT (SELECT x FROM abs(count(*)) x) FROM rates;
