-- New bounds must include the current value.
CREATE SEQUENCE batch_number;
SELECT setval('batch_number', 50);
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY);
SELECT setval('tickets_id_seq', 100000);
-- errors
ALTER SEQUENCE batch_number MAXVALUE 10;
ALTER SEQUENCE batch_number MINVALUE 60 START 60;
ALTER TABLE tickets ALTER id SET MAXVALUE 10;
ALTER TABLE tickets ALTER id TYPE smallint;
ALTER SEQUENCE batch_number CACHE 0;

ALTER SEQUENCE batch_number MAXVALUE 10 RESTART;

-- Values that the session has only reserved do not count.
SELECT nextval('batch_number') FROM generate_series(1, 4);
ALTER SEQUENCE batch_number MAXVALUE 6 INCREMENT 2;
SELECT nextval('batch_number');

-- Those of an explicit cache do.
CREATE SEQUENCE cached_number CACHE 20;
SELECT seqcache FROM pg_sequence WHERE seqrelid = 'cached_number'::regclass;
SELECT nextval('cached_number');
ALTER SEQUENCE cached_number INCREMENT 2;
SELECT nextval('cached_number');
DISCARD SEQUENCES;
SELECT nextval('cached_number');

-- currval and lastval end with their sequence.
BEGIN;
DROP SEQUENCE cached_number;
ROLLBACK;
SELECT lastval();
DROP SEQUENCE cached_number;
-- errors
SELECT lastval();

BEGIN;
CREATE SEQUENCE aborted_number;
SELECT nextval('aborted_number');
ROLLBACK;
CREATE SEQUENCE successor_number;
-- errors
SELECT lastval();
SELECT currval('successor_number');

-- An argument of EXECUTE cannot write in a read-only transaction.
PREPARE echo (bigint) AS SELECT $1;
SET default_transaction_read_only = on;
-- errors
EXECUTE echo (nextval('successor_number'));
EXECUTE echo (setval('successor_number', 5));

RESET default_transaction_read_only;
