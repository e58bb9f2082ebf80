CREATE TABLE depot (id integer PRIMARY KEY, region smallint, name text);
CREATE TABLE parcel (id bigint PRIMARY KEY, depot_id integer, region integer, weight numeric);
CREATE INDEX ON parcel (depot_id);
CREATE TABLE tag (parcel_id integer, name varchar(10));
CREATE TABLE empty (id integer);
INSERT INTO depot VALUES (1, 1, 'north'), (2, 1, 'south'), (3, NULL, 'east'), (4, 2, NULL);
INSERT INTO parcel VALUES (10, 1, 1, 1.0), (11, 1, 2, 2.5), (12, 2, NULL, 1.00), (13, NULL, 3, NULL), (14, 9, 1, 4);
INSERT INTO tag VALUES (10, 'fragile'), (10, 'north'), (12, 'fragile'), (NULL, NULL), (99, 'lost'), (10, 'north');

SELECT * FROM depot, parcel;
SELECT * FROM depot CROSS JOIN empty;
SELECT * FROM depot d JOIN parcel p ON p.depot_id = d.id;
SELECT * FROM depot d JOIN parcel p ON p.region = d.region AND p.weight > d.id;
SELECT * FROM depot d JOIN parcel p ON p.weight = d.id;
SELECT * FROM depot d JOIN parcel p ON p.depot_id < d.id OR d.name IS NULL;
SELECT d.name, p.id, t.name FROM tag t, depot d, parcel p WHERE t.parcel_id = p.id AND p.depot_id = d.id;
SELECT a.id, b.id FROM depot a JOIN depot b ON b.id = a.id + 1 ORDER BY a.id DESC LIMIT 2;
SELECT * FROM depot d JOIN parcel p ON false;

-- Outer joins.
SELECT * FROM depot d LEFT JOIN parcel p ON p.depot_id = d.id;
SELECT * FROM depot d LEFT JOIN parcel p ON p.depot_id = d.id AND d.name = 'north' AND p.weight > 1;
SELECT * FROM depot d LEFT JOIN parcel p ON p.region = d.region WHERE p.id IS NULL;
SELECT * FROM depot d LEFT JOIN parcel p ON p.region = d.region WHERE p.weight > 1;
SELECT * FROM depot d LEFT JOIN parcel p ON p.region = d.region WHERE coalesce(p.weight, 9) > 3;
SELECT * FROM depot d LEFT JOIN empty e ON true;
SELECT * FROM depot d LEFT JOIN (SELECT id, 1 AS one, 'x' AS x FROM parcel) p ON p.id = d.id + 10 WHERE one IS NULL;
SELECT * FROM depot d RIGHT JOIN parcel p ON p.depot_id = d.id;
SELECT * FROM depot d FULL JOIN parcel p ON p.region = d.region;
SELECT * FROM depot d FULL JOIN parcel p ON p.region = d.region AND p.weight > 2 WHERE d.id IS DISTINCT FROM 1;
SELECT * FROM empty e FULL JOIN depot d ON e.id = d.id;
SELECT * FROM depot d FULL JOIN empty e ON e.id = d.id;
SELECT * FROM depot d LEFT JOIN (parcel p JOIN tag t ON t.parcel_id = p.id) ON p.depot_id = d.id;
SELECT * FROM depot d LEFT JOIN parcel p ON p.depot_id = d.id LEFT JOIN tag t ON t.parcel_id = p.id
  JOIN depot e ON e.id = coalesce(p.region, 4);

-- USING and NATURAL.
SELECT * FROM depot JOIN parcel USING (region);
SELECT region, depot.region, parcel.region, parcel.* FROM depot FULL JOIN parcel USING (region);
SELECT * FROM depot RIGHT JOIN parcel USING (region) LEFT JOIN tag USING (name) WHERE region < 3;
SELECT * FROM depot NATURAL JOIN tag;
SELECT * FROM tag NATURAL JOIN empty;
SELECT * FROM empty, depot a JOIN depot b USING (id, name), tag;
SELECT j.x, j.weight FROM (depot JOIN parcel USING (region)) AS j (x);

-- Lateral references and functions.
SELECT d.id, p.* FROM depot d, LATERAL (SELECT id, d.name FROM parcel WHERE depot_id = d.id ORDER BY id DESC LIMIT 1) p;
SELECT d.id, p.* FROM depot d LEFT JOIN LATERAL (SELECT d.name, id FROM parcel WHERE region = d.region) p ON p.id > 10;
SELECT d.id, s.* FROM depot d, LATERAL (SELECT count(*), sum(weight) FROM parcel WHERE region = d.region) s;
SELECT d.id, n FROM depot d, generate_series(1, d.region) n;
SELECT * FROM depot d, LATERAL (SELECT * FROM parcel p FULL JOIN tag t ON t.parcel_id = p.id + d.id) s;
SELECT * FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY;
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) AS u (n, s);
SELECT * FROM ROWS FROM (generate_series(1, 2), unnest(ARRAY['a', 'b', 'c'])) WITH ORDINALITY;
SELECT * FROM abs(-1), lower('A') AS letter, coalesce(NULL, 2) c (two);
SELECT id, generate_series(1, region), unnest(ARRAY[7, 8, 9]) + 1 FROM depot;
SELECT unnest(ARRAY[id, region]) AS n, count(*) FROM depot GROUP BY 1;
SELECT generate_series(1, count(*)) FROM depot ORDER BY 1 DESC LIMIT 3;
SELECT (s.pair).x, (pair).n, m FROM (SELECT information_schema._pg_expandarray(ARRAY[5, 6]) AS pair,
                                          (information_schema._pg_expandarray(ARRAY[5, 6])).n AS m) s;

-- Repeated lookups are cached, including those that find nothing.
SELECT n, d.* FROM generate_series(1, 300) n LEFT JOIN depot d ON d.id = nullif(n % 7, 6);
SELECT n, (SELECT weight FROM parcel WHERE id = n % 20 AND region <> n % 3) FROM generate_series(1, 300) n;

-- errors
SELECT * FROM depot, depot;
SELECT * FROM depot d JOIN parcel d ON true;
SELECT depot.id FROM depot d;
SELECT * FROM depot d, tag t JOIN parcel p ON p.depot_id = d.id;
SELECT * FROM depot d, (SELECT d.id) s;
SELECT * FROM depot d RIGHT JOIN LATERAL (SELECT d.id) s ON true;
SELECT * FROM depot JOIN tag USING (id);
SELECT * FROM depot JOIN parcel USING (id, id);
SELECT * FROM depot JOIN parcel ON 1;
SELECT * FROM depot JOIN parcel ON count(*) > 0;
SELECT * FROM depot d (a, b, c, e);
SELECT d.id FROM (depot d JOIN parcel p ON true) j;
SELECT * FROM depot_pkey;
SELECT * FROM depot WHERE generate_series(1, 2) = 1;
SELECT CASE WHEN true THEN generate_series(1, 2) END;

-- The merged column of an inner join comes from the side that needs no cast.
SELECT x FROM (VALUES (1)) AS a(x) JOIN (VALUES (1.00)) AS b(x) USING (x);
SELECT x FROM (VALUES (1)) AS a(x) LEFT JOIN (VALUES (1.00)) AS b(x) USING (x);
SELECT x FROM (VALUES (1::numeric(5, 1))) AS a(x) JOIN (VALUES (1.00)) AS b(x) USING (x);

-- A lateral item sees all earlier items of its FROM clause at one level.
SELECT (SELECT count(*) FROM (SELECT 2 id) u JOIN generate_series(1, id) ON true) FROM (SELECT 1 id) s;
SELECT * FROM (SELECT 1 id) s, LATERAL (SELECT n FROM (SELECT 2 id) u, generate_series(1, id) n) l;

-- errors
SELECT FROM (SELECT 1 id) s, (SELECT 2 id) u JOIN generate_series(1, id) ON true;
SELECT FROM (SELECT 1 id) s, (SELECT 2 id) u LEFT JOIN LATERAL (SELECT id) l ON true;
