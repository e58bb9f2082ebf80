-- The arguments of a call decide the collation of its variables and of its result.
CREATE TABLE depots (id int, code text COLLATE "C", title text, code_key text, title_key text);
CREATE FUNCTION fold_case(value text) RETURNS text LANGUAGE sql AS 'SELECT lower(value) || lower($1)';
CREATE FUNCTION copy_text(value text) RETURNS text LANGUAGE sql STABLE AS 'SELECT value';
CREATE FUNCTION fold_local(value text) RETURNS text LANGUAGE plpgsql
  AS $$DECLARE other text := 'Ä'; BEGIN RETURN lower(other) || lower('Ö') || fold_case(value); END$$;
CREATE FUNCTION fold_row(depot depots) RETURNS text LANGUAGE plpgsql
  AS 'BEGIN RETURN lower(depot.code) || lower(depot.title); END';
CREATE FUNCTION set_keys() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.code_key := lower(NEW.code); NEW.title_key := lower(NEW.title); RETURN NEW; END';
CREATE TRIGGER set_keys BEFORE INSERT ON depots FOR EACH ROW EXECUTE FUNCTION set_keys();
INSERT INTO depots VALUES (1, 'É', 'É');
SELECT * FROM depots;
SELECT fold_case(code), fold_case(title), fold_case(title COLLATE "C"), fold_case('É') FROM depots;
SELECT fold_local(code), fold_local(title), fold_row(depots) FROM depots;
SELECT lower(copy_text(code)), lower(copy_text(title)) FROM depots;
SELECT fold_case(title), fold_case(title COLLATE "C") FROM depots GROUP BY title;

-- A call follows a change of the column.
ALTER TABLE depots ALTER code TYPE text;
SELECT fold_case(code) FROM depots;
