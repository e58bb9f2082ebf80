-- A parameter whose first use infers no type, and whose later use infers another one than text.
CREATE TABLE parcel (id int PRIMARY KEY, document jsonb);

-- errors
PREPARE probe AS SELECT ROW($1)::text, $1::interval;
PREPARE probe AS SELECT to_json(ROW($1, document)) FROM parcel WHERE id = $1;
PREPARE probe AS SELECT (SELECT ROW(1, ROW($1))::text), $1::numeric;
PREPARE probe AS WITH shown AS MATERIALIZED (SELECT ROW($1)::text) SELECT *, $1::int[] FROM shown;
PREPARE probe AS INSERT INTO parcel (document, id) VALUES (to_jsonb(ROW($1)), $1);
PREPARE probe AS SELECT max(ROW($1)::text), $1::date;

PREPARE typed AS SELECT $1::interval, ROW($1)::text;
EXECUTE typed ('1 day');
PREPARE converted AS SELECT ROW($1, NULL)::parcel::text, $1 + 1;
EXECUTE converted (7);
