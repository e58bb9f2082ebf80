CREATE TABLE stock (unused int, id int, bin int, lot text, note json, PRIMARY KEY (id) INCLUDE (lot),
                    UNIQUE NULLS NOT DISTINCT (bin, lot), UNIQUE (bin, lot));
CREATE INDEX ON stock (bin DESC, (id + 1)) INCLUDE (note, lot) WHERE id > 0;
CREATE UNIQUE INDEX by_note ON stock ((note ->> 'code')) INCLUDE (id) NULLS NOT DISTINCT WHERE id > 10;
CREATE VIEW definitions AS
SELECT indexrelid::regclass::text, indnatts, indnkeyatts, indkey::text, indnullsnotdistinct, pg_get_constraintdef(c.oid),
       pg_get_indexdef(indexrelid, indnatts, true) AS last_column, (SELECT count(*) FROM pg_attribute WHERE attrelid = indexrelid)
FROM pg_index LEFT JOIN pg_constraint c ON conindid = indexrelid WHERE indrelid = 'stock'::regclass;
TABLE definitions;
SELECT pg_get_indexdef('by_note'::regclass);

INSERT INTO stock (id, bin, lot) VALUES (1, NULL, NULL), (2, 1, NULL), (3, NULL, 'a'), (11, 1, 'a');
INSERT INTO stock (id) VALUES (4) ON CONFLICT DO NOTHING;
INSERT INTO stock (id, bin) VALUES (4, 1) ON CONFLICT (bin, lot) DO UPDATE SET note = '1' RETURNING id;
ALTER TABLE stock DROP CONSTRAINT stock_bin_lot_key1, DROP unused;
SELECT id FROM stock WHERE bin IS NULL AND lot IS NULL;
SELECT id, note FROM stock WHERE bin = 1 AND lot IS NULL;
SELECT id FROM stock WHERE bin = 1 AND lot = NULL;
SELECT bin, lot, id FROM stock ORDER BY bin DESC, lot DESC;
DELETE FROM stock WHERE id = 1;
UPDATE stock SET lot = NULL WHERE id = 3;
REINDEX TABLE stock;
CREATE TABLE picks (bin int, lot text, FOREIGN KEY (bin, lot) REFERENCES stock (bin, lot) ON DELETE CASCADE);
INSERT INTO picks VALUES (1, NULL), (5, NULL), (1, 'a');

-- errors
INSERT INTO stock (id) VALUES (4);
INSERT INTO stock (id, bin) VALUES (12, 12);
INSERT INTO stock (id, bin) VALUES (4, 4), (5, 4);
INSERT INTO stock (id, bin) VALUES (4, 4), (5, 4) ON CONFLICT (bin, lot) DO UPDATE SET note = '1';
UPDATE stock SET bin = NULL WHERE id = 2;
CREATE UNIQUE INDEX ON stock (lot) NULLS NOT DISTINCT;
CREATE UNIQUE INDEX ON stock (bin) INCLUDE (id);
CREATE INDEX ON stock (bin) INCLUDE (missing);
CREATE INDEX ON stock (bin) INCLUDE ((id + 1));

DELETE FROM stock WHERE bin = 1;
TABLE picks;
ALTER TABLE stock DROP note;
TABLE definitions;
ALTER TABLE stock DROP lot CASCADE;
TABLE definitions;

-- An online build.
CREATE TABLE scans (id int PRIMARY KEY, code int);
INSERT INTO scans SELECT i, CASE WHEN i > 2 THEN i END FROM generate_series(1, 1500) i;

-- errors
ALTER TABLE scans ADD UNIQUE NULLS NOT DISTINCT (code);

DELETE FROM scans WHERE id = 1;
ALTER TABLE scans ADD UNIQUE NULLS NOT DISTINCT (code);
SELECT id FROM scans WHERE code IS NULL;
