-- A routine of the select list runs before the row is locked, and a row that it changes is skipped.
CREATE TABLE jobs (id int PRIMARY KEY, runs int);
CREATE TABLE calls (job_id int);
INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 6) i;
CREATE VIEW open_jobs AS SELECT id, runs FROM jobs WHERE id < 6;
CREATE FUNCTION run_odd_job(job_id int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (job_id); UPDATE jobs SET runs = runs + 1 WHERE id = job_id AND id % 2 = 1; SELECT job_id';

SELECT run_odd_job(id), runs FROM jobs ORDER BY id FOR UPDATE;
SELECT run_odd_job(id), runs FROM jobs ORDER BY id FOR SHARE;
SELECT run_odd_job(id) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED;
SELECT run_odd_job(id) FROM jobs ORDER BY -id LIMIT 1 OFFSET 1 FOR UPDATE NOWAIT;
SELECT run_odd_job(id) FROM jobs ORDER BY 1 DESC LIMIT 2 FOR UPDATE;
SELECT id, run_odd_job(id + 1) FROM jobs ORDER BY id FOR UPDATE;
SELECT id, run_odd_job(id - 1) FROM jobs ORDER BY id FOR UPDATE;
SELECT (SELECT run_odd_job(id)) FROM jobs ORDER BY id FOR UPDATE;
SELECT id, (SELECT run_odd_job(1)) FROM jobs ORDER BY id FOR UPDATE;
SELECT id FROM (SELECT id, run_odd_job(id) FROM jobs FOR UPDATE) locked ORDER BY id;
SELECT * FROM jobs ORDER BY id;
SELECT job_id, count(*) FROM calls GROUP BY 1 ORDER BY 1;

-- The locking clause applies to a view or a subquery.
SELECT run_odd_job(id), runs FROM open_jobs ORDER BY id FOR UPDATE;
SELECT run_odd_job(id) FROM open_jobs ORDER BY -id LIMIT 1 FOR UPDATE SKIP LOCKED;
SELECT run_odd_job(id) FROM (SELECT id FROM open_jobs) nested ORDER BY id FOR UPDATE;
SELECT run_odd_job(a.id) FROM open_jobs a JOIN open_jobs b ON a.id + 0 = b.id + 0 ORDER BY a.id FOR UPDATE OF b;
SELECT run_odd_job(a.id) FROM jobs a JOIN open_jobs b ON a.id + 0 = b.id + 0 ORDER BY a.id FOR UPDATE OF a;
SELECT * FROM jobs ORDER BY id;

-- These rows are locked before the routine runs.
SELECT run_odd_job(id) FROM (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE) locked;
SELECT run_odd_job(id) FROM (SELECT id FROM jobs ORDER BY id LIMIT 3) locked FOR UPDATE;
SELECT run_odd_job(id) FROM (SELECT id FROM jobs ORDER BY id) locked FOR UPDATE;
SELECT * FROM jobs ORDER BY id;
SELECT job_id, count(*) FROM calls GROUP BY 1 ORDER BY 1;

BEGIN;
DECLARE job_cursor CURSOR FOR SELECT run_odd_job(id) FROM jobs ORDER BY id FOR UPDATE;
FETCH 2 FROM job_cursor;
COMMIT;
SELECT * FROM jobs ORDER BY id;
