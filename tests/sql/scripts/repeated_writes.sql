-- Statements whose parts write one row or one key. Only the first change of a row takes effect.

-- Computing the new row runs the common table that changes it.
CREATE TABLE meter (id int PRIMARY KEY, reading int);
CREATE INDEX ON meter (reading);
INSERT INTO meter VALUES (1, 0);
WITH changed AS (UPDATE meter SET reading = 1 RETURNING reading)
UPDATE meter SET reading = 100 * (SELECT reading FROM changed);
SELECT * FROM meter WHERE reading IN (1, 100);
WITH changed AS (UPDATE meter SET reading = 2 RETURNING reading)
INSERT INTO meter VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET reading = 100 * (TABLE changed);
WITH removed AS (DELETE FROM meter RETURNING id)
INSERT INTO meter VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET reading = 5 WHERE EXISTS (TABLE removed);
SELECT * FROM meter WHERE reading >= 0;

CREATE TABLE document (id int PRIMARY KEY, code int UNIQUE, revision int, body text);
INSERT INTO document VALUES (1, 7, 0, repeat('x', 9000));
WITH removed AS (DELETE FROM document RETURNING id)
UPDATE document SET revision = (SELECT id FROM removed);
INSERT INTO document VALUES (2, 7);
SELECT id, code, revision, length(body) FROM document;

-- ON CONFLICT sees the writes of the other parts.
CREATE TABLE visit (id int PRIMARY KEY, hits int NOT NULL, name text);
CREATE UNIQUE INDEX ON visit (lower(name)) WHERE hits > 0;
INSERT INTO visit VALUES (1, 0, 'Home');
WITH changed AS (UPDATE visit SET hits = 0 RETURNING id)
INSERT INTO visit SELECT id, 5 FROM changed ON CONFLICT DO NOTHING;
WITH changed AS (UPDATE visit SET hits = 1 RETURNING id)
INSERT INTO visit SELECT id + 1, 5, 'HOME' FROM changed ON CONFLICT DO NOTHING;
WITH added AS (INSERT INTO visit VALUES (2, 0) RETURNING id)
INSERT INTO visit SELECT id, 5 FROM added ON CONFLICT DO NOTHING;
WITH removed AS (DELETE FROM visit WHERE id = 2 RETURNING id)
INSERT INTO visit SELECT id, 5 FROM removed ON CONFLICT (id) DO UPDATE SET hits = 6;
TABLE visit;

-- errors
WITH changed AS (UPDATE visit SET hits = 1 RETURNING id)
INSERT INTO visit SELECT id, 5 FROM changed ON CONFLICT (id) DO UPDATE SET hits = 6;
WITH added AS (INSERT INTO visit VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET hits = 6)
INSERT INTO visit VALUES (3, 1);
WITH cleared AS (UPDATE visit SET hits = NULL) UPDATE visit SET hits = 3;

-- Common tables that nothing reads run last to first.
WITH a AS (UPDATE visit SET hits = 10), b AS (UPDATE visit SET hits = 20) SELECT;
TABLE visit;

-- The writes of two parts alternate, and each takes the key that the previous one released.
WITH moved AS (UPDATE visit SET id = id + 10 WHERE id = 2 RETURNING id - 10 AS id)
INSERT INTO visit SELECT 5, 0 UNION ALL SELECT id, 0 FROM moved;
TABLE visit;

-- A locking clause skips a row that the statement has changed.
WITH changed AS (UPDATE visit SET hits = 30 WHERE id = 1 RETURNING id)
SELECT id FROM visit WHERE id >= (TABLE changed) ORDER BY id + 0 LIMIT 1 FOR UPDATE;
