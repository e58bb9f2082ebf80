-- An untyped operand beside an array of a domain is read with the type modifier of the domain.
CREATE DOMAIN days AS interval day;
CREATE DOMAIN code AS varchar(3);
CREATE DOMAIN mass AS numeric(4, 1);
CREATE TABLE plans (id int, delays days[], codes code[], masses mass[], fallback interval[] GENERATED ALWAYS AS (coalesce(delays, '{7}')) STORED);
CREATE INDEX ON plans ((coalesce(codes, '{BER}')));
INSERT INTO plans VALUES (1, '{1}', '{BER}', '{1.3}'), (2, NULL, NULL, NULL);
SELECT id, delays = '{1}', '{1}' <> delays, delays @> '{1}', delays IS DISTINCT FROM '{1}', delays IN ('{1}', '{2}') FROM plans;
SELECT id, (delays || '{90}')::text, array_append(delays, '90')::text, array_position(masses, '1.25'), masses && '{1.25}' FROM plans;
SELECT id, (CASE WHEN id = 2 THEN '{5}' ELSE delays END)::text, fallback::text, nullif(delays, '{1}')::text FROM plans;
SELECT d::text FROM (SELECT delays FROM plans UNION ALL SELECT '{3}') AS s (d);
SELECT id, '1' = ANY (delays), array_to_string(codes || codes, ', and ') FROM plans;
SELECT id FROM plans WHERE coalesce(codes, '{BER}') = '{BER}';
CREATE DOMAIN schedule AS days[];
CREATE FUNCTION append_element(anyarray, anyelement, interval) RETURNS text LANGUAGE sql AS 'SELECT ($1 || $2)::text || $3';
SELECT delays::schedule = '{1}', coalesce(delays::schedule, '{2}')::text, '{1}' IN (SELECT delays), append_element(delays, '90', '90') FROM plans;
PREPARE find_plan AS SELECT id FROM plans WHERE delays = $1;
EXECUTE find_plan('{1}');
CREATE VIEW short_plans AS SELECT id FROM plans WHERE delays = '{1}';
TABLE short_plans;
ALTER TABLE plans ADD CHECK (delays <> '{2}');

-- errors
INSERT INTO plans (delays) VALUES ('{2}');
SELECT codes || '{BERN}' FROM plans;

-- A column of a base type selects between overloads on that type and on a domain.
CREATE DOMAIN weight AS int;
CREATE TABLE parcels (id int, weight weight);
INSERT INTO parcels VALUES (1, 2);
CREATE FUNCTION get_type_name(weight) RETURNS text LANGUAGE sql AS $$ SELECT 'weight' $$;
CREATE FUNCTION get_type_name(int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
SELECT get_type_name(id), get_type_name(weight), get_type_name(weight::int) FROM (TABLE parcels) AS p;

-- A stored scalar keeps the precision of the domain too.
CREATE DOMAIN arrival AS timestamp(0);
CREATE TABLE visits (arrivals arrival[], match_index int GENERATED ALWAYS AS (array_position(arrivals, '2020-01-01 10:00:00.75')) STORED);
INSERT INTO visits VALUES ('{2020-01-01 10:00:01}') RETURNING match_index;
