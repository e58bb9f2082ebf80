#pragma once

#include <span>
#include <string_view>

#include "tests/simulation/workload/history_recorder.h"

namespace quorate::simulation {

// The body of one kind of transaction. A re-execution gets an equal Random.
struct Program {
  std::string_view name;
  Result<void> (*run)(RecordingTransaction& transaction, Random& random) = nullptr;
  // The relative frequency, before each seed scales it.
  double weight = 1;
  // What the same client runs next, at once.
  const Program* follow_up = nullptr;

  [[nodiscard]] TransactionPlan create_plan(std::uint64_t seed) const {
    return {.name = name, .body = [run = run, seed](RecordingTransaction& transaction) {
              Random random(seed);
              return run(transaction, random);
            }};
  }
};

std::span<const Program> get_programs();

// Like DML, reads the definition without validation and relies on the schema barrier.
Result<void> write_relation(RecordingTransaction& transaction);
Result<void> change_schema(RecordingTransaction& transaction);

// Reads every row, and every register but the progress register.
Result<void> read_everything(RecordingTransaction& transaction);

}  // namespace quorate::simulation
