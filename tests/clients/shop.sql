-- An application schema with data, which test_pg_dump.py moves between PostgreSQL and Quorate.
CREATE TYPE order_status AS ENUM ('new', 'paid', 'won''t ship');
ALTER TYPE order_status ADD VALUE 'packed' AFTER 'paid';
CREATE SEQUENCE invoice_numbers AS integer START 1000 INCREMENT 10 CACHE 1;

CREATE TABLE customers (
    id serial PRIMARY KEY,
    email varchar(254) NOT NULL,
    "Display Name" text COLLATE "C",
    token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE,
    tags text[] NOT NULL DEFAULT '{}',
    preferences jsonb NOT NULL DEFAULT '{}',
    obsolete integer,
    avatar bytea,
    tier varchar(10) NOT NULL DEFAULT 'basic' CHECK (tier IN ('basic', 'gold')),
    referrer_id integer REFERENCES customers ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED,
    created_at timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP
);
ALTER TABLE customers DROP COLUMN obsolete;
CREATE UNIQUE INDEX customers_by_email ON customers (lower(email));

CREATE TABLE orders (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer_id integer NOT NULL REFERENCES customers ON DELETE CASCADE,
    invoice_number integer NOT NULL DEFAULT nextval('invoice_numbers'),
    status order_status NOT NULL DEFAULT 'new',
    history order_status[],
    ordered_on date NOT NULL,
    delivery_time interval
);
CREATE INDEX open_orders ON orders (customer_id, ordered_on DESC) WHERE status <> 'packed';

CREATE TABLE order_lines (
    order_id bigint REFERENCES orders,
    "position" smallint,
    quantity integer NOT NULL CHECK (quantity BETWEEN 1 AND 100),
    price numeric(10, 2) NOT NULL,
    total numeric GENERATED ALWAYS AS (quantity * price) STORED,
    PRIMARY KEY (order_id, "position")
);
CREATE TABLE audit_log (logged_at timestamp(3), message text, duration double precision);
CREATE INDEX ON audit_log (logged_at);

CREATE VIEW revenue AS
    SELECT c.id, c.email, sum(l.total) AS total, count(*) FILTER (WHERE o.status = 'paid') AS paid
    FROM customers c JOIN orders o ON o.customer_id = c.id JOIN order_lines l ON l.order_id = o.id
    GROUP BY c.id;
CREATE VIEW best_customers (address, amount) AS
    SELECT email, total FROM revenue WHERE total > 100 AND email LIKE '%@example.com';

COMMENT ON TABLE customers IS 'One row for each customer''s account';
COMMENT ON COLUMN orders.status IS 'Set by the warehouse';
GRANT SELECT, INSERT ON orders, order_lines TO shop;
GRANT SELECT ON revenue TO PUBLIC;
GRANT USAGE ON SEQUENCE invoice_numbers TO shop;

INSERT INTO customers (email, "Display Name", tags, preferences, avatar, referrer_id)
    SELECT 'User' || n || '@example.com', E'Zoë\t\\ "' || n || E'"\n', ARRAY['a,b', NULL, ''],
           jsonb_build_object('limit', n), '\x00ff5c', nullif(n - 1, 0)
    FROM generate_series(1, 50) n;
INSERT INTO orders (customer_id, status, history, ordered_on, delivery_time)
    SELECT 1 + n % 50, (enum_range(NULL::order_status))[1 + n % 4], '{new,"won''t ship"}',
           date '2026-01-01' + n, n * interval '1 day -90 minutes'
    FROM generate_series(1, 400) n;
INSERT INTO order_lines
    SELECT id, n, n, id * 0.25 FROM orders, generate_series(1, 3) n;
INSERT INTO audit_log VALUES
    ('2026-05-01 12:00:00.123', repeat('long ', 5000), 0.1), ('infinity', NULL, 'NaN');
ALTER TABLE order_lines ADD CONSTRAINT price_is_small CHECK (price < 50) NOT VALID;

-- Another schema, with names that public also has.
CREATE SCHEMA archive;
COMMENT ON SCHEMA archive IS 'closed years';
GRANT USAGE ON SCHEMA archive TO shop;
SET search_path = archive, public;
CREATE TYPE order_status AS ENUM ('open', 'closed');
CREATE TABLE orders (
    id serial PRIMARY KEY,
    number bigint GENERATED ALWAYS AS IDENTITY,
    customer_id bigint REFERENCES customers,
    status order_status DEFAULT 'open'
);
CREATE INDEX ON orders (customer_id) WHERE status = 'open';
CREATE VIEW open_orders AS SELECT orders.id, orders.number FROM orders
    WHERE orders.status = 'open'::order_status;
GRANT SELECT ON ALL TABLES IN SCHEMA archive TO shop;
INSERT INTO orders (customer_id) SELECT min(id) FROM customers;
RESET search_path;

CREATE DOMAIN postcode AS varchar(8) NOT NULL DEFAULT '0000' CHECK (VALUE ~ '^[0-9]+$');
CREATE TYPE address AS (code postcode, lines text[]);
CREATE DOMAIN local_address AS address CHECK ((VALUE).code < '5');
COMMENT ON DOMAIN postcode IS 'digits only';
COMMENT ON TYPE address IS 'postal';
CREATE SEQUENCE visit_numbers;
CREATE DOMAIN visit_number AS bigint DEFAULT nextval('visit_numbers');
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION pgcrypto SCHEMA archive;
CREATE TABLE visits (
  number visit_number,
  area postcode,
  home local_address DEFAULT '(2,"{a b}")',
  others address[],
  client inet DEFAULT '10.0.0.1/8',
  consents bit(3) DEFAULT B'101',
  pages varbit DEFAULT '10',
  token uuid DEFAULT uuid_generate_v4(),
  UNIQUE NULLS NOT DISTINCT (others) INCLUDE (area)
);
INSERT INTO visits (area, others) VALUES (DEFAULT, '{"(3,)",NULL}'), ('900', NULL);
ALTER DOMAIN visit_number ADD CONSTRAINT is_new CHECK (VALUE > 1) NOT VALID;
CREATE UNIQUE INDEX ON visits (number) INCLUDE (home, area) NULLS NOT DISTINCT;
CREATE INDEX ON visits (archive.digest(token::text, 'sha1'));
CREATE VIEW archive.visit_keys AS SELECT uuid_generate_v5(token, 'a') FROM visits;

-- Functions, procedures and triggers.
CREATE FUNCTION archive.make_code(prefix text DEFAULT 'P', number bigint DEFAULT nextval('invoice_numbers')) RETURNS text
  LANGUAGE sql STRICT PARALLEL SAFE COST 5 AS 'SELECT prefix || number';
CREATE FUNCTION is_code(text) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT $1 LIKE 'P%' $$;
CREATE TABLE pallets (code text DEFAULT archive.make_code() CHECK (is_code(code)), height int);
CREATE TABLE pallet_changes (operation text, code text);
CREATE FUNCTION find_pallets(minimum int) RETURNS SETOF pallets LANGUAGE sql STABLE
  SECURITY DEFINER SET search_path = public, archive AS 'SELECT * FROM pallets WHERE height > minimum';
CREATE VIEW high_pallets AS SELECT found.code, found.height FROM find_pallets(1) found (code, height);
CREATE FUNCTION list_codes(high_pallets, VARIADIC text[]) RETURNS TABLE (code text, number int)
  LANGUAGE sql AS 'SELECT unnest($2), 1';
CREATE PROCEDURE add_pallet(new_height int, OUT new_code text) LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO pallets (height) VALUES (new_height) RETURNING code INTO new_code; END $$;
CREATE FUNCTION audit_pallet() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO public.pallet_changes VALUES (concat(TG_ARGV[0], TG_OP), NEW.code); RETURN NEW; END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE OF height ON pallets
  FOR EACH ROW WHEN (is_code(NEW.code)) EXECUTE FUNCTION audit_pallet('row''s ');
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON pallets INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit_pallet();
CREATE TRIGGER unused BEFORE INSERT OR TRUNCATE ON pallets EXECUTE FUNCTION audit_pallet();
ALTER TABLE pallets DISABLE TRIGGER unused;
COMMENT ON TRIGGER audit ON pallets IS 'Records changes';
COMMENT ON PROCEDURE add_pallet IS 'Adds one';
REVOKE ALL ON FUNCTION find_pallets FROM PUBLIC;
GRANT EXECUTE ON ROUTINE find_pallets, add_pallet TO shop;
CALL add_pallet(2, NULL);
-- Partitioned tables.
CREATE TABLE sites (id int PRIMARY KEY);
CREATE TABLE scans (id bigint GENERATED BY DEFAULT AS IDENTITY, taken timestamptz NOT NULL, site int DEFAULT 1 REFERENCES sites,
  code text CHECK (code <> ''), PRIMARY KEY (id, taken)) PARTITION BY RANGE (taken);
CREATE INDEX ON scans (lower(code));
CREATE TABLE archive.scans_old PARTITION OF scans FOR VALUES FROM (MINVALUE) TO ('2024-01-01 00:00+02');
CREATE TABLE scans_new PARTITION OF scans (site DEFAULT 2) FOR VALUES FROM ('2024-01-01 00:00+02') TO ('2025-01-01 00:00+00');
CREATE TABLE scans_other PARTITION OF scans DEFAULT;
ALTER TABLE scans ADD UNIQUE (code, taken);
CREATE INDEX ON scans_new (site);
CREATE TRIGGER audit AFTER INSERT ON scans FOR EACH ROW EXECUTE FUNCTION audit_pallet('scan ');
ALTER TABLE scans_other DISABLE TRIGGER audit;
CREATE TABLE lanes (name text, width int) PARTITION BY LIST (name);
CREATE TABLE lanes_named PARTITION OF lanes FOR VALUES IN ('it''s', NULL) PARTITION BY RANGE (width);
CREATE TABLE lanes_narrow PARTITION OF lanes_named FOR VALUES FROM (-1) TO (9);
ALTER TABLE lanes ADD FOREIGN KEY (width) REFERENCES sites, ADD CHECK (width > 0);
INSERT INTO sites VALUES (1), (2);
INSERT INTO scans (taken, code) VALUES ('2023-12-31 21:00+00', 'a'), ('2023-12-31 22:00+00', 'b'), ('2030-01-01 00:00+00', 'c');
INSERT INTO lanes VALUES ('it''s', 1), (NULL, 2);
