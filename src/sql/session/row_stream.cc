#include "sql/session/row_stream.h"

#include <functional>
#include <string>

#include "base/codec.h"
#include "sql/session/referential_actions.h"
#include "types/wire_format.h"

namespace quorate {

Result<void> RowStream::open(SessionContext& context, std::shared_ptr<CachedPlan> plan,
                             std::span<const Value> parameters,
                             std::shared_ptr<ResultDigest> digest) {
  close();
  const Plan& query = *plan->plan;
  const ExecutionLease& execution = execution_.emplace(std::move(plan));
  TRY(execution->open(context, parameters));
  if (query.is_modifying) TRY(enforce_foreign_keys(context));
  if (query.command != QueryCommand::kSelect) changed_row_count_ = execution->get_row_count();
  if (digest) {
    digest_ = std::move(digest);
    digest_->changed_row_count = changed_row_count_;
    column_types_.clear();
    for (const ResultColumn& column : query.columns) {
      column_types_.push_back(column.type.id);
    }
  }
  return {};
}

Result<void> RowStream::add_row(std::span<const Value> row) {
  buffered_bytes_ += sizeof(std::vector<Value>) + row.size_bytes();
  for (const Value& value : row) {
    buffered_bytes_ += value.get_heap_size();
  }
  if (buffered_bytes_ > kMaxBufferedRowBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "the unread rows of a cursor or portal exceed the limit of {} bytes",
                      kMaxBufferedRowBytes);
  }
  buffered_rows_.emplace_back(row.begin(), row.end());
  return {};
}

Result<std::optional<std::span<const Value>>> RowStream::read_row() {
  std::optional<std::span<const Value>> row;
  if (!execution_) {
    if (next_row_index_ < buffered_rows_.size()) row = buffered_rows_[next_row_index_++];
  } else if (TRY((*execution_)->advance())) {
    row = (*execution_)->get_row();
  } else {
    execution_.reset();
  }
  if (digest_) add_to_digest(row);
  return row;
}

Result<void> RowStream::buffer_remaining_rows() {
  if (!execution_) return {};
  while (TRY((*execution_)->advance())) {
    TRY(add_row((*execution_)->get_row()));
  }
  execution_.reset();
  return {};
}

void RowStream::close() {
  execution_.reset();
  digest_.reset();
  changed_row_count_ = 0;
  buffered_rows_ = std::vector<std::vector<Value>>();
  next_row_index_ = 0;
  buffered_bytes_ = 0;
}

void RowStream::add_to_digest(std::optional<std::span<const Value>> row) {
  if (!row) {
    digest_->has_reached_end = true;
    return;
  }
  // The binary format distinguishes values that compare equal, such as 1.0 and 1.00.
  std::string encoding = encode(digest_->row_hash);
  for (std::size_t column_index = 0; column_index < row->size(); ++column_index) {
    std::optional<std::string> bytes;
    if (const Value& value = (*row)[column_index]; !value.is_null()) {
      append_binary(column_types_[column_index], value, bytes.emplace());
    }
    encode_to(encoding, bytes);
  }
  digest_->row_hash = std::hash<std::string>()(encoding);
  ++digest_->read_row_count;
}

}  // namespace quorate
