#include "sql/executor/write_queue.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

constexpr std::size_t kHeaderWidth = 3;

}  // namespace

WriteQueue::WriteQueue(Frame& frame, const plan::Modify& modify)
    : frame_(frame),
      modify_(modify),
      writer_(*frame.context->catalog, *modify.table, modify.updated_columns),
      deferred_writes_(
          frame.memory,
          kHeaderWidth + (modify.kind == Kind::kDelete ? 0 : modify.table->columns.size())) {}

std::array<Value, 2> WriteQueue::make_row_identity(std::string_view row_key) const {
  return {Value::from_integer(modify_.table->id), Value::from_string(row_key)};
}

bool WriteQueue::is_row_changed(std::string_view row_key) const {
  return frame_.changed_rows && frame_.changed_rows->find_key(make_row_identity(row_key));
}

Result<void> WriteQueue::write_row(Kind kind, StoredRow old_row, Row new_row) {
  return modify_.is_deferred ? defer_write(kind, old_row, new_row)
                             : apply_write(kind, old_row, new_row);
}

Result<void> WriteQueue::defer_write(Kind kind, StoredRow old_row, Row new_row) {
  if (deferred_writes_.get_row_count() == 0) frame_.write_queues.push_back(this);
  if (kind != Kind::kInsert) {
    if (!frame_.changed_rows) {
      frame_.changed_rows.emplace(frame_.memory, std::vector{TypeId::kInt8, TypeId::kBytea});
    }
    TRY(frame_.changed_rows->insert_key(make_row_identity(old_row.key)));
  }
  scratch_row_ = {Value::from_integer(static_cast<std::int64_t>(kind)),
                  Value::from_string(old_row.key), Value::from_string(old_row.value)};
  scratch_row_.insert(scratch_row_.end(), new_row.begin(), new_row.end());
  return deferred_writes_.append_row(scratch_row_);
}

Result<void> WriteQueue::apply_write(Kind kind, StoredRow old_row, Row new_row) {
  StatementContext& context = *frame_.context;
  if (kind == Kind::kInsert) return writer_.insert_row(context, new_row);
  if (kind == Kind::kUpdate) return writer_.update_row(context, old_row, new_row);
  return writer_.delete_row(context, old_row);
}

Result<void> WriteQueue::flush() {
  for (std::size_t index = 0; index < deferred_writes_.get_row_count(); ++index) {
    const Row write = TRY(deferred_writes_.read_row(index));
    TRY(apply_write(static_cast<Kind>(write[0].get_integer()),
                    {write[1].get_string(), write[2].get_string()}, write.subspan(kHeaderWidth)));
  }
  return {};
}

}  // namespace quorate::executor
