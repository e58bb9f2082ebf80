#pragma once

#include "sql/parser/convert_ddl.h"

namespace quorate {

// Sets the partition_key and partition_of of result.
Result<void> convert_partition_clauses(const CreateStmt& statement, ast::CreateTable& result);

// Returns nullopt unless statement attaches or detaches a partition.
Result<std::optional<ast::DdlStatement>> convert_partition_command(const AlterTableStmt& statement);

}  // namespace quorate
