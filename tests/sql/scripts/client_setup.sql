-- What drivers and migration tools send when they connect.
CREATE TABLE spans (id serial PRIMARY KEY, span interval);
INSERT INTO spans (span) VALUES ('0'), ('1 year 2 mons 3 days 04:05:06.789'), ('-14 mons'), ('3 days'),
  ('-0.5 s'), ('0.000001 s'), ('1 day -01:00:10'), ('-1 day 100:00:00'), ('1 min'), ('-00:01:00.25'),
  ('178956970 years 7 mons'), ('-2147483648 days'), ('2562047788:00:54.775807'), (NULL);
SELECT '1 day'::interval::text;
SET intervalstyle = iso_8601;
SHOW intervalstyle;
SELECT '1 day'::interval::text;
SELECT span::text, ARRAY[span]::text, to_json(span), concat(span), span::text::interval = span
  FROM spans ORDER BY id;
RESET intervalstyle;
SELECT span::text FROM spans ORDER BY id;

SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE;
SHOW timezone;
SET TIME ZONE INTERVAL '-03:30:45' HOUR TO MINUTE;
SELECT current_setting('timezone'), '2020-01-01 00:00Z'::timestamptz::text;
SET TIME ZONE INTERVAL '5' HOUR;
SELECT current_setting('timezone'), '2020-01-01 00:00Z'::timestamptz::text;
SET timezone = 'interval ''05:45''';
SHOW timezone;
SET TIME ZONE 'UTC';

SELECT 'decimal(8,2)'::regtype::oid, 'character varying(20)'::regtype::oid;
SELECT typname FROM pg_type
  WHERE typinput = 'array_in(cstring,oid,integer)'::regprocedure AND oid IN (23, 1007);
SELECT 'pg_catalog.array_in(cstring, oid, int4)'::regprocedure::text;
SELECT (current_database() || '.public.spans')::regclass::text,
  to_regclass(format('"%s"."public"."spans"', current_database()))::text,
  to_regclass(current_database() || '.public.absent');
SELECT * FROM pg_get_keywords() ORDER BY word;
SELECT upper(pg_get_keywords.word) FROM pg_catalog.pg_get_keywords() WHERE catcode = 'R' ORDER BY 1;
SELECT max(keywords.spelling) FROM pg_get_keywords() keywords (spelling);

-- errors
SET intervalstyle = absent;
SET TIME ZONE INTERVAL '1 day';
SET TIME ZONE INTERVAL '200' HOUR;
SET TIME ZONE INTERVAL 'absent';
SELECT 'absent.public.spans'::regclass;

-- unsupported
SELECT 'now()'::regprocedure;
SET intervalstyle = sql_standard;
