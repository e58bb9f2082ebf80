-- A definition that calls a function of a row type keeps its meaning when the columns change.
CREATE TABLE parcels (id int PRIMARY KEY, legacy_code int, price int, cost int);
INSERT INTO parcels VALUES (1, 9, 100, 60);
CREATE FUNCTION list_parcels() RETURNS SETOF parcels LANGUAGE sql AS 'TABLE public.parcels';
CREATE FUNCTION get_parcel() RETURNS parcels LANGUAGE sql AS 'TABLE public.parcels';
CREATE FUNCTION get_price(parcel parcels) RETURNS int LANGUAGE sql AS 'SELECT parcel.price';
CREATE VIEW prices AS SELECT id, price FROM list_parcels();
CREATE VIEW costs AS SELECT (get_parcel()).cost;
CREATE VIEW documents AS SELECT to_json(p)::text AS document, get_price(p) FROM list_parcels() AS p;
CREATE VIEW numbered AS SELECT price, ordinality FROM list_parcels() WITH ORDINALITY;
ALTER TABLE parcels DROP legacy_code;
CREATE VIEW renamed AS SELECT n FROM list_parcels() WITH ORDINALITY AS p (a, b, c, n);

-- unsupported
ALTER TABLE parcels ADD weight int;

DROP VIEW renamed;
CREATE VIEW pairs AS SELECT n, price FROM ROWS FROM (generate_series(1, 2), list_parcels()) WITH ORDINALITY AS p (n);
CREATE VIEW all_numbered AS SELECT * FROM list_parcels() WITH ORDINALITY;
CREATE VIEW report AS SELECT * FROM list_parcels();
CREATE VIEW scalar_report AS SELECT * FROM get_parcel();
CREATE VIEW joined AS SELECT weight FROM list_parcels(), (SELECT 5 AS weight) AS other;
ALTER TABLE parcels ADD weight int DEFAULT 7;
TABLE prices;
TABLE costs;
TABLE report;
TABLE scalar_report;
TABLE joined;
TABLE numbered;
TABLE pairs;
TABLE all_numbered;
SELECT count(pg_get_viewdef(oid)) FROM pg_class WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace;
ALTER TABLE parcels ALTER weight TYPE bigint;
ALTER TABLE parcels RENAME weight TO mass;
TABLE report;
TABLE documents;

-- unsupported
ALTER TABLE parcels RENAME price TO amount;
ALTER TABLE parcels ALTER price TYPE bigint;

DROP VIEW report, scalar_report, all_numbered;

-- errors
ALTER TABLE parcels DROP cost;

-- unsupported
ALTER TABLE parcels RENAME cost TO expense;

ALTER TABLE parcels DROP cost CASCADE;
SELECT to_regclass('costs') IS NULL;
DROP VIEW prices, joined, numbered, pairs, documents;
CREATE TABLE offers (price int CHECK (price <= (get_parcel()).price), cost int);
ALTER TABLE parcels ADD note text;
ALTER TABLE parcels DROP mass;

-- unsupported
ALTER TABLE parcels RENAME price TO amount;
ALTER TABLE parcels DROP price;
ALTER TABLE parcels ALTER price TYPE numeric;

INSERT INTO offers VALUES (5) RETURNING price;
ALTER TABLE offers ALTER cost SET DEFAULT get_price(ROW(1, 2, 'x'));

-- unsupported
ALTER TABLE parcels ADD depot text;

-- A field of the whole row.
CREATE TABLE crates (width int, height int);
CREATE FUNCTION list_crates() RETURNS SETOF crates LANGUAGE sql AS 'TABLE public.crates';
CREATE VIEW widths AS SELECT (c).width FROM list_crates() AS c;
ALTER TABLE crates DROP height;

-- errors
ALTER TABLE crates DROP width;

-- The row type of a view.
CREATE VIEW depots AS SELECT 1 AS id;
CREATE FUNCTION list_depots() RETURNS SETOF depots LANGUAGE sql AS 'TABLE public.depots';
CREATE VIEW all_depots AS SELECT * FROM list_depots();
CREATE OR REPLACE VIEW depots AS SELECT 1 AS id, 'BER'::text AS code;
TABLE all_depots;

-- The name of a single output.
CREATE FUNCTION list_rates() RETURNS TABLE (rate int) LANGUAGE sql AS 'SELECT 5';
CREATE VIEW all_rates AS SELECT * FROM list_rates();
CREATE OR REPLACE FUNCTION list_rates() RETURNS TABLE (fee int) LANGUAGE sql AS 'SELECT 6';
TABLE all_rates;
CREATE VIEW fees AS SELECT fee FROM list_rates();

-- unsupported
CREATE OR REPLACE FUNCTION list_rates() RETURNS TABLE (rate int) LANGUAGE sql AS 'SELECT 5';

-- A row variable follows the columns of its table.
CREATE TABLE boxes (id int, legacy_code int, width int, height int);
INSERT INTO boxes VALUES (1, 10, 20, 30);
CREATE FUNCTION migrate_boxes() RETURNS text LANGUAGE plpgsql AS $$ DECLARE box boxes%ROWTYPE; empty_box boxes; BEGIN ALTER TABLE boxes DROP legacy_code, ADD depth int DEFAULT 40, ALTER height TYPE numeric(4, 1) USING height / 4.0; ALTER TABLE boxes RENAME width TO breadth; SELECT * INTO box FROM boxes; empty_box.depth := box.breadth; RETURN to_json(box)::text || empty_box::text; END $$;
SELECT migrate_boxes();
CREATE FUNCTION keep_box() RETURNS text LANGUAGE plpgsql AS $$ DECLARE box boxes; BEGIN SELECT * INTO box FROM boxes; ALTER TABLE boxes DROP id; RETURN box.breadth || ' ' || box.depth; END $$;
SELECT keep_box();
