#pragma once

// Finds disagreements between the rows of a table and its indexes, constraints and overflow values.
// Reads the snapshot of context.transaction, and sorts within maintenance_work_mem.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Returns one line for each kind of damage of each object, with its count and first row. Ignores
// incomplete indexes, NOT VALID constraints and CHECK constraints that are not immutable.
Result<std::vector<std::string>> verify_table(StatementContext& context, const TableSchema& table);

// Calls visit with each overflow chunk of table and the number of fields that refer to it.
Result<void> count_chunk_references(
    StatementContext& context, const TableSchema& table,
    absl::FunctionRef<Result<void>(std::string_view key, std::uint64_t reference_count)> visit);

// Adds quorate_verify_table(regclass) and quorate_verify_tables(), which return those lines.
void add_verification_functions(SystemObjects& objects);

}  // namespace quorate
