#include "sql/catalog/foreign_key_events.h"

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/statement_context.h"
#include "sql/spill/row_store.h"

namespace quorate {
namespace {

enum Column : std::uint8_t {
  kKind,
  kForeignKeyId,
  kKey,
  kNewKey,
  kChildRowKey,
  kGroup,
  kColumnCount
};

std::vector<Value> copy_elements(const Value& array) {
  return {array.get_array().begin(), array.get_array().end()};
}

// Events are handled in this order. An UPDATE of a table that references itself can reach a row
// before the parent that was inserted earlier. The unchanged key of that row is still checked after
// the parent's action.
struct HandlingOrder {
  HandlingOrder(const ForeignKeyEvent& event, std::size_t event_index)
      : group(event.group),
        is_rewrite(event.kind == ForeignKeyEvent::Kind::kChildRewrite),
        index(event_index) {}

  auto operator<=>(const HandlingOrder&) const = default;

  std::int64_t group;
  bool is_rewrite;
  std::size_t index;
};

// The id of a foreign key, and the stored key of a child row.
using CheckedRow = std::pair<ObjectId, std::string>;

}  // namespace

struct ForeignKeyEvents::Storage {
  explicit Storage(const MemoryLimits& memory_limits) : limits(memory_limits) {}

  MemoryLimits limits;
  MemoryAccount memory{limits};
  RowStore rows{memory, kColumnCount};
  absl::flat_hash_map<std::int64_t, ForeignKeyReference> constraints_by_id;
  // Covers the first indexed_event_count events. Only has_later_check extends it.
  absl::flat_hash_map<CheckedRow, HandlingOrder> last_checks;
  std::size_t indexed_event_count = 0;
};

ForeignKeyEvents::ForeignKeyEvents() = default;
ForeignKeyEvents::~ForeignKeyEvents() = default;

Result<void> ForeignKeyEvents::add_event(const StatementContext& context, ForeignKeyEvent event) {
  if (!storage_) storage_ = std::make_unique<Storage>(context.get_memory_limits(MemoryUse::kQuery));
  if (std::exchange(group_updater_, updater_) != updater_) end_group();
  const ObjectId id = event.constraint.foreign_key->id;
  storage_->constraints_by_id.insert_or_assign(id, event.constraint);
  return storage_->rows.append_row(std::array<Value, kColumnCount>{
      Value::from_integer(static_cast<std::int64_t>(event.kind)), Value::from_integer(id),
      Value::from_array(std::move(event.key)), Value::from_array(std::move(event.new_key)),
      Value::from_string(event.child_row_key), Value::from_integer(group_)});
}

Result<ForeignKeyEvent> ForeignKeyEvents::read_event(std::size_t index) {
  const std::span<const Value> row = TRY(storage_->rows.read_row(index));
  return ForeignKeyEvent{
      .kind = static_cast<ForeignKeyEvent::Kind>(row[kKind].get_integer()),
      .constraint = storage_->constraints_by_id.at(row[kForeignKeyId].get_integer()),
      .key = copy_elements(row[kKey]),
      .new_key = copy_elements(row[kNewKey]),
      .child_row_key = std::string(row[kChildRowKey].get_string()),
      .group = row[kGroup].get_integer()};
}

Result<bool> ForeignKeyEvents::has_later_check(const StatementContext& context, std::size_t index) {
  const ForeignKeyEvent event = TRY(read_event(index));
  const CheckedRow row(event.constraint.foreign_key->id, event.child_row_key);
  auto& last_checks = storage_->last_checks;
  const auto is_found = [&] {
    const auto entry = last_checks.find(row);
    return entry != last_checks.end() && entry->second > HandlingOrder(event, index);
  };
  // The first call is usually for a violation, which ends the statement and needs no index.
  const bool extends_index = !last_checks.empty();
  for (std::size_t other_index = storage_->indexed_event_count; !is_found(); ++other_index) {
    if (other_index == get_event_count()) return false;
    TRY(context.transaction->check_for_interrupt());
    const ForeignKeyEvent other = TRY(read_event(other_index));
    const CheckedRow other_row(other.constraint.foreign_key->id, other.child_row_key);
    if (extends_index) storage_->indexed_event_count = other_index + 1;
    if (!extends_index && other_row != row) continue;
    const HandlingOrder order(other, other_index);
    const auto [entry, is_new] = last_checks.try_emplace(other_row, order);
    entry->second = std::max(entry->second, order);
    if (is_new) TRY(storage_->memory.add_bytes(sizeof(*entry) + other.child_row_key.size()));
  }
  return true;
}

std::size_t ForeignKeyEvents::get_event_count() const {
  return storage_ ? storage_->rows.get_row_count() : 0;
}

void ForeignKeyEvents::swap_events(ForeignKeyEvents& other) {
  std::swap(storage_, other.storage_);
  std::swap(updater_, other.updater_);
  std::swap(group_updater_, other.group_updater_);
  std::swap(group_, other.group_);
}

void ForeignKeyEvents::clear() {
  storage_.reset();
}

}  // namespace quorate
