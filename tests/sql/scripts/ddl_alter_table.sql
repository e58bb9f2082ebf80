CREATE TABLE t (a int, id int PRIMARY KEY, b text, c int CHECK (t.c > 0));
CREATE INDEX ON t (c);
INSERT INTO t VALUES (1, 1, 'one', 1), (2, 2, NULL, 2);
ALTER TABLE t ADD d int DEFAULT 4, ADD e text;
-- errors
ALTER TABLE t ADD d int;

ALTER TABLE t ADD IF NOT EXISTS d int;
-- errors
ALTER TABLE t ADD f int NOT NULL;
ALTER TABLE t ADD f int DEFAULT 0 CHECK (f > 0);
ALTER TABLE t ADD f int DEFAULT 0 UNIQUE;

ALTER TABLE t ALTER d SET DEFAULT 5;
INSERT INTO t (id) VALUES (3);
UPDATE t SET e = 'e' WHERE id = 1;
SELECT * FROM t ORDER BY id;
ALTER TABLE t DROP a, DROP e;
-- errors
ALTER TABLE t DROP a;

ALTER TABLE t DROP IF EXISTS a;
ALTER TABLE t ADD e int, ADD a serial;
-- The order in which rows get their values is unspecified.
SELECT a FROM t ORDER BY a;
UPDATE t SET a = id;
UPDATE t SET b = 'two' WHERE c = 2;
SELECT * FROM t ORDER BY id;
ALTER TABLE t RENAME c TO "C c";
-- errors
ALTER TABLE t RENAME b TO id;
ALTER TABLE t RENAME nosuchcolumn TO z;

ALTER TABLE t RENAME TO u;
-- errors
INSERT INTO u (id, "C c") VALUES (4, 0);

INSERT INTO u (id, "C c") VALUES (4, 4) RETURNING *;
ALTER TABLE u DROP "C c";
-- errors
ALTER TABLE u DROP CONSTRAINT t_c_check;
ALTER TABLE u ALTER b SET NOT NULL;

UPDATE u SET b = id;
ALTER TABLE u ALTER b SET NOT NULL, ALTER d DROP DEFAULT;
-- errors
INSERT INTO u (id) VALUES (5);
ALTER TABLE u ALTER id DROP NOT NULL;
ALTER TABLE u ALTER b TYPE int;

ALTER TABLE u ALTER b TYPE numeric(5, 1) USING b::int * 1.25, ALTER id TYPE bigint;
-- errors
ALTER TABLE u ALTER id TYPE int USING 1;

SELECT * FROM u ORDER BY id;
-- errors
ALTER TABLE u ADD CONSTRAINT small CHECK (id < 3);

ALTER TABLE u ADD CONSTRAINT small CHECK (id < 3) NOT VALID;
-- errors
ALTER TABLE u ADD CONSTRAINT small CHECK (id < 4);
ALTER TABLE u ADD CHECK (id);
INSERT INTO u (id, b) VALUES (9, 0);

ALTER TABLE u RENAME CONSTRAINT small TO tiny;
-- errors
ALTER TABLE u VALIDATE CONSTRAINT tiny;

DELETE FROM u WHERE id >= 3;
ALTER TABLE u VALIDATE CONSTRAINT tiny;
ALTER TABLE u DROP CONSTRAINT t_pkey, ADD UNIQUE (b);
INSERT INTO u (id, b) VALUES (1, 0);
-- errors
INSERT INTO u (id, b) VALUES (1, 0);

ALTER INDEX u_b_key RENAME TO unique_b;
INSERT INTO u (id, b) VALUES (1, 0) ON CONFLICT ON CONSTRAINT unique_b DO NOTHING;
-- errors
ALTER TABLE u ADD PRIMARY KEY (e);

ALTER TABLE u ADD PRIMARY KEY (a);
ALTER TABLE u DROP a;
SELECT * FROM u ORDER BY b;
-- errors
ALTER TABLE nosuchtable ADD a int;

ALTER TABLE IF EXISTS nosuchtable ADD a int;

-- Values larger than a page survive rewrites.
CREATE TABLE large (id int, body text, data bytea);
INSERT INTO large VALUES (1, repeat('abc', 10000), repeat('d', 5000)::bytea);
ALTER TABLE large ADD PRIMARY KEY (id);
UPDATE large SET body = body || 'z';
SELECT id, md5(body), length(data) FROM large;

-- Views.
CREATE TABLE base (a int, b int, unused int);
CREATE TABLE other (c int);
INSERT INTO base VALUES (1, 2, 3), (1, 2, 4);
INSERT INTO other VALUES (7);
CREATE VIEW v (x) AS /* AS */ SELECT a, b FROM base;
CREATE VIEW w AS SELECT DISTINCT * FROM v, other;
-- errors
CREATE VIEW v AS SELECT 1;
CREATE VIEW bad AS SELECT a, a FROM base;
CREATE VIEW bad (x, y) AS SELECT 1;
CREATE OR REPLACE VIEW v AS SELECT a FROM base;
CREATE OR REPLACE VIEW base AS SELECT 1;

CREATE OR REPLACE VIEW v (x) AS SELECT a + 1, b, random() AS noise FROM base;
ALTER TABLE other ADD x int DEFAULT 9;
SELECT * FROM w;
ALTER TABLE base DROP unused;
-- errors
ALTER TABLE base DROP b;
DROP TABLE base;
DROP VIEW v;
DROP VIEW base;
DROP TABLE v;
TRUNCATE v;

BEGIN;
DROP VIEW v, w;
ROLLBACK;
ALTER TABLE base DROP b CASCADE;
-- errors
SELECT * FROM w;

-- Columns that a view uses without naming them.
CREATE TABLE pairs (a int, b int);
CREATE VIEW pair_count AS SELECT count(*) FROM (SELECT DISTINCT * FROM pairs) s;
ALTER TABLE pairs ADD c int;
ALTER TABLE pairs DROP c;
-- errors
ALTER TABLE pairs DROP b;

ALTER TABLE pairs RENAME b TO d;
TABLE pair_count;

-- unsupported
ALTER TABLE pairs RENAME TO other_pairs;

-- The order of the actions of one statement.
CREATE TABLE passes (a int, b int CONSTRAINT positive CHECK (b > 0));
INSERT INTO passes VALUES (1, 2);
ALTER TABLE passes ADD CHECK (c > 0), ADD FOREIGN KEY (a) REFERENCES passes (a), ADD c int, ADD UNIQUE (a);
ALTER TABLE passes ADD CONSTRAINT positive CHECK (b > 1), DROP CONSTRAINT positive;

-- errors
ALTER TABLE passes ADD d int, DROP d;
INSERT INTO passes VALUES (2, 1);

-- errors
ALTER TABLE passes ALTER a TYPE bigint USING b, ALTER b TYPE bigint USING a;

CREATE TABLE hinted (note text);
ALTER TABLE hinted ALTER note SET STATISTICS 500, ALTER note SET STORAGE EXTERNAL, ALTER note SET (n_distinct = 5), ALTER note RESET (n_distinct);

-- errors
ALTER TABLE hinted ALTER missing SET STATISTICS 500;
