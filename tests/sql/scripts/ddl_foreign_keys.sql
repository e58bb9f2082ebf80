CREATE TABLE p (id bigint PRIMARY KEY, x int, y text, UNIQUE (x, y));
CREATE TABLE keyless (id int);
-- errors
CREATE TABLE bad (a int REFERENCES nosuchtable);
CREATE TABLE bad (a int REFERENCES keyless);
CREATE TABLE bad (a int REFERENCES p (x));
CREATE TABLE bad (a text REFERENCES p);
CREATE TABLE bad (a int REFERENCES p (x, y));
CREATE TABLE bad (a int, FOREIGN KEY (b) REFERENCES p);

CREATE TABLE plain (p_id int REFERENCES p);
CREATE TABLE cascading (id int PRIMARY KEY, y varchar(3), x int, FOREIGN KEY (y, x) REFERENCES p (y, x) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE nulling (c_id int REFERENCES cascading ON DELETE SET NULL ON UPDATE RESTRICT);
CREATE TABLE defaulting (p_id int DEFAULT 1 REFERENCES p ON DELETE SET DEFAULT);
INSERT INTO p VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c');
INSERT INTO plain VALUES (3), (NULL);
-- errors
INSERT INTO plain VALUES (4);
UPDATE plain SET p_id = 4;

INSERT INTO cascading VALUES (1, 'b', 2), (2, 'z', NULL);
-- errors
INSERT INTO cascading VALUES (3, 'a', 2);

INSERT INTO nulling VALUES (1), (2);
INSERT INTO defaulting VALUES (2);
-- errors
DELETE FROM p WHERE id = 3;
UPDATE p SET id = 30 WHERE id = 3;

UPDATE p SET id = id, x = x * 10;
-- errors
UPDATE p SET y = 'too long' WHERE id = 2;

SELECT * FROM cascading ORDER BY id;
-- errors
UPDATE cascading SET id = 5 WHERE id = 1;

DELETE FROM p WHERE id = 2;
SELECT * FROM cascading ORDER BY id;
SELECT * FROM nulling ORDER BY 1;
SELECT * FROM defaulting;
-- errors
DELETE FROM p WHERE id = 1;

-- The check is at the end of the statement.
WITH child AS (INSERT INTO plain VALUES (8)) INSERT INTO p VALUES (8);
WITH child AS (DELETE FROM plain WHERE p_id = 8) DELETE FROM p WHERE id = 8;
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree);
INSERT INTO tree VALUES (2, 1), (1, 1), (3, 2);
-- errors
DELETE FROM tree WHERE id = 2;

DELETE FROM tree;

INSERT INTO keyless VALUES (1), (9);
-- errors
ALTER TABLE keyless ADD FOREIGN KEY (id) REFERENCES p;

ALTER TABLE keyless ADD FOREIGN KEY (id) REFERENCES p NOT VALID;
-- errors
ALTER TABLE keyless VALIDATE CONSTRAINT keyless_id_fkey;

ALTER TABLE keyless DROP CONSTRAINT keyless_id_fkey;
-- errors
TRUNCATE p;
DROP TABLE p;
ALTER TABLE p DROP CONSTRAINT p_pkey;
ALTER TABLE p DROP x;

ALTER TABLE p DROP x CASCADE;
INSERT INTO cascading VALUES (3, 'a', 2);
TRUNCATE p CASCADE;
SELECT count(*) FROM plain;
DROP TABLE cascading, nulling, tree;
DROP TABLE p CASCADE;
INSERT INTO plain VALUES (4);

-- A referenced key changes when its representation does, even if it stays equal.
CREATE TABLE rates (rate numeric PRIMARY KEY, duration interval UNIQUE);
CREATE TABLE tariffs (rate numeric REFERENCES rates ON UPDATE CASCADE,
  duration interval REFERENCES rates (duration) ON UPDATE SET NULL, fixed numeric REFERENCES rates);
INSERT INTO rates VALUES (1.0, '1 day');
INSERT INTO tariffs VALUES (1.0, '1 day', 1.0);
UPDATE rates SET rate = 1.00, duration = '24 hours';
TABLE tariffs;
CREATE TABLE contracts (rate numeric REFERENCES rates ON UPDATE RESTRICT);
INSERT INTO contracts VALUES (1);
UPDATE rates SET rate = 1.00;

-- errors
UPDATE rates SET rate = 1.000;
