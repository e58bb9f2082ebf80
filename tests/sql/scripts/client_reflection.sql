-- The catalog columns with which Sequelize describes a table.
CREATE TABLE depots (id int PRIMARY KEY);
CREATE TABLE parcels (id int PRIMARY KEY, depot_id int REFERENCES depots);
COMMENT ON COLUMN parcels.depot_id IS 'origin';
SELECT schemaname, relname, objsubid, description
  FROM pg_statio_all_tables JOIN pg_description ON objoid = relid WHERE relname = 'parcels';
SELECT constraint_name, keys.column_name, used.table_name, used.column_name,
    current_database() = ALL (ARRAY[constraints.table_catalog::name, keys.table_catalog::name,
      constraint_catalog::name, unique_constraint_catalog::name])
  FROM information_schema.table_constraints constraints
  JOIN information_schema.key_column_usage keys USING (constraint_catalog, constraint_name)
  JOIN information_schema.constraint_column_usage used USING (constraint_catalog, constraint_name)
  JOIN information_schema.referential_constraints USING (constraint_catalog, constraint_name)
  WHERE constraints.table_name IN ('depots', 'parcels');

-- Prisma and TypeORM.
CREATE TABLE priced (id serial, price numeric(8, 2), label text);
SELECT column_name, numeric_precision_radix, ('"' || udt_schema || '"."' || udt_name || '"')::regtype::text
  FROM information_schema.columns JOIN pg_class ON relname = table_name AND reltype > 0
  WHERE table_name = 'priced' ORDER BY 1;
SELECT data_type, start_value, minimum_value, maximum_value, increment, cycle_option::text
  FROM information_schema.sequences WHERE sequence_schema = 'public' AND sequence_name = 'priced_id_seq';
SELECT prosrc, pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace;

-- ActiveRecord's test whether a column type can be compared without case.
SELECT name,
    EXISTS (SELECT * FROM pg_proc WHERE proname = 'lower' AND proargtypes = ARRAY[name::regtype]::oidvector),
    EXISTS (SELECT * FROM pg_proc JOIN pg_cast ON ARRAY[casttarget]::oidvector = proargtypes
      WHERE proname = 'lower' AND castsource = name::regtype)
  FROM unnest(ARRAY['text', 'character varying(80)', 'character(4)', '"char"', 'name', 'boolean', 'smallint',
    'integer', 'bigint', 'numeric(8,2)', 'real', 'double precision', 'date', 'time', 'timestamp(6) without time zone',
    'timestamptz', 'interval', 'uuid', 'bytea', 'json', 'jsonb', 'oid', 'text[]']) AS types (name);
SELECT castsource, castfunc, castcontext, castmethod, proname, proargtypes, prorettype, prosrc
  FROM pg_cast LEFT JOIN pg_proc ON pg_proc.oid = castfunc
  WHERE casttarget = 25 AND castsource IN (16, 18, 19, 1042, 1043);
SELECT text(true), text('a '::char(2)), text('a'::name), text('a'::"char");
SELECT ARRAY[25, 23]::oidvector = '25 23', ARRAY[25]::oidvector = ARRAY[23]::oidvector;
-- errors
SELECT ARRAY[NULL]::oidvector = '25';
SELECT ARRAY[]::oidvector = '25';
