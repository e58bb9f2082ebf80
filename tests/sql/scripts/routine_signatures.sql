-- The signature of a routine depends on the search_path of the reader, not on that of the writer.
CREATE TABLE hubs (id int, name text);
CREATE FUNCTION get_name(hub hubs) RETURNS text STABLE LANGUAGE sql AS 'SELECT hub.name';
CREATE SCHEMA jobs;
CREATE FUNCTION route_parcel(id int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION jobs.route_parcel(id int) RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE TABLE handlers (id int PRIMARY KEY, routine regprocedure);
CREATE INDEX ON handlers (routine);
INSERT INTO handlers VALUES (1, 'route_parcel(int)'), (2, 'get_name(hubs)');
SET search_path = jobs;
INSERT INTO public.handlers VALUES (3, 'route_parcel(int)');
INSERT INTO public.handlers SELECT 4, oid FROM pg_proc WHERE prosrc = 'SELECT 2';
SELECT id, routine::text, routine::regproc::text, ROW(routine)::text FROM public.handlers ORDER BY id;
SELECT id, prosrc FROM public.handlers JOIN pg_proc ON pg_proc.oid = routine::oid ORDER BY id;
SELECT id FROM public.handlers WHERE routine = 'route_parcel(int)'::regprocedure ORDER BY id;
RESET search_path;
SELECT id, routine::text FROM handlers ORDER BY id;
SELECT id, prosrc FROM handlers JOIN pg_proc ON pg_proc.oid = routine::oid ORDER BY id;
SELECT count(DISTINCT routine) FROM handlers;

-- pg_dump reads definitions with an empty search_path.
ALTER TABLE handlers ALTER routine SET DEFAULT 'get_name(hubs)';
CREATE VIEW routines AS SELECT 'get_name(hubs)'::regprocedure AS routine;
SET search_path = '';
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef;
SELECT pg_get_viewdef('public.routines'::regclass) LIKE '%''public.get_name(public.hubs)''%';

-- The order is that of the OIDs.
RESET search_path;
CREATE FUNCTION zz_earlier() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION aa_later() RETURNS int LANGUAGE sql AS 'SELECT 2';
SELECT 'zz_earlier()'::regprocedure < 'aa_later()'::regprocedure,
  'zz_earlier'::regproc >= 'aa_later'::regproc;

-- array_in is the only built-in function with an OID.
SELECT typinput > '-'::regproc, typinput::oid, typinput::oid::regproc::text, typinput <> 0,
  typinput::oid::regprocedure::text FROM pg_type WHERE oid = 1007;
SELECT 'array_in(cstring, oid, int)'::regprocedure::oid, 'pg_catalog.array_in'::regproc::oid;
