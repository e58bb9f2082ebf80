CREATE TABLE events (id int, day int, kind text DEFAULT 'scan', amount int CHECK (amount >= 0), doubled int GENERATED ALWAYS AS (amount * 2) STORED, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE INDEX ON events (kind, day);
CREATE INDEX ON events (amount DESC);
CREATE INDEX ON events (lower(kind)) WHERE amount > 5;
CREATE TABLE events_late PARTITION OF events FOR VALUES FROM (20) TO (30);
CREATE TABLE events_early PARTITION OF events FOR VALUES FROM (MINVALUE) TO (10);
CREATE TABLE events_middle PARTITION OF events (kind NOT NULL DEFAULT 'own', CONSTRAINT small CHECK (amount < 1000)) FOR VALUES FROM (5 + 5) TO ('20');
INSERT INTO events SELECT n, n * 7 % 30, 'k' || n % 3, n FROM generate_series(1, 60) n;
INSERT INTO events (id, day, amount) VALUES (100, 10, 100), (101, 9, 101), (102, -5, 102) RETURNING *;
INSERT INTO events_middle (id, day) VALUES (103, 19) RETURNING *;
SELECT tableoid::regclass::text, count(*), min(day), max(day) FROM events GROUP BY 1;
SELECT count(*) FROM events WHERE tableoid = 'events_late'::regclass;
SELECT * FROM ONLY events;
UPDATE ONLY events SET amount = 0;
DELETE FROM ONLY events;

-- errors
INSERT INTO events VALUES (1, 30);
INSERT INTO events VALUES (1, NULL);
INSERT INTO events VALUES (1, 7);
INSERT INTO events VALUES (200, 15, NULL);
INSERT INTO events VALUES (200, 15, 'a', 1000);
INSERT INTO events VALUES (200, 25, 'a', -1);
INSERT INTO events_late VALUES (200, 19);
UPDATE events SET day = 30 WHERE id = 1;
UPDATE events SET day = 15, amount = 5000 WHERE id = 1;
UPDATE events_early SET day = 15 WHERE id = 1;
INSERT INTO events VALUES (1, 7) ON CONFLICT (id, day) DO UPDATE SET day = 15;
INSERT INTO events_early VALUES (1, 7) ON CONFLICT (id, day) DO UPDATE SET day = 15;
INSERT INTO events VALUES (2, 14) ON CONFLICT (id, day) DO UPDATE SET amount = 5000;
INSERT INTO events VALUES (300, 1), (300, 1) ON CONFLICT (id, day) DO UPDATE SET amount = 5;
COPY events TO STDOUT;

SELECT id, day FROM events ORDER BY id, day;
SELECT id, day FROM events ORDER BY id DESC, day DESC LIMIT 7 OFFSET 3;
SELECT amount FROM events ORDER BY amount DESC LIMIT 9;
SELECT amount FROM events ORDER BY amount LIMIT 9;
SELECT day, id FROM events WHERE kind = 'k1' ORDER BY day, id;
SELECT day, id FROM events WHERE kind = 'k1' ORDER BY day DESC, id DESC LIMIT 12;
SELECT kind, day, id FROM events WHERE kind IN ('k1', 'k2') ORDER BY kind, day, id;
SELECT lower(kind), id, day FROM events WHERE amount > 5 ORDER BY lower(kind), id, day LIMIT 30;
SELECT kind, count(*) FROM events GROUP BY kind;
SELECT DISTINCT ON (kind) kind, day FROM events ORDER BY kind, day;
SELECT min(amount), max(amount), min(id), max(id) FROM events;
SELECT id FROM events WHERE day = 10;
SELECT id FROM events WHERE day > 9 AND day <= 20;
SELECT id FROM events WHERE 10 > day;
SELECT id FROM events WHERE day <> 10 AND day >= 19;
SELECT id FROM events WHERE day IN (9, 20, NULL, 77);
SELECT id FROM events WHERE day = 9999999999 OR day = 21 OR id = 3;
SELECT id FROM events WHERE day < 9999999999 AND day > 27.5;
SELECT id FROM events WHERE day = NULL OR day IS NULL;
SELECT id FROM events WHERE day = (SELECT max(day) FROM events);
SELECT id FROM events WHERE day IN (SELECT day FROM events WHERE id < 4);
SELECT n, id FROM generate_series(8, 22) n LEFT JOIN events ON day = n AND id < 20;
SELECT a.id, b.id FROM events a JOIN events b ON b.id = a.id + 1 AND b.day = a.day + 7;
SELECT n, (SELECT max(id) FROM events WHERE day = n) FROM generate_series(8, 12) n;
SELECT id FROM events WHERE id IN (1, 2, 3) FOR UPDATE;
SELECT id FROM events WHERE kind = 'k0' ORDER BY day, id LIMIT 3 FOR UPDATE SKIP LOCKED;
PREPARE by_day(int) AS SELECT id FROM events WHERE day = $1;
EXECUTE by_day(9);
EXECUTE by_day(21);
EXECUTE by_day(NULL);

INSERT INTO events VALUES (1, 7, 'x', 1), (2, 14, 'x', 2), (1, 8, 'x', 3) ON CONFLICT (id, day) DO UPDATE SET amount = events.amount + excluded.amount RETURNING *;
INSERT INTO events VALUES (1, 7), (1, 29), (1, 29) ON CONFLICT DO NOTHING RETURNING id, day;
INSERT INTO events VALUES (1, 7) ON CONFLICT ON CONSTRAINT events_pkey DO UPDATE SET day = 6 RETURNING *;
UPDATE events SET day = day + 10, amount = amount + 1 WHERE day < 20 AND id BETWEEN 2 AND 60 RETURNING *;
UPDATE events e SET day = 0 FROM (VALUES (5), (5), (6)) v (id) WHERE e.id = v.id RETURNING e.*;
UPDATE events SET amount = amount + 100 WHERE amount BETWEEN 10 AND 200;
WITH moved AS (DELETE FROM events WHERE day = 29 RETURNING *) INSERT INTO events (id, day) SELECT id + 1000, 3 FROM moved RETURNING id;
INSERT INTO events_early (id, day) SELECT id + 2000 + 100 * day + 10000 * id, 1 FROM events WHERE day > 0;
INSERT INTO events (id, day) SELECT id + 5000, day FROM events_early;
WITH claimed AS (SELECT id, day FROM events WHERE kind = 'k2' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
UPDATE events e SET kind = 'done' FROM claimed c WHERE (e.id, e.day) = (c.id, c.day) RETURNING e.id;
DELETE FROM events WHERE id > 2000 OR day = 25;
SELECT tableoid::regclass::text, * FROM events;
MERGE INTO events e USING generate_series(55, 64) n ON e.id = n WHEN MATCHED AND n = 56 THEN DELETE
WHEN MATCHED THEN UPDATE SET day = n % 30, amount = 1 WHEN NOT MATCHED THEN INSERT (id, day) VALUES (n, n * 4 % 30);
SELECT tableoid::regclass::text, * FROM events;

-- errors
MERGE INTO events e USING (VALUES (57), (57)) v (n) ON e.id = n WHEN MATCHED THEN UPDATE SET day = 1;

CREATE TABLE places (country text, zone int, name text) PARTITION BY LIST (country);
CREATE TABLE places_north PARTITION OF places FOR VALUES IN ('no', 'se', 'no', NULL);
CREATE TABLE places_large PARTITION OF places FOR VALUES IN ('us') PARTITION BY RANGE (zone, name);
CREATE TABLE places_first PARTITION OF places_large FOR VALUES FROM (1, MINVALUE) TO (2, 'm');
CREATE TABLE places_second PARTITION OF places_large FOR VALUES FROM (2, 'm') TO (3, MAXVALUE);
CREATE TABLE places_remaining PARTITION OF places_large DEFAULT;
CREATE TABLE places_other PARTITION OF places DEFAULT;
ALTER TABLE places_north ADD PRIMARY KEY (zone, name);
CREATE INDEX ON places (zone);
INSERT INTO places SELECT c, z, n FROM unnest(ARRAY['us', 'de']) c, unnest(ARRAY[0, 1, 2, 3, 4, NULL]) z, unnest(ARRAY['a', 'm', 'z', NULL]) n;
INSERT INTO places VALUES ('no', 1, 'a'), (NULL, 2, 'b'), ('se', 1, 'a'), ('', 1, 'a') ON CONFLICT DO NOTHING;
SELECT tableoid::regclass::text, * FROM places;
SELECT * FROM places WHERE country IS NULL;
SELECT * FROM places WHERE country IS NOT NULL AND zone = 1;
SELECT * FROM places WHERE country > 'n' AND zone = 2;
SELECT * FROM places WHERE country < 'no' AND zone = 2;
SELECT * FROM places WHERE country = 'us' AND zone = 2 AND name < 'm';
SELECT * FROM places WHERE country = 'us' AND zone = 2 AND name >= 'm';
SELECT * FROM places WHERE zone = 3 AND name IS NULL;
SELECT * FROM places WHERE zone IS NULL AND name = 'a';
SELECT * FROM places WHERE zone BETWEEN 1 AND 3 AND country IN ('us');
SELECT * FROM places WHERE zone IN (2, 4) AND name = 'm';
SELECT zone FROM places ORDER BY zone DESC;
CREATE INDEX ON places_other (name) WHERE zone > 0;
CREATE INDEX ON places_remaining (upper(name));
SELECT * FROM places WHERE name IN ('a', 'z') AND zone > 0;
SELECT * FROM places WHERE upper(name) = 'M' AND country <> 'de';
SELECT n, country, zone FROM unnest(ARRAY['a', 'm']) n, LATERAL (SELECT * FROM places WHERE upper(name) = upper(n) OFFSET 0) found;
UPDATE places SET name = name || 'x' WHERE name >= 'm' AND name < 'zz' AND zone > 0 RETURNING *;
UPDATE places SET zone = zone + 1 WHERE country = 'no' OR country IS NULL;
UPDATE places_large SET zone = zone + 1;
UPDATE places SET country = 'us' WHERE country = 'de' AND zone = 2;
SELECT tableoid::regclass::text, * FROM places;

-- errors
INSERT INTO places_large VALUES ('de', 1, 'a');
INSERT INTO places_first VALUES ('de', 1, 'a');
INSERT INTO places_other VALUES (NULL, 1, 'a');
UPDATE places_large SET country = 'de';

CREATE TABLE readings (taken timestamptz, day date, amount int) PARTITION BY RANGE (day);
CREATE TABLE readings_1 PARTITION OF readings FOR VALUES FROM ('2024-01-01') TO ('2024-01-02');
CREATE TABLE readings_3 PARTITION OF readings FOR VALUES FROM ('2024-01-03') TO (MAXVALUE);
CREATE TABLE readings_other PARTITION OF readings DEFAULT;
CREATE INDEX ON readings (day);
INSERT INTO readings SELECT NULL, date '2023-12-30' + n, n FROM generate_series(0, 6) n UNION ALL VALUES (NULL::timestamptz, NULL::date, 7);
SELECT day FROM readings ORDER BY day;
SELECT day FROM readings WHERE day >= timestamp '2024-01-01 12:00' AND day < timestamptz '2024-01-04 12:00+00' ORDER BY day DESC;
SELECT day FROM readings WHERE day BETWEEN '2024-01-01' AND '2024-01-03';

CREATE TABLE depots (id int PRIMARY KEY);
CREATE TABLE scans (depot int REFERENCES depots ON UPDATE CASCADE ON DELETE CASCADE, origin int REFERENCES depots DEFERRABLE, note text) PARTITION BY RANGE (depot);
CREATE TABLE scans_low PARTITION OF scans FOR VALUES FROM (0) TO (10);
CREATE TABLE scans_high PARTITION OF scans FOR VALUES FROM (10) TO (20);
CREATE TABLE firings (number serial, event text);
CREATE FUNCTION record_firing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO firings (event) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, OLD::text, NEW::text)); IF
  TG_WHEN = 'BEFORE' AND NEW.note = 'move' THEN NEW.depot = 12; END IF; IF
  TG_WHEN = 'BEFORE' AND NEW.note = 'skip' THEN RETURN NULL; END IF; RETURN coalesce(NEW, OLD); END $$;
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OR DELETE ON scans FOR EACH ROW EXECUTE FUNCTION record_firing();
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OF note OR DELETE ON scans FOR EACH ROW EXECUTE FUNCTION record_firing();
CREATE TRIGGER after_statement AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON scans EXECUTE FUNCTION record_firing();
CREATE TRIGGER own_statement BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON scans_high EXECUTE FUNCTION record_firing();
INSERT INTO depots VALUES (1), (2), (3), (11), (12);
INSERT INTO scans VALUES (1, 3, 'a'), (11, 3, 'b'), (2, 3, 'skip');
INSERT INTO scans_high VALUES (12, 3, 'c');
UPDATE scans SET note = 'd' WHERE depot = 11;
UPDATE scans SET depot = 2 WHERE depot = 11;
UPDATE scans SET note = 'move' WHERE depot = 1;
SELECT * FROM firings;
UPDATE depots SET id = 13 WHERE id = 2;
DELETE FROM depots WHERE id = 12;
SELECT tableoid::regclass::text, * FROM scans;

-- errors
INSERT INTO scans VALUES (5, 3, 'a');
INSERT INTO scans VALUES (1, 3, 'move');
DELETE FROM depots WHERE id = 3;
TRUNCATE depots;
TRUNCATE ONLY scans;

BEGIN;
SET CONSTRAINTS scans_origin_fkey DEFERRED;
INSERT INTO scans VALUES (1, 4, 'e');
DELETE FROM depots WHERE id = 3;
INSERT INTO depots VALUES (3), (4);
COMMIT;
TRUNCATE firings RESTART IDENTITY;
TRUNCATE depots CASCADE;
SELECT event FROM firings;
SELECT * FROM scans;
