-- pg_dump can create a table after the overload that it calls, and before the others.
SET search_path = '';
SET check_function_bodies = off;
CREATE FUNCTION public.is_valid(code bigint) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT code > 0';
CREATE TABLE public.parcels (code int CHECK (public.is_valid(code)));
CREATE FUNCTION public.is_valid(code text) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT false';
INSERT INTO public.parcels VALUES (1) RETURNING public.is_valid(code::text);
CREATE FUNCTION public.get_label(code int) RETURNS text LANGUAGE sql AS 'SELECT ''number''';
CREATE VIEW public.labels AS SELECT public.get_label('1');
CREATE FUNCTION public.get_label(code int, width int) RETURNS text LANGUAGE sql AS 'SELECT ''padded''';

-- These would take over a stored call, or make it ambiguous.
-- unsupported
CREATE FUNCTION public.is_valid(code int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT false';
CREATE FUNCTION public.get_label(code text) RETURNS text LANGUAGE sql AS 'SELECT ''text''';
CREATE FUNCTION public.get_label(code date) RETURNS text LANGUAGE sql AS 'SELECT ''date''';

INSERT INTO public.parcels VALUES (2);
TABLE public.labels;
