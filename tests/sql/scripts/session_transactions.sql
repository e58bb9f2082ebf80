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

-- Modes.
BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE;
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
SET ROLE postgres;
SET session_replication_role = replica;
