-- Where libpg_query's scanner and grammar differ from PostgreSQL's.
CREATE TABLE event (id int PRIMARY KEY, at timestamptz);

-- describe
DELETE FROM event WHERE at < now() - INTERVAL $1 DAY;
SELECT INTERVAL $1;
SELECT INTERVAL (3) $1;
SELECT INTERVAL /* comment */ $1 HOUR TO MINUTE;
SELECT DATE $1;
SELECT pg_catalog.date $1;
SELECT TIMESTAMP WITH TIME ZONE $1;
SELECT integer $1;
SELECT varchar(3) $1;
SELECT "numeric"(5, 2) $1;
SELECT id $1 FROM event;
SELECT abs(id) $1 FROM event;
SELECT EXTRACT($1 FROM at) FROM event;
ALTER USER app PASSWORD $1;
ALTER ROLE app WITH ENCRYPTED PASSWORD $1;
CREATE USER app PASSWORD $1;
SET statement_timeout = $1;
SET LOCAL search_path TO public, $1;
SET TIME ZONE $1;
SET SCHEMA $1;
SELECT $1abc;
SELECT $1::interval day, CAST($2 AS date), "extract"($3, at), $4 * interval '1 day' FROM event;

SELECT 1 NOT /* comment */ IN (2), 'a' NOT -- comment
  LIKE 'b', 1 NOT /**/ BETWEEN 2 AND 3;
SELECT NULL::timestamp WITH /* comment */ TIME ZONE ORDER BY 1 NULLS /* comment */ FIRST;
SELECT 'con' -- it's a comment
  -- and another
  'tinued';
SELECT E'a' -- comment
  '\'/* text */', 'b\' /* comment */, e'x''\'--';
SELECT '/* text */', $$-- text$$, $a$ $$ /* $a$, 1 AS "/* name */", 2 AS "a""--", 3 AS a$$ /* ' */;
SELECT 1 +/* /* nested */ ' */2, 6/-- comment
  2, 2*/**/3;
SELECT U&'!0041' /* comment */ UESCAPE /* comment */ '!' AS U&"!0042" /**/ UESCAPE '!';
CREATE VIEW commented /* AS */ AS /* first */ SELECT 'a' -- comment
  'b' AS text, 1 NOT /**/ IN (2) AS test -- last
  ;
TABLE commented;

-- errors
SELECT 'not' /* comment */
  'continued';
SELECT 1 /* /* */;
SELECT 123abc;
SELECT 0x10;
SELECT 1_000;
SELECT 1e;
SELECT 1 WHERE 1 = ?;
