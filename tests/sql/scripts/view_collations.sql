-- The system tables and LIKE know the collation of a view's column.
CREATE TABLE labels (id int, code text COLLATE "C", title text);
CREATE VIEW label_texts AS
  SELECT id, code, title, title COLLATE "C" AS sort_key, lower(code) AS folded FROM labels;
CREATE OR REPLACE VIEW label_texts AS
  SELECT id, code, title, title COLLATE "C" AS sort_key, lower(code) AS folded, ARRAY[code] AS codes
  FROM labels;
CREATE VIEW label_codes AS SELECT code, title FROM label_texts UNION SELECT 'a', 'b';
CREATE TABLE label_copies (LIKE label_texts);
SELECT relname, attname, attcollation FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
  WHERE relname LIKE 'label%' AND attnum > 0 ORDER BY 1, attnum;
SELECT column_name, collation_name FROM information_schema.columns
  WHERE table_name = 'label_texts' ORDER BY ordinal_position;
CREATE TEMPORARY VIEW temporary_codes AS SELECT code FROM labels;
SELECT attcollation FROM pg_attribute WHERE attrelid = 'temporary_codes'::regclass;
DROP TABLE labels CASCADE;
