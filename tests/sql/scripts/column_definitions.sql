CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE parcel (id int PRIMARY KEY, label varchar(3), tags text[], data jsonb);
INSERT INTO parcel VALUES (1, 'a'), (2, 'b');

CREATE FUNCTION list_parcels() RETURNS SETOF record LANGUAGE sql AS 'SELECT id, label::text FROM parcel ORDER BY id';
CREATE FUNCTION run_query(sql text) RETURNS SETOF record LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE sql; END $$;
CREATE FUNCTION make_pair(n int) RETURNS record LANGUAGE plpgsql AS $$ BEGIN RETURN ROW(n, n::text); END $$;
CREATE FUNCTION split(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT 1, 2';
SELECT * FROM list_parcels() AS p (id int, label text);
SELECT id FROM list_parcels() AS (id bigint, label text);
SELECT * FROM run_query('SELECT 7') AS q (n int);
SELECT * FROM ROWS FROM (list_parcels() AS (id int, label text)) WITH ORDINALITY;
SELECT p.id, m.* FROM parcel p, make_pair(p.id) m (a int, b text) ORDER BY 1;
CREATE VIEW pairs AS SELECT * FROM make_pair(3) m (a int, b text);
TABLE pairs;
-- errors
SELECT * FROM list_parcels() AS p (id int);
SELECT * FROM run_query('SELECT 7') AS q (n text);
SELECT * FROM make_pair(1) m (a int, b text, c int);
SELECT * FROM make_pair(1) m (a int, a text);
SELECT * FROM make_pair(1) m (a int, b missing);
SELECT * FROM split() s (a int, b int);
SELECT * FROM generate_series(1, 2) g (n int);
SELECT * FROM lower('a') l (n text);
SELECT * FROM list_parcels() WITH ORDINALITY AS p (id int, label text);

SELECT * FROM json_to_record('{"a": 1, "b": "x\ny", "c": [1, null], "d": {"e":  1}, "f": null, "g": "s", "a": 2}') AS r (a int, b text, c int[], d json, f json, g jsonb, h date);
SELECT * FROM jsonb_to_record('{"a": [1,  2], "b": true, "c": ["q\"\\", "NULL"], "d": "{1}", "m": "glad", "n": 1.50}') AS r (a text, b bool, c text[], d int[], m mood, n numeric(3, 1));
SELECT * FROM json_to_record(NULL) AS r (a int);
SELECT * FROM json_to_recordset('[{"a": 1}, {"b": "2027-01-02"}, {}]') AS r (a positive, b timestamp);
SELECT * FROM jsonb_to_recordset('[]') AS r (a int);
SELECT * FROM jsonb_to_recordset(NULL) AS r (a int);
SELECT * FROM ROWS FROM (jsonb_to_recordset('[{"a": 5}, {"a": 4}]') AS (a int)) WITH ORDINALITY;
INSERT INTO parcel SELECT * FROM json_populate_recordset(NULL::parcel, '[{"id": 3, "tags": ["x"], "data": [{"k": 1}, {"k": 2}]}]');
SELECT * FROM jsonb_populate_record(NULL::parcel, '{"id": 4, "other": 1}');
SELECT id, k FROM parcel LEFT JOIN jsonb_to_recordset(data) AS d (k int) ON true ORDER BY 1, 2;
CREATE VIEW moods AS SELECT * FROM jsonb_to_recordset('[{"m": "sad"}]') AS r (m mood);
TABLE moods;
-- errors
DROP TYPE mood;
SELECT * FROM json_to_record('{"a": 1}');
SELECT * FROM json_to_record('[1]') AS r (a int);
SELECT * FROM json_to_recordset('{}') AS r (a int);
SELECT * FROM json_to_recordset('[1]') AS r (a int);
SELECT 1 FROM json_to_record('{"a": "x"}') AS r (a int);
SELECT * FROM json_to_record('{"a": 1.5}') AS r (a int);
SELECT * FROM json_to_record('{"a": 1}') AS r (a int[]);
SELECT * FROM json_to_record('{"a": 0}') AS r (a positive);
SELECT * FROM json_populate_record(NULL::parcel, '{"label": "long"}');

-- describe
SELECT * FROM json_to_recordset($1) AS r (a int, b varchar(2));
SELECT * FROM jsonb_to_record($1) AS r (a int);

-- unsupported
SELECT * FROM json_to_record('{"a": {"id": 1}}') AS r (a parcel);
SELECT * FROM json_populate_record(ROW(1, 'a', NULL, NULL)::parcel, '{}');
SELECT * FROM ROWS FROM (make_pair(1) AS (a int, b text), generate_series(1, 2));
