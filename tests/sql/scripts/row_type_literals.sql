-- A stored expression can pass a literal to a parameter that has the row type of a table.
CREATE TABLE hubs (id int, name text);
CREATE FUNCTION get_name(hub hubs) RETURNS text STABLE LANGUAGE sql AS 'SELECT hub.name';
CREATE FUNCTION count_hubs(items hubs[] DEFAULT '{}') RETURNS int LANGUAGE sql AS 'SELECT cardinality(items)';
CREATE FUNCTION count_stops(items hubs[] DEFAULT '{}'::hubs[]) RETURNS int LANGUAGE sql AS 'SELECT cardinality(items)';
SELECT count_hubs(), count_stops(), count_hubs('{"(1,north)"}');
ALTER TABLE hubs ADD region text;
SELECT count_hubs();
CREATE FUNCTION get_id(hub hubs DEFAULT '(1,north,EU)') RETURNS int LANGUAGE sql AS 'SELECT hub.id';
SELECT get_id();

-- unsupported
ALTER TABLE hubs DROP region;
ALTER TABLE hubs DROP region, ADD note text;

DROP FUNCTION get_id;
CREATE TABLE routes (origin text DEFAULT get_name('(1,north,EU)') CHECK (origin <> get_name('(2,south,EU)')));
INSERT INTO routes DEFAULT VALUES RETURNING origin;

-- errors
INSERT INTO routes VALUES ('south');

-- unsupported
ALTER TABLE hubs DROP region;
ALTER TABLE hubs DROP region, ADD note text;

CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER keep_row BEFORE INSERT ON hubs FOR EACH ROW WHEN (get_name('(1,north,EU)') = NEW.name) EXECUTE FUNCTION keep_row();

-- unsupported
CREATE TRIGGER keep_other_row BEFORE INSERT ON hubs FOR EACH ROW WHEN (coalesce(NEW, '(1,north,EU)') IS NULL) EXECUTE FUNCTION keep_row();
