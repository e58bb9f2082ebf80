#pragma once

// A subscriber copies each table that pg_publication_tables lists for any of its publications, so
// it would copy a row that they publish under two names twice.

#include <span>
#include <string>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Fails with kFeatureNotSupported if the publications include a partition under different names.
Result<void> check_published_names(const Catalog& catalog,
                                   std::span<const std::string> publication_names);

// Call for each relation that COPY TO names at the snapshot of a new slot. PostgreSQL has then
// listed the tables of its publications. It can start a copy before it reads the error of its
// stream, or after their correction, so this also fails if they use another name for a partition.
Result<void> check_initial_copy(const StatementContext& context, ObjectId relation_id);

}  // namespace quorate
