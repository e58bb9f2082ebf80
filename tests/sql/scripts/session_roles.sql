CREATE ROLE set_role_clerk;
CREATE TABLE parcel (id int PRIMARY KEY);
CREATE TABLE secret (id int);
GRANT USAGE ON SCHEMA public TO set_role_clerk;
GRANT SELECT, INSERT ON parcel TO set_role_clerk;
CREATE VIEW identity AS SELECT current_user = session_user AS is_login, current_setting('role') AS role, current_setting('is_superuser') AS is_superuser;
GRANT SELECT ON identity TO set_role_clerk;
CREATE FUNCTION count_secrets() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT concat(count(*), current_user = $$set_role_clerk$$) FROM secret';
CREATE FUNCTION escape_definer() RETURNS text SECURITY DEFINER LANGUAGE sql AS $$ SELECT set_config('role', 'none', false) $$;
REVOKE EXECUTE ON FUNCTION escape_definer FROM PUBLIC;
SELECT proname, has_function_privilege(oid, 'EXECUTE'), has_function_privilege('set_role_clerk', oid, 'execute') FROM pg_proc WHERE proname IN ('count_secrets', 'escape_definer') ORDER BY 1;
SELECT has_function_privilege('public', 'count_secrets()', 'execute');
GRANT EXECUTE ON FUNCTION escape_definer TO PUBLIC;
SET work_mem = '2MB';
SET lock_timeout = '1min';
SELECT name, setting, unit, vartype FROM pg_settings WHERE name IN ('work_mem', 'lock_timeout', 'temp_file_limit', 'row_security', 'synchronous_commit', 'server_encoding', 'max_index_keys') ORDER BY 1;
PREPARE read_secret AS TABLE secret;
EXECUTE read_secret;

SET ROLE set_role_clerk;
TABLE identity;
SELECT current_user, count_secrets();
INSERT INTO parcel VALUES (1);
-- errors
TABLE secret;
EXECUTE read_secret;
DELETE FROM parcel;
DROP TABLE parcel;
SET log_min_duration_statement = 5;
SELECT escape_definer();
SET ROLE missing;
SET ROLE "public";

RESET ALL;
SHOW role;
RESET ROLE;
TABLE identity;
TABLE secret;

-- The role is transactional.
BEGIN;
SET LOCAL ROLE set_role_clerk;
TABLE identity;
COMMIT;
TABLE identity;
BEGIN;
TABLE secret;
SAVEPOINT before_switch;
SET ROLE set_role_clerk;
-- errors
TABLE secret;

ROLLBACK TO before_switch;
TABLE secret;
SELECT set_config('role', 'set_role_clerk', false);
TABLE identity;
ROLLBACK;
TABLE identity;
SET role = set_role_clerk;
SET ROLE NONE;
TABLE identity;
SET ROLE set_role_clerk;
RESET SESSION AUTHORIZATION;
TABLE identity;
SET ROLE set_role_clerk;
DISCARD ALL;
TABLE identity;
DO $$ BEGIN SET LOCAL ROLE set_role_clerk; PERFORM FROM secret; EXCEPTION WHEN insufficient_privilege THEN INSERT INTO secret VALUES (1); END $$;
TABLE secret;

DROP TABLE parcel;
DROP VIEW identity;
REVOKE USAGE ON SCHEMA public FROM set_role_clerk;
DROP ROLE set_role_clerk;
