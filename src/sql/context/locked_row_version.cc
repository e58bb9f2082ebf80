#include "sql/context/locked_row_version.h"

#include <absl/hash/hash.h>

namespace quorate {

Result<void> LockedRowVersion::record_version(StatementContext& context) {
  context.written_rows.watch_row(table_id_, row_.key);
  first_write_index_ = context.written_rows.get_write_count();
  if (TRY(context.transaction->may_have_written(row_.tree, row_.key)))
    value_hash_ = TRY(hash_value(context));
  return {};
}

Result<bool> LockedRowVersion::has_changed(StatementContext& context) const {
  if (context.written_rows.has_row(table_id_, row_.key, first_write_index_)) return true;
  if (!value_hash_) return context.transaction->may_have_written(row_.tree, row_.key);
  return TRY(hash_value(context)) != *value_hash_;
}

Result<std::size_t> LockedRowVersion::hash_value(StatementContext& context) const {
  return absl::HashOf(TRY(context.transaction->get(row_.tree, row_.key, ReadMode::kSnapshot)));
}

}  // namespace quorate
