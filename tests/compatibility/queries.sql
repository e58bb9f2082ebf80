-- Reads and changes every object of a fixture. The release that wrote it gave queries.out.
\set VERBOSITY sqlstate
SET TIME ZONE 'UTC';
SELECT * FROM samples ORDER BY id;
SELECT * FROM depots ORDER BY id;
SELECT * FROM events ORDER BY message;
SELECT count(*), md5(string_agg(concat_ws(',', id, depot_id, stage, created_at, price, note), ';' ORDER BY id)) FROM parcels;
SELECT count(*), md5(string_agg(depot_id || number, ';' ORDER BY depot_id, number)) FROM invoices;
SELECT count(*), sum(price) FROM open_parcels;
SELECT enum_range(NULL::stage), obj_description('depots'::regclass, 'pg_class'), col_description('depots'::regclass, 2);
SELECT indexname FROM pg_indexes WHERE tablename IN ('depots', 'parcels') ORDER BY 1;
SELECT has_table_privilege('clerk', 'events', 'INSERT'), has_table_privilege('clerk', 'events', 'DELETE'),
       has_table_privilege('clerk', 'open_parcels', 'SELECT');

-- A duplicate is found only if a new key has the bytes of the stored one.
SELECT format('INSERT INTO samples (id, %1$I) SELECT 4, %1$I::text::%2$s FROM samples WHERE id = %3$s',
              attname, format_type(atttypid, atttypmod), id)
  FROM pg_attribute, (VALUES (1), (-2)) AS ids (id)
  WHERE attrelid = 'samples'::regclass AND attnum BETWEEN 2 AND 19 ORDER BY attnum, id \gexec
SELECT count(*) FROM samples;
SELECT id FROM depots WHERE lower(name) = lower('ÅRHUS');
SELECT id FROM parcels WHERE created_at BETWEEN '2024-01-02 00:00Z' AND '2024-01-02 02:00Z' ORDER BY created_at;
SELECT id, price FROM parcels WHERE depot_id = 2 AND id % 10 = 0 ORDER BY price DESC NULLS LAST LIMIT 4;

INSERT INTO depots (id, name) VALUES (9, '');
\qecho :SQLSTATE
INSERT INTO invoices VALUES (9, '1');
\qecho :SQLSTATE
SELECT nextval('tickets');
INSERT INTO depots (name) VALUES ('Bergen') RETURNING id > 3, name_length, region;
INSERT INTO parcels (depot_id) VALUES (1) RETURNING id > 1200, stage;
DELETE FROM depots WHERE id = 3;
SELECT count(*) FROM parcels;
SELECT count(*) FROM parcels WHERE created_at > '2000-01-01 00:00Z';
