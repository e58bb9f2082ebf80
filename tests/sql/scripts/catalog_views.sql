CREATE SEQUENCE unused_number AS smallint START 5 INCREMENT -2 MINVALUE -9 MAXVALUE 9 CYCLE CACHE 3;
CREATE SEQUENCE used_number CACHE 1;
SELECT nextval('used_number'), nextval('used_number');
SELECT sequencename, data_type, start_value, min_value, max_value, increment_by, cycle, cache_size, last_value
FROM pg_sequences ORDER BY 1;
CREATE TABLE item (id integer PRIMARY KEY, code integer UNIQUE);
CREATE TABLE note (body text);
SELECT relname, indexrelname, relid::regclass, indexrelid::regclass FROM pg_stat_user_indexes ORDER BY 2;
SELECT DISTINCT rolcanlogin, usesuper = rolsuper, passwd FROM pg_user JOIN pg_roles ON oid = usesysid;
SELECT * FROM pg_policies;
SELECT gid FROM pg_prepared_xacts;
CREATE TABLE ticket (number serial, id integer GENERATED ALWAYS AS IDENTITY (START 4 INCREMENT 2 MAXVALUE 90 CYCLE));
SELECT column_name, identity_start, identity_increment, identity_maximum, identity_minimum, identity_cycle::text
FROM information_schema.columns WHERE table_name = 'ticket' ORDER BY 1;
SELECT pg_tablespace_location(oid) FROM pg_tablespace WHERE spcname = 'pg_default';
CREATE TYPE state AS ENUM ('open');
CREATE TABLE parcel (code varchar(9), state state, tags text[], weight numeric, id bigint);
CREATE INDEX parcel_all ON parcel (code, state, tags, weight, (id + 1));
SELECT opcname, opcdefault, opcmethod, opcintype FROM pg_index JOIN pg_opclass ON pg_opclass.oid = ANY (indclass)
WHERE indexrelid = 'parcel_all'::regclass ORDER BY 1;
