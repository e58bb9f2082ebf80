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

}  // namespace

struct ForeignKeyEvents::Storage {
  explicit Storage(const MemoryLimits& memory_limits) : limits(memory_limits) {}

  MemoryLimits limits;
  MemoryAccount memory{limits};
  RowStore rows{memory, kColumnCount};
  absl::flat_hash_map<std::int64_t, ForeignKeyReference> constraints_by_id;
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

std::size_t ForeignKeyEvents::get_event_count() const {
  return storage_ ? storage_->rows.get_row_count() : 0;
}

void ForeignKeyEvents::clear() {
  storage_.reset();
}

}  // namespace quorate
