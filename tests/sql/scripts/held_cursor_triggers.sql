-- The commit fires the deferred triggers before it computes the rows of a cursor WITH HOLD.
CREATE TABLE scans (id int);
CREATE TABLE audit (id bigint);
CREATE SEQUENCE numbers;
CREATE FUNCTION count_entries() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM audit';
CREATE FUNCTION audit_scan() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (nextval(''numbers'') / NEW.id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER audit_scan AFTER INSERT ON scans INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit_scan();
BEGIN;
INSERT INTO scans VALUES (1);
DECLARE entries CURSOR WITH HOLD FOR TABLE audit;
DECLARE counts CURSOR WITH HOLD FOR SELECT count_entries();
DECLARE numbered CURSOR WITH HOLD FOR SELECT nextval('numbers'), (SELECT count(*) FROM audit) FROM scans;
COMMIT;
FETCH ALL entries;
FETCH ALL counts;
FETCH ALL numbered;
TABLE audit;
CLOSE ALL;

BEGIN;
INSERT INTO scans VALUES (0);
DECLARE numbered CURSOR WITH HOLD FOR SELECT nextval('numbers');
-- errors
COMMIT;
FETCH numbered;

SELECT currval('numbers'), count(*) FROM scans;
