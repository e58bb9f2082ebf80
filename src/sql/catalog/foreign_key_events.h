#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "types/value.h"

namespace quorate {

class StatementContext;
class TableWriter;

// A row change whose foreign key is enforced at the end of the statement.
struct ForeignKeyEvent {
  enum class Kind : std::uint8_t {
    kChildWrite,
    // An update that keeps the key of a child row which the transaction has already written.
    kChildRewrite,
    kParentDelete,
    kParentUpdate,
  };

  Kind kind;
  ForeignKeyReference constraint;
  // The referenced values, in the order of the parent index; before the change for a parent.
  std::vector<Value> key;
  // The referenced values after a kParentUpdate.
  std::vector<Value> new_key;
  // The stored key of the child row that was written. If it is empty, every child row counts.
  std::string child_row_key;
  // Equal for the consecutive events of one part of a statement or action. Set by add_event.
  std::int64_t group = 0;

  [[nodiscard]] bool is_parent_change() const { return kind >= Kind::kParentDelete; }
};

// The events of one statement and of its actions. Beyond work_mem, they are in a temporary file.
class ForeignKeyEvents {
 public:
  ForeignKeyEvents();
  ForeignKeyEvents(const ForeignKeyEvents&) = delete;
  ForeignKeyEvents& operator=(const ForeignKeyEvents&) = delete;
  ~ForeignKeyEvents();

  // Names the source of the next events, which is null unless they result from an update.
  void set_updater(const TableWriter* updater) { updater_ = updater; }
  void end_group() { ++group_; }

  Result<void> add_event(const StatementContext& context, ForeignKeyEvent event);
  Result<ForeignKeyEvent> read_event(std::size_t index);
  // Returns whether an event that is handled after the child event at index checks the same
  // constraint for the same row.
  Result<bool> has_later_check(const StatementContext& context, std::size_t index);
  [[nodiscard]] std::size_t get_event_count() const;
  void clear();
  void swap_events(ForeignKeyEvents& other);

 private:
  struct Storage;

  // Null while there is no event.
  std::unique_ptr<Storage> storage_;
  const TableWriter* updater_ = nullptr;
  const TableWriter* group_updater_ = nullptr;
  std::int64_t group_ = 0;
};

}  // namespace quorate
