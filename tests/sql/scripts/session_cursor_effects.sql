CREATE TABLE crate (id int PRIMARY KEY, packed_at timestamptz);
INSERT INTO crate SELECT g, '2020-01-01 12:00Z' FROM generate_series(1, 3) g;
CREATE SEQUENCE numbers;

-- A write runs no side effect of a locking cursor.
BEGIN;
DECLARE finished CURSOR FOR SELECT nextval('numbers') FROM crate WHERE id = 1 FOR UPDATE;
DECLARE unfinished CURSOR FOR SELECT nextval('numbers') FROM crate FOR UPDATE;
FETCH finished;
INSERT INTO crate VALUES (4);
SELECT nextval('numbers');
FETCH finished;
-- unsupported
FETCH unfinished;

ROLLBACK;

-- A cursor WITH HOLD computes its remaining rows at the commit.
BEGIN;
SELECT setval('numbers', 10);
DECLARE discarded CURSOR WITH HOLD FOR SELECT nextval('numbers') FROM crate;
ROLLBACK;
BEGIN;
DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT nextval('numbers') FROM crate;
DECLARE unfetched CURSOR WITH HOLD FOR SELECT id, packed_at::text FROM crate ORDER BY id;
FETCH held;
SET LOCAL TIME ZONE 'Asia/Tokyo';
SELECT nextval('numbers');
COMMIT;
SELECT nextval('numbers');
FETCH ALL held;
FETCH ALL unfetched;
CLOSE ALL;
BEGIN;
DECLARE failing CURSOR WITH HOLD FOR SELECT 1 / (id - 2) FROM crate;
DELETE FROM crate;
-- errors
COMMIT;

SELECT count(*) FROM crate;
BEGIN;
DECLARE failing CURSOR WITH HOLD FOR SELECT 1 / (id - 2) FROM crate;
SAVEPOINT before_fetch;
-- errors
MOVE ALL failing;

ROLLBACK TO before_fetch;
COMMIT;
-- errors
FETCH failing;

-- A cursor uses the current counter of a sequence.
BEGIN;
DECLARE assigning CURSOR FOR
  SELECT setval(oid::regclass, 500) FROM pg_class WHERE oid = 'numbers'::regclass;
DECLARE generating CURSOR FOR SELECT nextval('numbers');
ALTER SEQUENCE numbers RESTART;
FETCH ALL generating;
FETCH ALL assigning;
COMMIT;
SELECT nextval('numbers');

-- A row has the settings of its fetch.
BEGIN;
SET LOCAL application_name = 'old';
DECLARE named CURSOR FOR SELECT current_setting('application_name') FROM crate;
INSERT INTO crate VALUES (4);
SET LOCAL application_name = 'new';
FETCH named;
DECLARE filtered CURSOR FOR SELECT id FROM crate WHERE id::text <> current_setting('application_name');
FETCH filtered;
SET LOCAL lock_timeout = '1min';
FETCH filtered;
SET LOCAL application_name = '3';
FETCH named;
-- unsupported
FETCH filtered;

ROLLBACK;
BEGIN;
DECLARE formatted CURSOR FOR SELECT packed_at::text FROM crate;
DECLARE plain CURSOR FOR SELECT id, packed_at FROM crate ORDER BY id;
SET LOCAL TIME ZONE 'UTC';
FETCH formatted;
SET LOCAL TIME ZONE 'Europe/Paris';
FETCH formatted;
INSERT INTO crate VALUES (4);
SET LOCAL TIME ZONE 'Asia/Tokyo';
FETCH ALL plain;
-- unsupported
FETCH formatted;

ROLLBACK;

-- Only the settings of the types in an expression count.
BEGIN;
DECLARE old CURSOR WITH HOLD FOR
  SELECT 'crate ' || id FROM crate WHERE packed_at < now() - interval '30 days' ORDER BY id;
FETCH old;
SET LOCAL search_path = tenant, public;
FETCH old;
UPDATE crate SET packed_at = packed_at;
SET LOCAL search_path = public;
SET LOCAL IntervalStyle = iso_8601;
COMMIT;
FETCH old;

-- An index bound is computed at DECLARE, but in PostgreSQL at the first fetch.
BEGIN;
SET LOCAL app.id = 1;
DECLARE fetched CURSOR FOR SELECT id FROM crate WHERE id > current_setting('app.id')::int FOR SHARE;
DECLARE bounded CURSOR FOR SELECT id FROM crate WHERE id = current_setting('app.id')::int FOR SHARE;
FETCH fetched;
SET LOCAL app.id = 2;
-- unsupported
FETCH bounded;

ROLLBACK;
