-- Queries whose index is chosen by the sizes of its ranges. Nearly all rows are done, and the others
-- are the newest.
CREATE TABLE task (id int PRIMARY KEY, state text, owner int, due int, note text);
INSERT INTO task
SELECT n, CASE WHEN n > 19990 THEN 'new' WHEN n > 17000 THEN 'open' ELSE 'done' END,
       CASE WHEN n % 2 = 0 THEN 0 ELSE n % 1000 END, nullif(n * 2, 4000), CASE WHEN n > 17000 THEN 'x' ELSE '1' END
FROM generate_series(1, 20000) n;
CREATE INDEX ON task (state);
CREATE INDEX ON task (owner);
CREATE INDEX ON task (due);

SELECT * FROM task WHERE state = 'done' AND owner = 7;
SELECT * FROM task WHERE state = 'new' AND owner = 0;
SELECT * FROM task WHERE state IN ('done', 'new') AND owner IN (7, 9, NULL) ORDER BY id DESC;
SELECT count(*) FROM task WHERE state = 'done' AND due IS NULL;
SELECT owner, count(*) FROM task WHERE state = 'done' AND owner > 990 GROUP BY 1;
SELECT id FROM task WHERE state = 'done' ORDER BY due LIMIT 5;
SELECT id FROM task WHERE state = 'done' ORDER BY due DESC LIMIT 5 OFFSET 3;
SELECT id FROM task WHERE state = 'open' ORDER BY due LIMIT 5;
SELECT id FROM task WHERE state = 'done' AND id % 9000 = 1 ORDER BY due LIMIT 5;
SELECT id FROM task WHERE due > 30000 ORDER BY id LIMIT 3 FOR UPDATE;
SELECT a.id, b.note FROM task a JOIN task b ON b.id = a.owner WHERE a.state = 'done' ORDER BY a.due LIMIT 70;
SELECT s, o, count(id) FROM unnest('{done, new, none}'::text[]) s CROSS JOIN generate_series(0, 3) o
LEFT JOIN task ON state = s AND owner = o GROUP BY 1, 2;
SELECT id FROM task WHERE state = 'done' AND owner IN (SELECT max(owner) FROM task UNION SELECT 3);
SELECT count(*) FROM task a JOIN task b ON b.id = a.id WHERE a.state = 'done' AND b.owner = 7;
SELECT id FROM task WHERE state = 'done' AND owner = 7 AND note::int = 1;

-- Joins that search an index at first, and then hash the table.
SELECT count(*), sum(b.due) FROM task a JOIN task b ON b.owner = a.owner AND b.id > a.id + 9000
WHERE a.owner <> 0 AND b.note <> 'y';
SELECT a.id, b.id FROM task a LEFT JOIN task b ON b.due = a.id ORDER BY a.id;
SELECT count(*) FROM task a WHERE NOT EXISTS (SELECT FROM task b WHERE b.due = a.id * 3);
SET work_mem = '64kB';
SELECT a.id, b.id FROM task a LEFT JOIN task b ON b.due = a.id ORDER BY a.id;
RESET work_mem;

UPDATE task SET owner = owner + 2 WHERE state = 'done' AND owner BETWEEN 7 AND 11 RETURNING *;

-- Rows that a limit discards are skipped early.
SELECT * FROM task ORDER BY due DESC LIMIT 3 OFFSET 15000;
SELECT * FROM task WHERE owner = 5 ORDER BY id LIMIT 3 OFFSET 100;
SELECT * FROM task WHERE note <> '' ORDER BY nullif(owner, 3) DESC, -id LIMIT 50;
SELECT * FROM task ORDER BY note DESC, due NULLS FIRST LIMIT 5;
