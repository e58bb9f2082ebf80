CREATE TABLE queues (id int PRIMARY KEY, is_available bool DEFAULT true, locked_by text);
CREATE TABLE workers (id int PRIMARY KEY, queue_id int);
CREATE TABLE jobs (id int PRIMARY KEY, queue_id int, priority int, state text DEFAULT 'ready',
  attempts int DEFAULT 0, run_at timestamptz DEFAULT '2020-01-01', singleton_key text);
CREATE INDEX ON jobs (state, queue_id, priority, id);
CREATE TABLE details (job_id int PRIMARY KEY, kind text);
CREATE SEQUENCE numbers;
INSERT INTO queues SELECT generate_series(0, 2);
INSERT INTO workers SELECT i, i % 3 FROM generate_series(1, 6) i;
INSERT INTO jobs SELECT i, i % 3, i % 5 FROM generate_series(1, 150) i;
INSERT INTO details SELECT id, 'parcel' FROM jobs;

-- A claim runs once for each row of the items that it refers to.
DELETE FROM jobs t USING details d, queues q,
  LATERAL (SELECT id FROM jobs WHERE queue_id = q.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) c
  WHERE d.job_id = c.id AND d.kind = 'parcel' AND t.id = c.id RETURNING t.id;
WITH oldest AS (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED),
  earliest AS (SELECT id FROM jobs ORDER BY run_at, id LIMIT 2 FOR UPDATE SKIP LOCKED),
  picked AS (TABLE oldest UNION TABLE earliest)
  DELETE FROM jobs USING picked WHERE jobs.id = picked.id RETURNING jobs.id;
UPDATE jobs t SET attempts = 1 FROM queues q WHERE t.id = q.id + 100
  AND (SELECT id FROM jobs WHERE queue_id = q.id ORDER BY id LIMIT 1 FOR UPDATE) > 6 RETURNING t.id;
UPDATE jobs t SET attempts = 1 FROM generate_series(0, 2) g LEFT JOIN (SELECT 1 AS id) q ON g = 1
  LEFT JOIN LATERAL (SELECT FROM jobs WHERE queue_id = q.id LIMIT 1 FOR UPDATE) a ON true,
  LATERAL (SELECT FROM jobs WHERE queue_id = q.id LIMIT 1 FOR UPDATE) b
  WHERE t.id = g + 100 RETURNING t.id;

-- A volatile lateral item runs again for an equal row, and for each restart of its query.
SELECT count(DISTINCT n) FROM (VALUES (1), (1)) v (id), LATERAL (SELECT nextval('numbers') n, v.id) l;
SELECT count(DISTINCT n) FROM (SELECT q.id FROM queues q, workers OFFSET 0) q,
  LATERAL (SELECT nextval('numbers') n, q.id) l;
SELECT count(DISTINCT (SELECT max(n) FROM workers w JOIN queues q ON q.id = w.queue_id,
  LATERAL (SELECT nextval('numbers') n, q.id) l WHERE w.id > -o.id)) FROM workers o;
SELECT count(DISTINCT (SELECT n FROM workers w JOIN queues q ON q.id = w.queue_id,
  LATERAL (SELECT nextval('numbers') n, q.id) l WHERE w.id > -o.id LIMIT 1)) FROM workers o;
WITH RECURSIVE walk (depth, n) AS (SELECT 0, 0::bigint UNION ALL
  SELECT l.depth + 1, l.n FROM generate_series(1, 1), walk,
    LATERAL (SELECT nextval('numbers') n, walk.depth) l WHERE walk.depth < 5)
  SELECT count(DISTINCT n) FROM walk;

-- The statements below have the structure of those of job queue libraries. First, pg-boss.
WITH next AS (SELECT id FROM jobs WHERE queue_id = 1 AND state = 'ready' AND run_at < now()
  ORDER BY priority DESC, run_at, id LIMIT 3 FOR UPDATE SKIP LOCKED)
  UPDATE jobs j SET state = 'active', attempts = attempts + 1 FROM next
  WHERE queue_id = 1 AND j.id = next.id RETURNING j.id;
WITH next AS (SELECT id, singleton_key FROM jobs WHERE state = 'ready'
    ORDER BY priority DESC, id LIMIT 4 FOR UPDATE SKIP LOCKED),
  ranked AS (SELECT id, row_number() OVER (PARTITION BY singleton_key ORDER BY id) FROM next)
  UPDATE jobs j SET state = 'active' FROM ranked WHERE j.id = ranked.id AND row_number = 1
  RETURNING j.id;

-- graphile-worker.
WITH j AS (SELECT queue_id, id FROM jobs WHERE state = 'ready' AND run_at <= now()
    AND (queue_id IS NULL OR queue_id IN (SELECT id FROM queues WHERE is_available FOR UPDATE SKIP LOCKED))
    ORDER BY priority, run_at, id LIMIT 2 FOR UPDATE SKIP LOCKED),
  q AS (UPDATE queues SET locked_by = 'first' FROM j WHERE queues.id = j.queue_id)
  UPDATE jobs SET attempts = jobs.attempts + 1, state = 'active' FROM j WHERE jobs.id = j.id
  RETURNING jobs.id;
WITH j AS (SELECT queue_id, id FROM jobs WHERE state = 'ready'
    AND (queue_id IS NULL OR EXISTS (
      SELECT FROM queues WHERE id = jobs.queue_id AND is_available FOR UPDATE SKIP LOCKED))
    ORDER BY priority, id LIMIT 8 FOR UPDATE SKIP LOCKED),
  q AS (UPDATE queues SET locked_by = 'second' FROM j WHERE queues.id = j.queue_id)
  UPDATE jobs SET state = 'active' FROM j WHERE jobs.id = j.id RETURNING jobs.id;
TABLE queues;

-- River.
WITH locked_jobs AS (SELECT * FROM jobs WHERE state = 'ready' AND queue_id = 2 AND run_at <= now()
  ORDER BY priority, run_at, id LIMIT 5 FOR UPDATE SKIP LOCKED)
  UPDATE jobs SET state = 'active', attempts = jobs.attempts + 1 FROM locked_jobs
  WHERE jobs.id = locked_jobs.id RETURNING jobs.*;
WITH due AS (SELECT id, priority FROM jobs WHERE state = 'active' ORDER BY priority, id LIMIT 6 FOR UPDATE),
  ranked AS (SELECT id, row_number() OVER (PARTITION BY priority ORDER BY id) AS rank FROM due),
  decisions AS (SELECT due.id, rank > 1 AS is_duplicate FROM due LEFT JOIN ranked USING (id)),
  updated AS (UPDATE jobs SET state = CASE WHEN is_duplicate THEN 'discarded' ELSE 'ready' END
    FROM decisions WHERE jobs.id = decisions.id RETURNING jobs.id, is_duplicate)
  SELECT jobs.id, is_duplicate FROM jobs JOIN updated USING (id);

-- Oban.
WITH subset AS (SELECT id FROM jobs WHERE state = 'ready' AND queue_id = 0
  ORDER BY priority, run_at, id LIMIT 3 FOR UPDATE SKIP LOCKED)
  UPDATE jobs o SET state = 'active' FROM subset s WHERE o.id = s.id AND o.attempts < 20 RETURNING o.id;
UPDATE jobs o SET state = 'active' FROM (SELECT id FROM jobs WHERE state = 'ready' AND queue_id = 0
  ORDER BY priority, id LIMIT 3 FOR UPDATE SKIP LOCKED) s WHERE o.id = s.id RETURNING o.id;
UPDATE jobs SET state = 'active' WHERE id IN (SELECT id FROM jobs WHERE state = 'ready' AND queue_id = 0
  ORDER BY priority, id LIMIT 3 FOR UPDATE SKIP LOCKED) RETURNING id;

-- Solid Queue and Laravel lock in one statement, and write in the next.
BEGIN;
SELECT id FROM jobs WHERE id > 140 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED;
UPDATE jobs SET attempts = attempts + 1 WHERE id = 141;
DELETE FROM jobs WHERE id IN (142);
SELECT id FROM jobs WHERE id > 140 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED;
COMMIT;

-- Que.
WITH RECURSIVE candidates AS (
  SELECT id, pg_try_advisory_lock(id) AS is_locked
    FROM (SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1) first_job
  UNION ALL SELECT id, pg_try_advisory_lock(id) FROM (
    SELECT (SELECT id FROM jobs WHERE state = 'ready' AND id > candidates.id ORDER BY id LIMIT 1)
    FROM candidates WHERE candidates.id IS NOT NULL LIMIT 1) next_job)
  SELECT id FROM candidates WHERE is_locked LIMIT 3;

-- A claim skips the jobs that a WITH query has finished, although that query has not reached its end.
INSERT INTO jobs SELECT i, i / 100, 0 FROM generate_series(700, 803) i WHERE i % 100 < 8;
WITH finished AS (DELETE FROM jobs WHERE id = 700 RETURNING queue_id)
  SELECT next_job.id FROM finished, LATERAL
  (SELECT id FROM jobs WHERE queue_id = finished.queue_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) next_job;
WITH finished AS (DELETE FROM jobs WHERE id = 701 RETURNING queue_id)
  UPDATE jobs SET state = 'running' FROM finished WHERE id =
  (SELECT id FROM jobs WHERE queue_id = finished.queue_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
WITH finished AS (DELETE FROM jobs WHERE id = 702 RETURNING queue_id)
  UPDATE jobs SET state = 'running' WHERE EXISTS (TABLE finished) AND id =
  (SELECT id FROM jobs WHERE queue_id = 7 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
WITH finished AS (DELETE FROM jobs WHERE id IN (703, 800) RETURNING queue_id),
  claimed AS (UPDATE jobs SET state = 'running' FROM finished WHERE id =
    (SELECT id FROM jobs WHERE queue_id = finished.queue_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id)
  TABLE claimed;

-- Each statement locks a row that it has changed: for a second worker of one queue, for the next
-- target row, and in a second claim.
-- unsupported
UPDATE jobs t SET state = 'failed' FROM workers w,
  LATERAL (SELECT id FROM jobs WHERE queue_id = w.queue_id ORDER BY id LIMIT 1 FOR UPDATE) c
  WHERE t.id = c.id;
DELETE FROM jobs t
  WHERE id IN (SELECT id FROM jobs WHERE queue_id = t.queue_id ORDER BY id LIMIT 2 FOR UPDATE);
UPDATE jobs t SET priority = (SELECT priority FROM jobs WHERE id = t.id - 1 FOR SHARE);
DELETE FROM jobs WHERE id + 0 IN (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE)
  OR id + 0 IN (SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE);

TABLE jobs;
