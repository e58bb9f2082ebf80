-- FOR over a locking query skips the rows that the transaction has changed before their batch. The
-- batches have 10 rows and then 50, or one row where PostgreSQL permits COMMIT.
CREATE TABLE jobs (id int PRIMARY KEY, runs int);
CREATE TABLE visits (ids int[]);
CREATE FUNCTION reset_jobs() RETURNS void LANGUAGE sql AS 'DELETE FROM jobs; INSERT INTO jobs SELECT i, 0 FROM generate_series(1, 130) i';
CREATE PROCEDURE visit_jobs(query text, change text) LANGUAGE plpgsql AS $$ DECLARE job record; job_ids int[] := '{}'; BEGIN PERFORM reset_jobs(); FOR job IN EXECUTE query LOOP job_ids := job_ids || job.id; EXECUTE change USING job.id; END LOOP; DELETE FROM visits; INSERT INTO visits VALUES (job_ids); END $$;
CREATE FUNCTION list_visits(query text, change text) RETURNS int[] LANGUAGE plpgsql AS $$ BEGIN CALL visit_jobs(query, change); RETURN (SELECT ids FROM visits); END $$;

SELECT list_visits('SELECT id FROM jobs ORDER BY id FOR UPDATE', 'DELETE FROM jobs WHERE id = $1 + 1');
SELECT list_visits('SELECT id FROM jobs ORDER BY id FOR UPDATE', 'UPDATE jobs SET runs = runs WHERE id = $1 + 7');
SELECT list_visits('SELECT id FROM jobs ORDER BY -id FOR SHARE', 'UPDATE jobs SET id = -id WHERE id = $1 - 3');
SELECT list_visits('SELECT id FROM jobs ORDER BY id FOR KEY SHARE', 'UPDATE jobs SET runs = 1 WHERE id > $1');
SELECT list_visits('SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED', 'DELETE FROM jobs WHERE id % 3 = 0 AND id > $1');
SELECT list_visits('SELECT a.id FROM jobs a JOIN jobs b ON b.id = a.id / 4 ORDER BY 1 FOR UPDATE OF b', 'UPDATE jobs SET runs = 1 WHERE id = $1 / 4');
SELECT list_visits('SELECT id FROM jobs ORDER BY id', 'DELETE FROM jobs WHERE id = $1 + 1');
SELECT list_visits('WITH changed AS (UPDATE jobs SET runs = 1 RETURNING id) SELECT id FROM changed ORDER BY id', 'DELETE FROM jobs WHERE id = $1 + 1');

-- No row changes before its batch, so the position of the lock does not matter.
SELECT list_visits('SELECT id FROM jobs ORDER BY id LIMIT 100 FOR UPDATE SKIP LOCKED', 'UPDATE jobs SET runs = 1 WHERE id = $1');
SELECT list_visits('SELECT id FROM jobs ORDER BY id LIMIT 10 FOR UPDATE', 'DELETE FROM jobs WHERE id = $1 + 1');
SELECT list_visits('SELECT id FROM jobs ORDER BY id OFFSET 20 FOR UPDATE', 'DELETE FROM jobs WHERE id <= $1');
SELECT list_visits('WITH locked AS (SELECT id FROM jobs ORDER BY id LIMIT 70 FOR UPDATE) SELECT id FROM locked', 'DELETE FROM jobs WHERE id = $1');
SELECT list_visits('SELECT id FROM (SELECT id FROM jobs FOR UPDATE) locked ORDER BY -id', 'DELETE FROM jobs WHERE id = $1 - 1');

-- unsupported
SELECT list_visits('SELECT id FROM jobs ORDER BY id LIMIT 100 FOR UPDATE', 'DELETE FROM jobs WHERE id = $1 + 1');

CALL visit_jobs('SELECT id FROM jobs ORDER BY id FOR UPDATE', 'DELETE FROM jobs WHERE id = $1 + 1');
TABLE visits;
DO $$ BEGIN CALL visit_jobs('SELECT id FROM jobs ORDER BY id FOR UPDATE', 'DELETE FROM jobs WHERE id = $1 + 2'); END $$;
TABLE visits;
BEGIN;
CALL visit_jobs('SELECT id FROM jobs ORDER BY id FOR UPDATE', 'DELETE FROM jobs WHERE id = $1 + 1');
TABLE visits;
COMMIT;

-- An undone change does not count, and neither does a row that the loop never reaches.
SELECT reset_jobs();
DO $$ DECLARE job record; job_ids int[] := '{}'; BEGIN FOR job IN SELECT id FROM jobs ORDER BY id FOR UPDATE LOOP job_ids := job_ids || job.id; BEGIN DELETE FROM jobs WHERE id = job.id + 1; PERFORM 1 / (job.id % 5); EXCEPTION WHEN division_by_zero THEN END; END LOOP; UPDATE visits SET ids = job_ids; END $$;
TABLE visits;
SELECT reset_jobs();
BEGIN;
DO $$ DECLARE job record; BEGIN FOR job IN SELECT id FROM jobs ORDER BY id LIMIT 50 FOR UPDATE LOOP DELETE FROM jobs WHERE id IN (job.id, 20); EXIT WHEN job.id = 19; END LOOP; END $$;
SELECT min(id) FROM jobs;
COMMIT;
