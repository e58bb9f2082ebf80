CREATE TABLE notes (id serial PRIMARY KEY, body text);
CREATE VIEW note_ids AS SELECT id FROM notes;
COMMENT ON TABLE public.notes IS 'A table';
COMMENT ON COLUMN public.notes.body IS 'It''s text';
COMMENT ON COLUMN notes.id IS 'Removed below';
COMMENT ON COLUMN notes.id IS NULL;
COMMENT ON INDEX notes_pkey IS 'An index';
COMMENT ON SEQUENCE notes_id_seq IS 'A sequence';
COMMENT ON VIEW note_ids IS 'A view';
COMMENT ON COLUMN note_ids.id IS 'A view column';
CREATE OR REPLACE VIEW note_ids AS SELECT id, 1 AS one FROM notes;
ALTER TABLE notes ALTER body TYPE varchar(10);
SELECT objoid::regclass::text, objsubid, description FROM pg_description WHERE objoid >= 16384;
SELECT obj_description('notes'::regclass), obj_description('notes'::regclass, 'pg_type'), col_description('notes'::regclass, 2), col_description('notes'::regclass, 1);

-- errors
COMMENT ON TABLE missing IS '';
COMMENT ON TABLE note_ids IS '';
COMMENT ON COLUMN notes.missing IS '';
COMMENT ON COLUMN body IS '';
COMMENT ON COLUMN notes_pkey.id IS '';

-- unsupported
COMMENT ON ROLE nobody IS '';
