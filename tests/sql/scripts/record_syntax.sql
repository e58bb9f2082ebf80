CREATE TYPE stop AS (position int, depot text);
CREATE TABLE parcels (id int PRIMARY KEY, weight int, depot text, last_stop stop, stops stop[]);
CREATE TABLE scans (id int PRIMARY KEY, depot text);
INSERT INTO parcels VALUES (1, 5, 'BER', '(1,BER)', '{"(1,BER)","(2,HAM)"}');
INSERT INTO scans VALUES (1, 'BER'), (2, NULL);

-- An explicit ROW is one key of a grouping set.
SELECT ROW(id, depot)::text, count(*) FROM scans GROUP BY ROLLUP (ROW(id, depot));
SELECT id, ROW(id, depot)::text, GROUPING(ROW(id, depot), id) FROM scans GROUP BY GROUPING SETS ((ROW(id, depot)), (id));
SELECT id, depot, count(*) FROM scans GROUP BY CUBE ((id, depot));
SELECT count(*) FROM scans GROUP BY id BETWEEN 1 AND 2 HAVING id BETWEEN 1 AND 2;
SELECT count(*) FROM scans GROUP BY (id, depot) IS NOT NULL HAVING (id, depot) IS NOT NULL AND count(*) > 0;

-- A set-returning function that has ended gives NULL.
CREATE FUNCTION list_pairs(OUT a int, OUT b text) RETURNS SETOF record LANGUAGE sql AS $$ VALUES (1, 'x'), (NULL, NULL) $$;
SELECT jsonb_each('{"a": 1}')::text, generate_series(1, 2);
SELECT (jsonb_each_text('{"a": null}')).*, generate_series(1, 2);
SELECT information_schema._pg_expandarray(ARRAY[NULL, 6])::text, generate_series(1, 3);
SELECT list_pairs()::text, generate_series(1, 3);
SELECT (list_pairs()).*, generate_series(1, 3);
SELECT (entry).key, count(*) FROM (SELECT jsonb_each('{"a": 1, "b": 2}') AS entry) AS s GROUP BY 1;
SELECT (jsonb_each('{"a": 1, "b": 2}')).key, count(*) FROM scans GROUP BY 1;

-- Wildcards.
SELECT v.* FROM scans, LATERAL (VALUES (scans.*), (7, 'HAM')) AS v;
SELECT v.* FROM parcels, LATERAL (VALUES (0, (last_stop).*)) AS v;
INSERT INTO scans VALUES (('(3,MUC)'::stop).*), (('(4,CGN)'::stop).*) RETURNING *;
UPDATE parcels SET (weight, depot) = ROW((last_stop).*) RETURNING weight, depot;

-- errors
SELECT v.* FROM scans, LATERAL (VALUES (scans.*), (7)) AS v;
UPDATE parcels SET (id, weight, depot) = ROW((last_stop).*);

-- Column aliases select the fields of a whole row, but do not rename them.
SELECT (s).scan_id, to_json(s)::text FROM scans AS s (scan_id);
SELECT (s).id, (s).depot FROM scans AS s (depot, id);
SELECT (s).a, to_json(s)::text, pg_typeof(s)::text FROM unnest(ARRAY['(1,BER)'::stop]) AS s (a, b);
SELECT pg_typeof(s)::text, to_json(s)::text FROM json_populate_record(NULL::stop, '{"position": 4}') AS s (a);
SELECT pg_typeof(s)::text, to_json(s)::text FROM unnest(ARRAY['(1,BER)'::stop]) WITH ORDINALITY AS s (a);
SELECT array_agg(s)::text FROM parcels, unnest(stops) AS s;
UPDATE parcels SET stops = ARRAY(SELECT s FROM unnest(stops) AS s WHERE s.position > 1) RETURNING stops::text;

SELECT id FROM parcels WHERE last_stop BETWEEN ROW(1, 'A'::text) AND ROW(2, 'A'::text);
SELECT id FROM parcels WHERE ROW(1, 'A'::text) BETWEEN ROW(0, 'A') AND last_stop;
SELECT id FROM parcels WHERE ROW(1, 'A'::text) BETWEEN SYMMETRIC last_stop AND ROW(0, 'A');

-- unsupported
SELECT * FROM unnest(ARRAY[ROW(1, 2)]) AS u (a int, b int);

-- A new view has the same meaning as its query.
CREATE FUNCTION list_stops() RETURNS TABLE (id int, stop stop, note text) LANGUAGE sql AS $$ SELECT 1, '(5,BER)'::stop, 'express' $$;
CREATE VIEW remarks AS SELECT remark, (s).depot FROM list_stops() AS q (id, s, remark);
CREATE VIEW totals AS SELECT ROW(id, depot)::text AS key, count(*) FROM scans GROUP BY ROLLUP (ROW(id, depot));
TABLE remarks;
TABLE totals;
SELECT reloptions FROM pg_class WHERE relname IN ('remarks', 'totals');

-- A later column does not hide the row in the condition of a trigger.
CREATE TABLE rates (price int);
INSERT INTO rates VALUES (1);
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_row BEFORE UPDATE ON rates FOR EACH ROW WHEN (OLD IS NOT DISTINCT FROM NEW) EXECUTE FUNCTION skip_row();
ALTER TABLE rates ADD old int, ADD new int;
UPDATE rates SET price = 2;
ALTER TABLE rates RENAME old TO former;
ALTER TABLE rates DROP new;
UPDATE rates SET price = 2;
UPDATE rates SET former = 2;
