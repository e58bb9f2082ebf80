#pragma once

// The parts of pg_catalog and information_schema that PostgreSQL clients query. A table has the
// columns that clients use, with PostgreSQL's names and in its order. List each new column of
// a released table in kAddedColumns (binder/view_upgrade.cc), or stored views with `*` break.

#include "sql/catalog/system_objects.h"

namespace quorate {

// pg_class, pg_attribute, pg_index, pg_constraint and the other descriptions of relations.
void add_relation_tables(SystemObjects& objects);

// pg_type, pg_namespace, pg_roles and the other descriptions of the database as a whole.
void add_database_tables(SystemObjects& objects);

// pg_depend and pg_rewrite, from which pg_dump derives the order of its script.
void add_dependency_tables(SystemObjects& objects);

// pg_proc, pg_trigger and the functions that describe their rows.
void add_routine_tables(SystemObjects& objects);

// pg_publication and the other descriptions of publications.
void add_publication_tables(SystemObjects& objects);

// Tables of PostgreSQL features that do not exist here, and that clients join all the same.
void add_empty_tables(SystemObjects& objects);

void add_information_schema(SystemObjects& objects);

// format_type, pg_get_indexdef and the other functions that describe objects.
void add_catalog_functions(SystemObjects& objects);

// pg_relation_size and its family.
void add_size_functions(SystemObjects& objects);

inline void add_system_catalog(SystemObjects& objects) {
  add_relation_tables(objects);
  add_database_tables(objects);
  add_dependency_tables(objects);
  add_routine_tables(objects);
  add_publication_tables(objects);
  add_empty_tables(objects);
  add_information_schema(objects);
  add_catalog_functions(objects);
  add_size_functions(objects);
}

}  // namespace quorate
