CREATE TYPE currency AS ENUM ('usd', 'eur');
CREATE DOMAIN positive AS numeric(8, 2) NOT NULL CHECK (VALUE > 0);
CREATE TYPE price AS (amount positive, unit currency);
CREATE TYPE offer AS (label varchar(5), prices price[], best price, wait interval minute, at timestamptz);
CREATE TYPE nothing AS ();
COMMENT ON TYPE price IS 'with its currency';
CREATE TABLE goods (cost price PRIMARY KEY DEFAULT ROW(1, 'usd'), offer offer DEFAULT '(x,,"(2,eur)",5,2020-01-01)', CHECK ((cost).amount < 100));
CREATE TABLE sales (cost price REFERENCES goods ON UPDATE CASCADE, doubled numeric GENERATED ALWAYS AS ((cost).amount * 2) STORED, empty nothing);
CREATE INDEX ON goods (offer DESC);
CREATE UNIQUE INDEX ON goods (((offer).label));
CREATE VIEW costs AS SELECT cost, (cost).*, ROW(3, 'eur')::price AS usual FROM goods;
INSERT INTO goods DEFAULT VALUES;
INSERT INTO goods VALUES ('(1.005,eur)', ROW('a b', ARRAY[ROW(1, 'usd'), NULL]::price[], (2.345, 'eur'), '7', NULL)), ((9, 'usd'), '(,,,,)'), ((8, NULL), NULL);
INSERT INTO sales (cost, empty) VALUES ('(9,usd)', '()'), (NULL, ROW());
UPDATE goods SET cost = ROW((cost).amount + 1, 'eur') WHERE cost = '(9,usd)'::price;
SELECT *, offer IS NULL, (offer).best.amount, (offer).prices[1].unit::text, to_json(offer) FROM goods ORDER BY cost;
SELECT cost FROM goods WHERE cost > '(1,usd)'::price ORDER BY cost DESC;
SELECT cost FROM goods WHERE offer = '(,,,,)'::offer;
SELECT offer FROM goods ORDER BY offer DESC;
SELECT *, to_json(empty), pg_typeof((cost).amount)::text FROM sales;
SELECT * FROM costs;
SELECT p.* FROM goods, unnest((offer).prices) p;
ALTER TABLE sales ADD paid price DEFAULT '(4,usd)';
SELECT paid, to_jsonb(sales) FROM sales;

SELECT attname, format_type(atttypid, atttypmod), attnum, relkind FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
WHERE attrelid = (SELECT typrelid FROM pg_type WHERE typname = 'offer');
SELECT typname, typtype, typcategory, typlen, obj_description(oid, 'pg_type') FROM pg_type WHERE typname IN ('price', '_price');
SELECT column_name::text, data_type::text, udt_name::text FROM information_schema.columns WHERE table_name IN ('goods', 'price');

-- errors
INSERT INTO goods VALUES ('(1,usd)', NULL);
INSERT INTO goods VALUES ('(0,usd)', NULL);
INSERT INTO goods VALUES ('(,usd)', NULL);
INSERT INTO goods VALUES (ROW(-1, 'usd'), NULL);
INSERT INTO goods VALUES (ROW(100, 'usd'), NULL);
INSERT INTO goods VALUES (ROW(5, 'yen'), NULL);
INSERT INTO goods VALUES (ROW(5, 'usd'), '(too long,,,,)');
INSERT INTO goods VALUES (ROW(5, 'usd'), ROW('too long', NULL, NULL, NULL, NULL));
INSERT INTO goods VALUES (ROW(5, 'usd'), '(,"{""(0,usd)""}",,,)');
INSERT INTO goods VALUES (5, NULL);
INSERT INTO sales VALUES ('(7,usd)');
SELECT ('(' || 0 || ',usd)')::price;
CREATE TYPE price AS (a int);
CREATE TYPE goods AS (a int);
CREATE TABLE price (a int);
CREATE TABLE public.price (a int);
CREATE TYPE pair AS (a int, a int);
CREATE TYPE pair AS (a serial);
CREATE TYPE pair AS (a pair);
CREATE TYPE pair AS (a record);
ALTER TYPE price ADD VALUE 'x';
DROP TYPE price;
DROP TYPE currency;
DROP DOMAIN price;

-- unsupported
ALTER TYPE price ADD ATTRIBUTE note text;
ALTER TYPE price RENAME ATTRIBUTE unit TO code;
UPDATE goods SET cost.amount = 1;
DROP DOMAIN positive CASCADE;
CREATE TYPE pair AS (a regclass);

DROP VIEW costs;
ALTER TYPE currency RENAME TO money_unit;
ALTER TYPE price RENAME TO "Price";
DELETE FROM goods WHERE (cost).amount = 1;
INSERT INTO goods DEFAULT VALUES RETURNING cost, pg_typeof(cost)::text;
DROP TABLE sales;
DROP TYPE "Price", offer CASCADE;
SELECT * FROM goods;
CREATE SCHEMA trade;
CREATE TYPE trade.kind AS ENUM ('a');
CREATE TYPE trade.item AS (kind trade.kind);
CREATE TABLE items (id int, item trade.item);
DROP SCHEMA trade CASCADE;
SELECT * FROM items;
