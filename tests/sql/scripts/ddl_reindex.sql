CREATE TABLE parcel (id int, code text, weight int, body text);
INSERT INTO parcel SELECT i, 'c' || i, i % 7, repeat('x', 4000 / i) FROM generate_series(1, 1200) i;
CREATE UNIQUE INDEX by_id ON parcel (id);
CREATE UNIQUE INDEX by_code ON parcel (code);
CREATE UNIQUE INDEX by_code_descending ON parcel (code DESC);
CREATE UNIQUE INDEX by_upper_code ON parcel (upper(code));
CREATE INDEX by_weight ON parcel (weight);
CREATE TABLE scan (parcel_id int REFERENCES parcel (id));
INSERT INTO scan VALUES (5);
REINDEX INDEX by_weight;
REINDEX INDEX CONCURRENTLY by_id;
REINDEX (VERBOSE, CONCURRENTLY) TABLE public.parcel;
REINDEX TABLE scan;
BEGIN; REINDEX (CONCURRENTLY false) TABLE parcel; DELETE FROM parcel WHERE id = 8; COMMIT;
SELECT count(*), sum(length(body)) FROM parcel WHERE weight = 1;
ALTER TABLE parcel ADD CONSTRAINT unique_code UNIQUE USING INDEX by_code;
ALTER TABLE parcel ADD PRIMARY KEY USING INDEX by_id;
REINDEX INDEX by_id;
SELECT indexname FROM pg_indexes WHERE tablename = 'parcel';
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'parcel'::regclass;
INSERT INTO parcel VALUES (0, 'c1') ON CONFLICT ON CONSTRAINT unique_code DO NOTHING;
INSERT INTO scan VALUES (6);
CREATE UNIQUE INDEX by_id_and_code ON parcel (id, code);

-- errors
REINDEX INDEX absent;
REINDEX INDEX parcel;
REINDEX TABLE by_weight;
SELECT 1; REINDEX TABLE CONCURRENTLY parcel;
REINDEX (unknown_option) TABLE parcel;
ALTER TABLE parcel ADD UNIQUE USING INDEX absent;
ALTER TABLE parcel ADD UNIQUE USING INDEX scan;
ALTER TABLE parcel ADD UNIQUE USING INDEX unique_code;
ALTER TABLE parcel ADD UNIQUE USING INDEX by_weight;
ALTER TABLE parcel ADD UNIQUE USING INDEX by_code_descending;
ALTER TABLE parcel ADD UNIQUE USING INDEX by_upper_code;
ALTER TABLE parcel ADD PRIMARY KEY USING INDEX by_id_and_code;
ALTER TABLE parcel ADD CONSTRAINT scan UNIQUE USING INDEX by_id_and_code;
ALTER TABLE scan ADD UNIQUE USING INDEX by_id_and_code;
CREATE TABLE other (id int, UNIQUE USING INDEX by_id);
DROP INDEX unique_code;
DELETE FROM parcel WHERE id = 5;
INSERT INTO scan VALUES (8);
INSERT INTO parcel VALUES (NULL);

-- unsupported
REINDEX SCHEMA public;
ALTER TABLE parcel ADD UNIQUE USING INDEX by_id_and_code DEFERRABLE;
