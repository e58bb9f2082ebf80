-- Names with dots in PL/pgSQL: fields, fields of composite fields, labels and aliases.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TYPE charge AS (amount numeric(6, 2), currency text, approved_by positive);
CREATE DOMAIN paid_charge AS charge CHECK ((VALUE).amount > 0);
CREATE TABLE shipment (id int PRIMARY KEY, charge charge, paid paid_charge, document jsonb);
INSERT INTO shipment VALUES (1, '(49.90,EUR,7)', '(1,EUR,7)', '{}'), (2, NULL, '(2,EUR,7)', '{}');
CREATE FUNCTION revoke_approval() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE changed ALIAS FOR NEW; BEGIN NEW.charge.approved_by := NULL; changed . "paid" . AMOUNT = 3.456; RETURN NEW; END $$;
CREATE TRIGGER revoke_approval BEFORE UPDATE ON shipment FOR EACH ROW EXECUTE FUNCTION revoke_approval();
UPDATE shipment SET id = id RETURNING *;

CREATE FUNCTION assign_record() RETURNS text LANGUAGE plpgsql AS $$ <<main>> DECLARE r record; c charge; p paid_charge := ROW(1, 'EUR', 2); BEGIN SELECT * INTO main.r FROM shipment WHERE id = 1; r.charge.currency := 'USD'; main.r.id := 5; main.c.amount := 2; p.currency := 'CHF'; SELECT 4 INTO main.c.approved_by; RETURN concat(r, c, p); END $$;
SELECT assign_record();

-- errors
DO $$ DECLARE r shipment; BEGIN r.id.missing := 5; END $$;
DO $$ DECLARE r shipment; BEGIN r.document.key := '5'; END $$;
DO $$ DECLARE r shipment; BEGIN r.charge.missing := 5; END $$;
DO $$ DECLARE r shipment; BEGIN r.charge.approved_by := 0; END $$;
DO $$ DECLARE r shipment; BEGIN r.paid.amount := 0; END $$;
DO $$ DECLARE c CONSTANT charge := '(1,EUR,2)'; BEGIN c.amount := 5; END $$;
DO $$ BEGIN missing.amount := 5; END $$;

-- unsupported
DO $$ <<main>> DECLARE r shipment; BEGIN main.r.charge.amount := 5; END $$;

-- The innermost label or variable with fields wins.
CREATE FUNCTION surcharge(amount numeric) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE surcharge record; BEGIN SELECT 2.5 AS amount INTO surcharge; RETURN amount + surcharge.amount; END $$;
CREATE FUNCTION new_charge(amount numeric, currency text) RETURNS charge LANGUAGE plpgsql AS $$ DECLARE new_charge charge; BEGIN new_charge.amount := amount; SELECT currency INTO new_charge.currency; RETURN new_charge; END $$;
CREATE FUNCTION total(amount int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE total int := 1; BEGIN total.amount := total.amount + total; SELECT amount * 2 INTO total.amount; RETURN amount; END $$;
CREATE FUNCTION assign_alias() RETURNS text LANGUAGE plpgsql AS $$ DECLARE a charge; b charge; BEGIN DECLARE a ALIAS FOR b; BEGIN a.amount := 7; FOR a.currency IN SELECT 'EUR' LOOP END LOOP; PERFORM 1; GET DIAGNOSTICS a.approved_by = ROW_COUNT; END; RETURN concat(a, b); END $$;
CREATE FUNCTION sum_identifiers() RETURNS int LANGUAGE plpgsql AS $$ DECLARE shipments CURSOR FOR TABLE shipment; result int := 0; BEGIN FOR item IN shipments LOOP DECLARE item shipment; BEGIN item.id := 0; SELECT 0 INTO item.id; END; result := result + item.id; END LOOP; RETURN result; END $$;
CREATE FUNCTION items(items int[]) RETURNS int[] LANGUAGE plpgsql AS $$ BEGIN items.items[1] := 5; RETURN items.items; END $$;
SELECT surcharge(100), new_charge(4.75, 'EUR'), total(5), sum_identifiers(), items('{1,2}');
SELECT assign_alias();

-- A scalar variable does not hide a label.
CREATE FUNCTION assign_rate() RETURNS int LANGUAGE plpgsql AS $$ <<fee>> DECLARE rate int := 1; fee CONSTANT int := 3; rates CURSOR FOR SELECT 4; BEGIN OPEN fee.rates; FETCH fee.rates INTO fee.rate; fee.rate := rate + fee; RETURN rate; END $$;
SELECT assign_rate();

-- errors
DO $$ <<fee>> DECLARE rate CONSTANT int := 1; fee int; BEGIN fee.rate := 5; END $$;
DO $$ <<fee>> DECLARE rate CONSTANT int := 1; fee int; BEGIN SELECT 5 INTO fee.rate; END $$;
DO $$ <<fee>> DECLARE rates CONSTANT int[] := '{1}'; fee int; BEGIN fee.rates[1] := 5; END $$;
DO $$ <<fee>> DECLARE amount int; fee CONSTANT charge := '(1,EUR,2)'; BEGIN fee.amount := 5; END $$;

-- unsupported
DO $$ DECLARE p int[] := '{1}'; BEGIN DECLARE p int; BEGIN p.x[1] := 99; END; END $$;

-- In an SQL function, the name of the function comes before a parameter with fields.
CREATE FUNCTION fee(fee charge, amount int) RETURNS text LANGUAGE sql AS $$ SELECT concat_ws(' ', fee.amount, fee.currency, fee.fee, fee) $$;
SELECT fee('(500,EUR,1)', 7);
