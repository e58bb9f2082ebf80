#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "sql/context/nested_executor.h"

namespace quorate {

// Distinguishes a routine that polls for another transaction's commit from bulk work. It *polls* if
// it writes no row, and keeps repeating a few reading statements with the same parameters.
class PollingDetector {
 public:
  // Call after a write or other progress, and before the first statement of a routine.
  void clear_reads() { first_read_time_.reset(); }

  // Call before each nested statement that reads a table.
  void record_read(const NestedStatement& statement, MonotonicTime now);

  // Describes the last call of record_read.
  [[nodiscard]] bool is_polling() const { return first_read_time_ && is_polling_; }

 private:
  std::optional<MonotonicTime> first_read_time_;
  // Of the text and the parameters of the recent statements. Distinct.
  std::vector<std::size_t> hashes_;
  // When the last of hashes_ was added, and the number of statements since.
  MonotonicTime last_addition_time_;
  std::size_t repetition_count_ = 0;
  bool is_polling_ = false;
};

}  // namespace quorate
