-- Values that get a domain or a type modifier without an ordinary cast.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE DOMAIN small_quantity AS quantity CHECK (VALUE < 10);
CREATE TABLE item (quantity quantity, small small_quantity);
INSERT INTO item VALUES (1, 1), (2, 2);
CREATE TABLE lists AS SELECT ARRAY(SELECT quantity FROM item) AS quantities, ARRAY(SELECT small FROM item) AS smalls;
CREATE VIEW current_list AS SELECT ARRAY(SELECT quantity FROM item) AS quantities;
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('lists'::regclass, 'current_list'::regclass) AND attnum > 0;
INSERT INTO lists VALUES ('{}', '{5}');
SELECT quantities::text, smalls::text FROM lists;

-- errors
INSERT INTO lists VALUES ('{0}', '{}');
INSERT INTO lists VALUES ('{}', '{10}');

CREATE DOMAIN code AS varchar(3);
CREATE DOMAIN days AS interval day;
CREATE TABLE policy (code code, retention days, reminders days[] DEFAULT '{7,14}', grace interval day, delays interval minute[]);
CREATE VIEW default_reminders AS SELECT '{1,2}'::days[]::text AS reminders;
PREPARE add_policy AS INSERT INTO policy (code, retention) VALUES ($1::code, $2);
EXECUTE add_policy ('BER', '90');
SELECT code, retention, reminders::text FROM policy;
TABLE default_reminders;
SELECT 'BERN'::code, '{3}'::text::days[]::text, '{3}'::interval day[];
SELECT code, retention, reminders::text, grace, delays FROM json_populate_record(NULL::policy, '{"code": "HAM", "retention": 1, "reminders": [2], "grace": 3, "delays": [4]}');

-- errors
EXECUTE add_policy ('BERN', '90');
SELECT '{BERN}'::code[];
SELECT '{BERN}'::text::code[];
SELECT * FROM json_populate_record(NULL::policy, '{"code": "BERN"}');

CREATE DOMAIN route AS code[];
CREATE DOMAIN long_route AS route;
CREATE DOMAIN schedule AS days[];
PREPARE make_arrays AS SELECT ARRAY[$1]::code[]::text, ARRAY[$2, '1 day']::schedule::text;
EXECUTE make_arrays ('BER', '90');
PREPARE choose_reminders AS SELECT coalesce($1, reminders)::text FROM policy;
EXECUTE choose_reminders ('{90}');
EXECUTE choose_reminders (NULL);
SELECT '{90}'::schedule::text, '{HAM}'::long_route::text, ARRAY['BERN']::code[]::text;
SELECT coalesce(NULL, reminders)::text FROM policy;

-- errors
EXECUTE make_arrays ('BERN', '90');
SELECT '{HAMM}'::route;
SELECT '{HAMM}'::long_route;
