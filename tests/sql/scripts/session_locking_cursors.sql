CREATE TABLE crate (id int PRIMARY KEY, shelf int);
INSERT INTO crate SELECT g, 10 - g FROM generate_series(1, 6) g;

-- A locking cursor skips the rows that its transaction has changed before they are fetched.
BEGIN;
DECLARE single CURSOR FOR SELECT id FROM crate WHERE id = 1 FOR UPDATE;
DECLARE sorted CURSOR FOR SELECT id + 100 FROM crate ORDER BY shelf FOR SHARE;
DECLARE joined CURSOR FOR
  SELECT a.id FROM crate a JOIN crate b ON b.id = a.id + 1 ORDER BY 1 FOR UPDATE OF b;
DECLARE plain CURSOR FOR SELECT id FROM crate ORDER BY id;
FETCH sorted;
UPDATE crate SET shelf = 0 WHERE id IN (5, 6);
FETCH sorted;
SAVEPOINT before_delete;
DELETE FROM crate WHERE id = 2;
ROLLBACK TO before_delete;
DELETE FROM crate WHERE id = 1;
FETCH ALL single;
FETCH ALL sorted;
FETCH ALL joined;
FETCH ALL plain;
ROLLBACK;

BEGIN;
DECLARE limited CURSOR FOR SELECT id FROM crate ORDER BY id LIMIT 3 FOR UPDATE;
FETCH limited;
DELETE FROM crate WHERE id IN (1, 3);
FETCH limited;
-- unsupported
FETCH limited;

ROLLBACK;

-- An update to the same values counts as a change, unless it precedes the cursor or is undone.
BEGIN;
UPDATE crate SET shelf = shelf WHERE id <= 2;
DECLARE unchanged CURSOR FOR SELECT id FROM crate ORDER BY id FOR UPDATE;
UPDATE crate SET shelf = shelf WHERE id = 2;
UPDATE crate SET id = id WHERE id = 3;
DELETE FROM crate WHERE id = 4;
INSERT INTO crate VALUES (4, 6);
SAVEPOINT before_update;
UPDATE crate SET shelf = shelf WHERE id = 5;
ROLLBACK TO before_update;
-- More rows than WrittenRows::kMaxCheckedRowCount.
INSERT INTO crate SELECT g, 0 FROM generate_series(100, 70000) g;
INSERT INTO crate VALUES (6, 4) ON CONFLICT (id) DO UPDATE SET shelf = 4;
FETCH ALL unchanged;
ROLLBACK;
