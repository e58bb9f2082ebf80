-- Equal keys of one definition are merged. The primary key wins, and takes the first name.
CREATE TABLE parcels (id int UNIQUE, code text UNIQUE, a int, b int, CONSTRAINT by_id UNIQUE (id), PRIMARY KEY (id),
  CONSTRAINT by_code UNIQUE (code), CONSTRAINT unused UNIQUE (code), UNIQUE (a, b), UNIQUE (b, a), UNIQUE (a, b));
ALTER TABLE parcels ADD label text UNIQUE CONSTRAINT by_label UNIQUE;
ALTER TABLE parcels ADD UNIQUE (a), ADD UNIQUE (a);
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'parcels'::regclass;
ALTER TABLE parcels DROP CONSTRAINT by_code;
INSERT INTO parcels VALUES (1, 'a'), (2, 'a') ON CONFLICT DO NOTHING;

-- errors
CREATE TABLE bad (id int PRIMARY KEY, PRIMARY KEY (id));

-- A generated constraint name is unique in its schema.
CREATE TABLE scans (parcel_id int REFERENCES parcels CHECK (parcel_id > 0),
  CONSTRAINT scans_pkey CHECK (true), CONSTRAINT scans_parcel_id_idx CHECK (true));
ALTER TABLE scans RENAME TO old_scans;
CREATE TABLE scans (parcel_id int PRIMARY KEY REFERENCES parcels CHECK (parcel_id > 0));
CREATE INDEX ON scans (parcel_id);
CREATE SCHEMA other;
CREATE TABLE other.scans (parcel_id int REFERENCES parcels);
SELECT conrelid::regclass::text, conname FROM pg_constraint WHERE conrelid IN ('scans'::regclass, 'other.scans'::regclass);
SELECT indexname FROM pg_indexes WHERE tablename = 'scans' AND schemaname = 'public';
DROP SCHEMA other CASCADE;

-- The catalog has the declared column order of a foreign key.
CREATE TABLE accounts (region int, branch int, id int, PRIMARY KEY (region, branch, id));
CREATE TABLE charges (a int, b int, r int, CONSTRAINT payer FOREIGN KEY (a, r, b) REFERENCES accounts (id, region, branch));
SELECT pg_get_constraintdef(oid), conkey, confkey FROM pg_constraint WHERE conname = 'payer';
ALTER TABLE charges ALTER a TYPE bigint;
SELECT pg_get_constraintdef(oid), conkey, confkey FROM pg_constraint WHERE conname = 'payer';
SELECT column_name::text, ordinal_position::int, position_in_unique_constraint::int
  FROM information_schema.key_column_usage WHERE constraint_name = 'payer';
INSERT INTO accounts VALUES (1, 2, 3);
INSERT INTO charges VALUES (3, 2, 1);
