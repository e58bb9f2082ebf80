CREATE TABLE t (id int PRIMARY KEY);
COMMIT;
ROLLBACK;
-- errors
SAVEPOINT s;
COMMIT AND CHAIN;

START TRANSACTION;
BEGIN;
INSERT INTO t VALUES (1);
-- errors
INSERT INTO t VALUES (1);
SELECT 1;
SAVEPOINT s;

END;
SELECT * FROM t;

-- Savepoints restore rows, schema and settings.
BEGIN;
INSERT INTO t VALUES (1);
SAVEPOINT a;
INSERT INTO t VALUES (2);
SET application_name = 'inner';
CREATE TABLE u (id int);
SAVEPOINT b;
SAVEPOINT a;
-- errors
INSERT INTO t VALUES (3), (1);
RELEASE a;

ROLLBACK TO a;
SELECT * FROM t ORDER BY id;
RELEASE a;
ROLLBACK TO a;
SHOW application_name;
-- errors
ROLLBACK TO b;

ROLLBACK TO a;
-- errors
SELECT * FROM u;

ROLLBACK TO a;
COMMIT;
SELECT * FROM t;

-- RELEASE restores the access mode of the savepoint.
BEGIN;
SAVEPOINT outer_point;
SET TRANSACTION READ ONLY;
SAVEPOINT inner_point;
RELEASE inner_point;
SHOW transaction_read_only;
RELEASE outer_point;
DELETE FROM t;
ROLLBACK;

-- Modes.
BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, NOT DEFERRABLE;
COMMIT AND CHAIN;
SHOW TRANSACTION ISOLATION LEVEL;
SAVEPOINT s;
-- errors
INSERT INTO t VALUES (2);

ROLLBACK TO s;
-- errors
CREATE TABLE u (id int);

ROLLBACK TO s;
-- errors
SELECT * FROM t FOR UPDATE;

ROLLBACK TO s;
-- errors
SET TRANSACTION READ WRITE;

ROLLBACK TO s;
ROLLBACK;
BEGIN;
SELECT 1;
-- errors
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;

ROLLBACK;
SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
SHOW transaction_read_only;
-- errors
DELETE FROM t;

BEGIN READ WRITE;
INSERT INTO t VALUES (2), (3), (4);
COMMIT;
RESET default_transaction_read_only;
BEGIN;
-- errors
CREATE INDEX CONCURRENTLY ON t (id);

ROLLBACK;

-- Settings.
SET statement_timeout = 120000;
SHOW statement_timeout;
SET statement_timeout = '1.5 s';
SHOW STATEMENT_TIMEOUT;
-- errors
SET statement_timeout = -1;
SET statement_timeout = '1 week';

RESET statement_timeout;
-- errors
SET nosuchsetting = 1;
SHOW nosuchsetting;
SET server_version = '1';
SET extra_float_digits = 4;
SET TIME ZONE 'Nowhere/Land';

BEGIN;
SET TIME ZONE 'Asia/Tokyo';
SET LOCAL timezone = 'America/New_York';
SELECT '2024-01-01 00:00+00'::timestamptz;
COMMIT;
SELECT '2024-01-01 00:00+00'::timestamptz, current_setting('TimeZone');
SET LOCAL timezone = 'UTC';
SHOW timezone;
SELECT set_config('app.tenant', '7', false), current_setting('app.missing', true);
SHOW app.tenant;
RESET app.tenant;
SHOW app.tenant;
SET datestyle TO iso, mdy;
SHOW datestyle;

-- Prepared statements.
PREPARE find (bigint) AS SELECT id, $2::text FROM t WHERE id > $1 ORDER BY id;
-- errors
PREPARE find AS SELECT 1;
PREPARE broken AS SELECT * FROM nosuchtable;

EXECUTE find (1 + 1, 'x');
-- errors
EXECUTE find (1);
EXECUTE find (true, 'x');

PREPARE add AS INSERT INTO t VALUES ($1);
EXECUTE add (5);
DEALLOCATE find;
-- errors
DEALLOCATE find;
EXECUTE find (1, 'x');
SELECT $1;

DISCARD ALL;
-- errors
EXECUTE add (6);

-- Cursors.
-- errors
DECLARE c CURSOR FOR SELECT * FROM t;

BEGIN;
DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id;
DECLARE held CURSOR WITH HOLD FOR SELECT * FROM t ORDER BY id DESC;
FETCH c;
DELETE FROM t WHERE id = 3;
MOVE 1 IN c;
SAVEPOINT s;
-- errors
DECLARE c CURSOR FOR SELECT 1;

ROLLBACK TO s;
FETCH FORWARD 2 FROM c;
FETCH ALL c;
FETCH c;
COMMIT;
-- errors
FETCH c;

FETCH 3 FROM held;
CLOSE held;
-- errors
CLOSE held;

CLOSE ALL;
UNLISTEN *;

-- AND CHAIN outside a block fails, and commits nothing.
CREATE TABLE chained (a int);

-- errors
INSERT INTO chained VALUES (1); COMMIT AND CHAIN;
SET work_mem = 'large';

TABLE chained;
SET work_mem = '64MB';
SHOW work_mem;
SELECT to_regclass('public.chained')::text, to_regclass('missing'), to_regclass('missing.chained');

-- unsupported
SET SESSION AUTHORIZATION postgres;
SET session_replication_role = replica;

-- A prepared statement keeps the values that its literals had when it was prepared.
SET timezone = 'Asia/Tokyo';
PREPARE literals AS SELECT '2024-01-01'::timestamptz, '02/01/2027'::date;
SET timezone = 'UTC';
SET datestyle = dmy;
EXECUTE literals;
SELECT '2024-01-01'::timestamptz, '02/01/2027'::date;
SELECT '31.12.2024'::date, '1-2-3'::date, '5 Jan 24'::date, 'Jan 5 24'::date, '2024-02-01'::date;
SET datestyle = iso;
SHOW datestyle;
SET datestyle = ymd;
SELECT '24.12.31'::date, '5 Jan 24'::date, 'Jan 5 24'::date, '5 Jan 2024'::date, '5-Jan-24'::date;

-- errors
SELECT '1/2/2024'::date;
SET datestyle = dmy, mdy;

RESET datestyle;

-- ROLLBACK TO closes the cursors that are newer than the savepoint.
BEGIN;
DECLARE older CURSOR FOR SELECT 1;
SAVEPOINT s;
DECLARE newer CURSOR WITH HOLD FOR SELECT 2;
ROLLBACK TO s;
FETCH older;

-- errors
FETCH newer;

ROLLBACK;

-- AND CHAIN after a failure starts with the default modes.
BEGIN READ ONLY;

-- errors
SELECT 1 / 0;

COMMIT AND CHAIN;
SHOW transaction_read_only;
ROLLBACK;

CREATE TABLE jobs AS SELECT generate_series(1, 3) AS id;
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) RETURNING id;
BEGIN;
SELECT id FROM jobs FOR UPDATE SKIP LOCKED;
ROLLBACK;
SELECT pg_typeof('a'), pg_typeof(NULL);

-- A failed COMMIT ends its block, also if it arrives with the block's other statements.
CREATE TABLE depot (id int PRIMARY KEY, parent_id int REFERENCES depot INITIALLY DEFERRED);
-- errors
BEGIN; INSERT INTO depot VALUES (1, 404); COMMIT;

TABLE depot;

-- A setting of the application stays defined.
SET app.reset_value = 1;
RESET ALL;
BEGIN;
SET LOCAL app.local_value = 1;
SAVEPOINT before_set;
SET app.undone_value = 1;
ROLLBACK TO before_set;
COMMIT;
SELECT current_setting('app.reset_value'), current_setting('app.local_value'),
       current_setting('app.undone_value'), current_setting('app.absent_value', true);
