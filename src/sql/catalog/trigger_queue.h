#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/spill/row_store.h"

namespace quorate {

class Catalog;

// One firing of a trigger.
struct TriggerCall {
  const TableSchema* table = nullptr;
  const TriggerSchema* trigger = nullptr;
  TriggerEvent event = TriggerEvent::kInsert;
  // Each is an array of the values of all columns, or NULL if the event has no such row.
  Value old_row;
  Value new_row;
  // The old_row and new_row of each such change of the statement. Null if none was recorded.
  RowStore* transition_rows = nullptr;
  // Of a deferred call: the role that has caused it, unless that was a superuser.
  std::optional<ObjectId> role_id;
};

// The AFTER triggers that wait for the end of a statement or transaction. Beyond work_mem, they are
// in a temporary file.
class TriggerQueue {
 public:
  // A kind of change that a statement makes, for its statement-level triggers.
  struct Change {
    const TableSchema* table = nullptr;
    TriggerEvent event = TriggerEvent::kInsert;
    // The columns in SET.
    std::vector<bool> columns;
    // The get_call_count at the latest end of a part of the statement that makes the change.
    std::optional<std::size_t> end_index{};
  };

  // A state to which the queue can return.
  struct Position {
    // Half-open index ranges of the calls that have not been taken.
    std::vector<std::pair<std::size_t, std::size_t>> ranges;
    // The tables of those calls, whose definitions must not change.
    std::set<ObjectId> table_ids;
  };

  explicit TriggerQueue(const MemoryLimits& limits) : limits_(limits) {}

  Result<void> add_call(const TriggerCall& call);
  // Adds call ahead of the call next_index, which is a result of get_call_count.
  Result<void> insert_call(const TriggerCall& call, std::size_t next_index);
  // Counts the calls that were ever added.
  [[nodiscard]] std::size_t get_call_count() const { return rows_.get_row_count(); }
  // Adds the rows of change, whose trigger is ignored, to the transition_rows of later calls.
  Result<void> add_transition_row(const TriggerCall& change);
  // Removes the calls, and visits each in order. visit can add further ones, which stay queued.
  Result<void> take_calls(const Catalog& catalog,
                          absl::FunctionRef<Result<void>(const TriggerCall&)> visit);

  // Returns the tables of the queued calls, and of those that take_calls is visiting.
  [[nodiscard]] std::set<ObjectId> list_table_ids() const;
  [[nodiscard]] const Position& get_position() const { return position_; }
  void roll_back_to(const Position& position) { position_ = position; }

  // In the order of their ends.
  std::vector<Change> changes;

 private:
  enum Column : std::uint8_t {
    kTableId,
    kTriggerIndex,
    kEvent,
    kOldRow,
    kNewRow,
    kRoleId,
    kColumnCount
  };

  MemoryLimits limits_;
  MemoryAccount memory_{limits_};
  RowStore rows_{memory_, kColumnCount};
  std::map<std::pair<ObjectId, TriggerEvent>, RowStore> transition_rows_;
  Position position_;
  std::vector<const Position*> visited_positions_;
};

}  // namespace quorate
