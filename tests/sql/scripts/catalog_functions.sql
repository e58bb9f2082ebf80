-- Catalog functions on unusual and nonexistent objects.
CREATE TABLE crate (id serial PRIMARY KEY, label bpchar, labels bpchar[], code char(3));
CREATE VIEW labels AS SELECT label FROM crate;
COMMENT ON TABLE crate IS 'table comment';
SELECT format_type(1042, -1), format_type(1042, NULL), format_type(1014, -1), format_type(1042, -7);
SELECT format_type(atttypid, atttypmod) FROM pg_attribute
  WHERE attrelid = 'crate'::regclass AND attnum > 0;
SELECT type, typmod, format_type(type, typmod)
  FROM unnest('{0,16,17,18,20,23,25,700,1007,1009,1015,1042,1043,1082,1083,1114,1184,1700,987654321}'::oid[]) AS type,
    unnest('{NULL,-1,0,3,4,5,655366}'::int[]) AS typmod;
SELECT format_type(1186, -1), format_type(1186, 2147418115), format_type(1186, 589823);
SELECT has_table_privilege(987654321, 'insert'), has_table_privilege(current_user, 0, 'select');
SELECT has_table_privilege('crate', ' SELECT , insert'), has_table_privilege('pg_class', 'select');
SELECT has_table_privilege('crate_pkey', 'select'), has_table_privilege('crate_id_seq', 'select');
SELECT has_table_privilege('crate', 'select with grant option');
SELECT has_table_privilege('crate', 'references'), has_table_privilege('crate', 'trigger');
SELECT has_table_privilege('public', 'crate', 'select');
SELECT has_table_privilege('public', 'pg_class', 'select');
GRANT SELECT ON crate TO PUBLIC;
SELECT has_table_privilege('public', 'crate', 'select'),
  has_table_privilege('public', 'crate', 'select with grant option, trigger');
SELECT pg_table_is_visible(987654321), pg_type_is_visible(987654321);
SELECT pg_function_is_visible(id), pg_get_function_result(id), pg_get_function_arguments(id)
  FROM unnest('{401,870,946,987654321}'::oid[]) AS id ORDER BY id;
SELECT pg_collation_is_visible(987654321), pg_collation_is_visible(100), pg_collation_is_visible(950);
SELECT pg_get_indexdef(987654321), pg_get_constraintdef(987654321), pg_get_viewdef(987654321);
SELECT pg_get_indexdef('crate_pkey'::regclass, -1, true), pg_get_indexdef('crate'::regclass);
SELECT pg_get_viewdef('labels') IS NULL, pg_get_viewdef('crate', true);
SELECT pg_get_userbyid(987654321), obj_description(987654321), col_description(987654321, 1);
SELECT col_description('crate'::regclass, 0), obj_description('crate'::regclass, 'pg_type');
SELECT pg_relation_is_publishable(987654321);
SELECT pg_encoding_to_char(6), pg_encoding_to_char(-1), pg_encoding_to_char(99);
CREATE TYPE mood AS ENUM ('calm');
SELECT pg_table_is_visible('mood'::regtype), has_table_privilege('mood'::regtype::oid, 'select');
SELECT to_regtype('absent'), to_regtype('int'), to_regtype('mood[]'), to_regclass('absent');
SELECT to_regtype('varchar(3)'), to_regtype('char'), to_regclass('absent.crate'), to_regclass('1259');
SELECT 'timestamp (3) with  time zone'::regtype, 'numeric(10, 2)[3]'::regtype, 'float(24)'::regtype;

-- errors
SELECT has_table_privilege('crate', 'usage');
SELECT has_table_privilege('crate', 'fly');
SELECT has_table_privilege(987654321, '');
SELECT has_table_privilege('absent', 'select');
SELECT has_table_privilege('absent', 'crate', 'select');
SELECT pg_get_serial_sequence('labels', 'absent');

-- unsupported
SELECT pg_encoding_to_char(8);

-- The name of a polymorphic type is valid input.
SELECT id::oid::regtype::text::regtype::oid FROM unnest(ARRAY[2276, 2277, 2283, 2776, 3500, 5077, 5078]) id;
