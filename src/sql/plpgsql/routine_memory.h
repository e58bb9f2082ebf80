#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "sql/catalog/statement_context.h"

namespace quorate::plpgsql {

// Counts what all running routines of a session hold, against the memory limit of one statement and
// the pool of the writer.
class RoutineMemory {
 public:
  explicit RoutineMemory(const MemoryLimits& limits) : limits_(limits) {}

  // Returns the object of the running routines, or else a new one.
  static std::shared_ptr<RoutineMemory> get_instance(StatementContext& context);

  // The result must not outlive this object.
  [[nodiscard]] MemoryAccount create_account() { return account_.create_child(); }

  // Counts value until release_value, unless it fails. A large allocation that several variables
  // share, such as the argument of a recursive call, counts once.
  Result<void> add_value(const Value& value);
  void release_value(const Value& value);

 private:
  MemoryLimits limits_;
  MemoryAccount account_{limits_};
  absl::flat_hash_map<const void*, std::size_t> reference_counts_by_address_;
};

}  // namespace quorate::plpgsql
