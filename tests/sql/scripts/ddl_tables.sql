-- Creating and dropping tables and indexes.
CREATE TABLE t (a int PRIMARY KEY, b text NOT NULL DEFAULT 'x', c numeric(6, 2) UNIQUE);
-- errors
CREATE TABLE t (a int);

CREATE TABLE IF NOT EXISTS t (a int);
-- errors
CREATE TABLE bad (a int, a int);
CREATE TABLE bad (a nosuchtype);
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY);
CREATE TABLE bad (a int, PRIMARY KEY (b));
CREATE TABLE bad (a int, UNIQUE (a, a));
CREATE TABLE bad (a int DEFAULT 'text');
CREATE TABLE bad (a int DEFAULT true);
CREATE TABLE bad (a int DEFAULT b);
CREATE TABLE bad (a int DEFAULT 1 DEFAULT 2);
CREATE TABLE bad (a int NULL NOT NULL);
CREATE TABLE bad (a json PRIMARY KEY);
CREATE TABLE bad (a int CONSTRAINT t PRIMARY KEY);
CREATE TABLE nosuchschema.bad (a int);
CREATE TABLE t_pkey (a int);

INSERT INTO t (a) VALUES (1), (2);
INSERT INTO t VALUES (3, 'c', 1.5);
-- errors
INSERT INTO t VALUES (3, 'd', 2);
INSERT INTO t VALUES (4, 'd', 1.50);
INSERT INTO t VALUES (4, NULL, 3);
INSERT INTO t VALUES (NULL, 'd', 3);
UPDATE t SET b = NULL WHERE a = 1;
UPDATE t SET a = 3 WHERE a = 1;

UPDATE t SET a = a + 10;
SELECT * FROM t ORDER BY a;
-- errors
CREATE UNIQUE INDEX t_b ON t (b);

CREATE INDEX t_b ON t (b DESC, c NULLS FIRST);
-- errors
CREATE INDEX t_b ON t (b);

CREATE INDEX IF NOT EXISTS t_b ON t (b);
-- errors
CREATE INDEX ON t (nosuchcolumn);
CREATE INDEX ON nosuchtable (a);

CREATE INDEX ON t (b);
CREATE INDEX ON t (b);
CREATE INDEX CONCURRENTLY ON t (c, a);
SELECT relname FROM pg_class WHERE relname LIKE 't\_%' ORDER BY 1;
SELECT a FROM t WHERE b = 'x' ORDER BY a;
-- errors
DROP INDEX t_pkey;
DROP INDEX t;
DROP INDEX nosuchindex;

DROP INDEX IF EXISTS nosuchindex, t_b_idx, t_b_idx1;
-- errors
DROP TABLE t_b;
DROP TABLE t, nosuchtable;

TRUNCATE t;
INSERT INTO t VALUES (3, 'c', 1.5);
SELECT * FROM t WHERE c = 1.5;
CREATE TABLE copied (x) AS SELECT a + 1, b, c FROM t;
SELECT * FROM copied;
CREATE TABLE shape AS TABLE t WITH NO DATA;
SELECT * FROM shape;
DROP TABLE IF EXISTS t, nosuchtable, copied, shape;
-- errors
SELECT * FROM t;

-- Index ranges in every direction, with NULLs.
CREATE TABLE r (a int, b int, c text);
INSERT INTO r SELECT nullif(i % 4, 3), nullif(i % 5, 4) - 2, 'v' || i FROM generate_series(1, 40) i;
CREATE INDEX r_descending ON r (a, b DESC);
SELECT b FROM r WHERE a = 1 AND b > -1 ORDER BY b;
SELECT b FROM r WHERE a = 1 AND b <= 0 ORDER BY b DESC;
SELECT b, c FROM r WHERE a = 1 AND b >= -1 AND b < 1 ORDER BY b, c;
SELECT b FROM r WHERE a = 1 AND b > 1 AND b < -1;
SELECT a, b FROM r WHERE a >= 2 ORDER BY a, b DESC;
SELECT count(*) FROM r WHERE a = NULL;
DELETE FROM r WHERE a = 1 AND b < 0;
UPDATE r SET b = b + 1 WHERE a = 1;
SELECT b FROM r WHERE a = 1 ORDER BY b DESC;

-- Key columns whose key encoding loses information.
CREATE TABLE k (n numeric, f float8, c char(3), PRIMARY KEY (n, f, c));
INSERT INTO k VALUES (1.50, '-0', 'a');
-- errors
INSERT INTO k VALUES (1.5, 0, 'a ');

UPDATE k SET n = 1.500;
SELECT * FROM k WHERE n = 1.5;

-- What pgbench -i sends.
CREATE TABLE accounts (aid int NOT NULL, bid int, filler char(84)) WITH (fillfactor = 100);
BEGIN;
TRUNCATE TABLE accounts, r;
INSERT INTO accounts SELECT 2001 - i, i % 3, '' FROM generate_series(1, 2000) i;
COMMIT;
VACUUM ANALYZE accounts;
-- errors
VACUUM nosuchtable;

CREATE INDEX ON accounts (bid);
-- errors
ALTER TABLE accounts ADD PRIMARY KEY (bid);

ALTER TABLE accounts ADD PRIMARY KEY (aid);
-- errors
ALTER TABLE accounts ADD PRIMARY KEY (aid);
INSERT INTO accounts VALUES (7);

SELECT count(*), sum(aid) FROM accounts WHERE bid = 1;
CREATE TABLE empty ();
INSERT INTO empty DEFAULT VALUES;
SELECT count(*) FROM empty;
