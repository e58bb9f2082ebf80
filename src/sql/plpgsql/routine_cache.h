#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <tuple>

#include "sql/plpgsql/sql_runner.h"

namespace quorate::plpgsql {

// The special variables of a trigger function, in the order of Signature::parameter_names.
inline constexpr std::array<std::string_view, 12> kTriggerVariableNames = {
    "new",      "old",        "tg_name",       "tg_when",         "tg_level", "tg_op",
    "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema", "tg_nargs", "tg_argv"};

// Parses the body of routine. That of an SQL function becomes a program of its statements.
Result<Program> compile_routine(const RoutineSchema& routine);

// The compiled routines of one thread.
class RoutineCache {
 public:
  // routine is in catalog. A trigger function has a program for each table_id, because its plans
  // depend on the columns, and any other routine for each collation. Can suspend.
  Result<std::shared_ptr<CompiledProgram>> get_program(
      const std::shared_ptr<const Catalog>& catalog, const RoutineSchema& routine,
      ObjectId table_id, bool has_c_collation);

 private:
  struct Entry {
    std::shared_ptr<const RoutineSchema> routine;
    std::shared_ptr<CompiledProgram> program;
  };

  absl::flat_hash_map<std::tuple<ObjectId, ObjectId, bool>, Entry> entries_;
  std::size_t source_bytes_ = 0;
};

}  // namespace quorate::plpgsql
