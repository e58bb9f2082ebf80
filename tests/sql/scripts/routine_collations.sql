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

-- A record field and a %TYPE variable have the collation of their source.
CREATE TABLE hubs (code text COLLATE "C", title text);
INSERT INTO hubs VALUES ('É', 'É');
CREATE FUNCTION fold_copies(value text) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE hub record; code_copy hubs.code%TYPE := 'É'; title_copy hubs.title%TYPE := 'É'; --
    second_copy code_copy%TYPE := 'É'; value_copy value%TYPE := 'É'; --
  BEGIN
    SELECT *, code || title AS label INTO hub FROM hubs; --
    RETURN concat_ws(',', lower(hub.code), lower(hub.title), lower(hub.label), lower(code_copy),
                     lower(title_copy), lower(second_copy), lower(value_copy)); --
  END$$;
SELECT fold_copies(code), fold_copies(title) FROM hubs;
CREATE FUNCTION list_values(value text) RETURNS SETOF text LANGUAGE sql AS 'SELECT value';
SELECT lower(a), lower(b) FROM hubs, list_values(code) AS a, list_values(title) AS b;
CREATE FUNCTION fold_for(value text, author name DEFAULT current_user) RETURNS text LANGUAGE sql
  AS 'SELECT lower(value)';
SELECT fold_for(title), fold_for(title, title), fold_for(title, 'a'), fold_for(code) FROM hubs;
