#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "sql/executor/key_table.h"
#include "sql/executor/large_values.h"
#include "sql/plan/plan.h"
#include "sql/planner/explain.h"

namespace quorate::executor {

using plan::Expression;
using plan::Slot;

class CommonTable;
class Subquery;
class WriteQueue;

// The state that the operators and expressions of one execution share.
class Frame {
 public:
  explicit Frame(const Plan& executed_plan);
  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;
  ~Frame();

  // These two create the object on first use.
  Subquery& get_subquery(std::uint32_t index);
  CommonTable& get_common_table(std::uint32_t index);

  [[nodiscard]] Result<void> check_for_interrupt() const {
    return context->transaction->check_for_interrupt();
  }

  // Takes the size of a row or argument list that is being evaluated. Fails if it is too large.
  // Also lets other fibers run after enough bytes, since check_for_interrupt assumes small steps.
  Result<void> count_row_bytes(std::size_t byte_count) {
    processed_bytes_ += byte_count;
    return processed_bytes_ < kBytesPerTimeSlice ? Result<void>() : end_time_slice(byte_count);
  }

  // Like count_row_bytes, for the elements of a list that is evaluated for each row.
  Result<void> count_elements(std::size_t element_count) {
    return count_row_bytes(std::min(element_count * kBytesPerElement, kBytesPerTimeSlice));
  }

  // Takes a value that was just computed or read.
  Result<void> count_new_value(const Value& value) {
    TRY(large_values_.track_value(value));
    return count_row_bytes(value.get_string_heap_size());
  }

  // Copies the values of source_slots to row, and returns it.
  Row load_slots(std::span<const Slot> source_slots, std::vector<Value>& row) const {
    row.resize(source_slots.size());
    for (std::size_t index = 0; index < source_slots.size(); ++index) {
      row[index] = slots[source_slots[index]];
    }
    return row;
  }

  void store_slots(std::span<const Slot> target_slots, Row row) {
    for (std::size_t index = 0; index < target_slots.size(); ++index) {
      slots[target_slots[index]] = row[index];
    }
  }

  void set_null(std::span<const Slot> target_slots) {
    for (const Slot slot : target_slots) {
      slots[slot] = Value();
    }
  }

  // Discards everything that belongs to one run.
  void reset();

  const Plan& plan;
  StatementContext* context = nullptr;
  MemoryLimits memory_limits;
  MemoryAccount memory{memory_limits};
  std::vector<Value> slots;
  std::vector<Value> parameters;
  // See plan::Construct::kLet.
  const Value* subject = nullptr;
  std::vector<std::optional<Value>> cached_values;
  // Set for EXPLAIN ANALYZE.
  std::unique_ptr<PlanStatistics> statistics;

  // Consecutive deferred writes of one queue.
  struct WriteRun {
    WriteQueue* queue = nullptr;
    std::size_t end_index = 0;
  };
  std::vector<WriteRun> write_runs;
  // The table id and stored key of each row with a deferred update or deletion, and the index id
  // and key of each row that was written to an arbiter of ON CONFLICT.
  std::optional<KeyTable> written_keys;

 private:
  static constexpr std::size_t kBytesPerTimeSlice = std::size_t{1} << 20U;
  static constexpr std::size_t kBytesPerElement = 16;

  Result<void> end_time_slice(std::size_t row_bytes);

  std::size_t processed_bytes_ = 0;
  LargeValues large_values_{memory_limits};
  std::vector<std::unique_ptr<Subquery>> subqueries_;
  std::vector<std::unique_ptr<CommonTable>> common_tables_;
};

// The slots and types of columns, as separate arrays.
struct ColumnList {
  explicit ColumnList(std::span<const plan::Column> columns);

  std::vector<Slot> slots;
  std::vector<TypeId> types;
};

}  // namespace quorate::executor
