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
  JOIN information_schema.referential_constraints USING (constraint_catalog, constraint_name);
