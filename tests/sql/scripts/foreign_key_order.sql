-- Which row versions a foreign key checks, and the order of checks and actions.
CREATE TABLE crate (id int PRIMARY KEY);
INSERT INTO crate VALUES (1), (2);

-- A deferred check concerns its own row, not an older orphan with the same key.
CREATE TABLE label (id int PRIMARY KEY, crate_id int, note text);
INSERT INTO label VALUES (1, 404);
ALTER TABLE label ADD FOREIGN KEY (crate_id) REFERENCES crate INITIALLY DEFERRED NOT VALID;
BEGIN;
INSERT INTO label VALUES (2, 404), (3, 404);
DELETE FROM label WHERE id = 2;
UPDATE label SET crate_id = 1 WHERE id = 3;
COMMIT;
UPDATE label SET id = 0, note = 'old orphan' WHERE id = 1;
BEGIN; SAVEPOINT s; UPDATE label SET note = 'a'; ROLLBACK TO s; UPDATE label SET note = 'b'; COMMIT;

BEGIN; INSERT INTO label VALUES (5, 9); SAVEPOINT s; DELETE FROM label; ROLLBACK TO s;

-- errors
COMMIT;
INSERT INTO label VALUES (5, 404); UPDATE label SET id = 6 WHERE id = 5;
UPDATE label SET note = 'a'; UPDATE label SET note = 'b';
INSERT INTO label SELECT generate_series(10, 66000); INSERT INTO label VALUES (5, 9); UPDATE label
SET id = 6 WHERE id = 5; UPDATE label SET id = 7 WHERE id = 6;

CREATE TABLE box (id int PRIMARY KEY, crate_id int REFERENCES crate ON DELETE CASCADE);
CREATE TABLE item (box_id int REFERENCES box ON DELETE CASCADE, crate_id int REFERENCES crate);
CREATE TABLE tag (crate_id int DEFAULT 3 REFERENCES crate ON DELETE SET DEFAULT INITIALLY DEFERRED);
INSERT INTO crate VALUES (3), (4);
INSERT INTO box VALUES (1, 2);
INSERT INTO item VALUES (1, 2);
INSERT INTO tag VALUES (3);

-- errors
-- The check of item precedes the second level of the cascade.
DELETE FROM crate WHERE id = 2;
-- The new row is checked before the cascade could delete it.
WITH removed AS (DELETE FROM crate WHERE id = 4) INSERT INTO box VALUES (2, 4);
-- The check that follows SET DEFAULT is never deferred.
BEGIN; DELETE FROM crate WHERE id = 3;

ROLLBACK;

-- The child precedes its parent in key order, and follows it in insertion order.
CREATE TABLE node (id int PRIMARY KEY, parent_id int REFERENCES node ON UPDATE CASCADE);
BEGIN;
INSERT INTO node VALUES (9, NULL), (1, 9);
UPDATE node SET id = id + 100;
COMMIT;
TABLE node;
