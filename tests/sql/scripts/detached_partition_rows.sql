-- A stored definition converts the row of a detached partition that has got further columns.
CREATE TABLE scans (region int, label text) PARTITION BY LIST (region);
CREATE TABLE regions (region int) PARTITION BY LIST (region);
CREATE TABLE north_scans PARTITION OF scans FOR VALUES IN (1);
CREATE TABLE south_scans PARTITION OF scans FOR VALUES IN (2);
CREATE FUNCTION format_scan(scans) RETURNS text LANGUAGE sql AS 'SELECT to_json($1)::text';
CREATE FUNCTION get_kind(scans) RETURNS text LANGUAGE sql AS $$SELECT 'scan'$$;
CREATE FUNCTION get_kind(regions) RETURNS text LANGUAGE sql AS $$SELECT 'region'$$;
CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql
  AS $$BEGIN NEW.label := 'default'; RETURN NEW; END$$;
CREATE TRIGGER labeling BEFORE INSERT ON north_scans FOR EACH ROW
  WHEN (format_scan(NEW) = '{"region":1,"label":null}') EXECUTE FUNCTION set_label();
CREATE TRIGGER labeling BEFORE INSERT ON south_scans FOR EACH ROW
  WHEN (get_kind(NEW) = 'scan') EXECUTE FUNCTION set_label();
INSERT INTO scans VALUES (1, NULL), (2, 'a');

-- A row also converts beside a polymorphic argument.
CREATE FUNCTION get_fallback(scan scans, fallback anyelement) RETURNS anyelement LANGUAGE sql
  AS 'SELECT CASE WHEN scan.label IS NOT NULL THEN fallback END';
SELECT get_fallback(ROW(1, 'a'), 2.5), get_fallback(ROW(1, NULL), 3);
SELECT get_fallback(south_scans, region) FROM south_scans;
SELECT get_fallback(ROW(1, 'a'), south_scans)::text FROM south_scans;

ALTER TABLE scans DETACH PARTITION north_scans;
ALTER TABLE scans DETACH PARTITION south_scans;
INSERT INTO south_scans VALUES (2, NULL) RETURNING *;
ALTER TABLE north_scans ADD weight int DEFAULT 7;
INSERT INTO north_scans VALUES (1, NULL, 8), (1, 'b', 9);
SELECT * FROM north_scans ORDER BY weight;
ALTER TABLE north_scans DROP weight;
INSERT INTO north_scans VALUES (1, NULL), (1, 'c') RETURNING *;

-- errors
SELECT format_scan(north_scans) FROM north_scans;
SELECT get_fallback(ROW(1), 2);
