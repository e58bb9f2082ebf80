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
