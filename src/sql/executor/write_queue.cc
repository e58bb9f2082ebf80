#include "sql/executor/write_queue.h"

#include <algorithm>

#include "sql/plan/partition_tree.h"
#include "sql/plan/traversal.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

constexpr std::size_t kHeaderWidth = 3;
constexpr std::size_t kMaxRetainedRowBytes = std::size_t{32} << 10U;

std::array<Value, 2> make_written_key(ObjectId owner_id, std::string_view key) {
  return {Value::from_integer(owner_id), Value::from_string(key)};
}

std::optional<std::size_t> find_written_key(const Frame& frame, ObjectId owner_id,
                                            std::string_view key) {
  if (!frame.written_keys) return std::nullopt;
  return frame.written_keys->find_key(make_written_key(owner_id, key));
}

// Returns false if frame already had the key.
Result<bool> add_written_key(Frame& frame, ObjectId owner_id, std::string_view key) {
  if (!frame.written_keys) {
    frame.written_keys.emplace(frame.memory, std::vector{TypeId::kInt8, TypeId::kBytea});
  }
  if (!TRY(frame.written_keys->insert_key(make_written_key(owner_id, key))).is_new) return false;
  const CommonTable* const table = frame.active_queries.back();
  std::vector<Frame::KeyRun>& runs = frame.key_runs;
  if (runs.empty() || runs.back().table != table) runs.push_back({.table = table});
  runs.back().end_index = frame.written_keys->get_key_count();
  return true;
}

}  // namespace

std::optional<std::size_t> find_row_change(const Frame& frame, const TableSchema& table,
                                           std::string_view row_key) {
  return find_written_key(frame, table.id, row_key);
}

bool has_nested_change(Frame& frame, const TableSchema& table, std::string_view row_key) {
  return frame.snapshot && frame.snapshot->get_changed_rows(table).has_row(row_key);
}

bool has_nested_write(Frame& frame, const TableSchema& table, std::string_view row_key) {
  return has_nested_change(frame, table, row_key) &&
         frame.context->written_rows.has_row(table.id, row_key,
                                             frame.snapshot->get_first_write_index());
}

bool is_change_of_active_query(const Frame& frame, std::size_t change_index) {
  const auto run =
      std::ranges::upper_bound(frame.key_runs, change_index, {}, &Frame::KeyRun::end_index);
  return std::ranges::count(frame.active_queries, run->table) > 0;
}

Result<void> flush_write_queues(Frame& frame) {
  for (const auto& [queue, end_index] : frame.write_runs) {
    TRY(queue->flush_writes(end_index));
  }
  return {};
}

WriteQueue::WriteQueue(Frame& frame, const plan::Modify& modify)
    : frame_(frame),
      modify_(modify),
      writer_(*frame.context->catalog, *modify.table, modify.updated_columns,
              modify.explicit_columns),
      updated_columns_(modify.updated_columns),
      deferred_writes_(
          frame.memory,
          kHeaderWidth + (modify.kind == Kind::kDelete ? 0 : modify.table->columns.size())) {
  register_statement(writer_);
}

void WriteQueue::register_statement(TableWriter& writer) {
  const auto register_node = [&](const plan::Node& node) {
    if (const auto* other = node.get_if<plan::Modify>()) register_modify(*other, writer);
  };
  visit_nodes(frame_.plan.query.root, register_node);
  for (const plan::CommonTable& table : frame_.plan.common_tables) {
    if (table.is_modifying) visit_nodes(table.query.root, register_node);
  }
}

void WriteQueue::add_updated_column(std::size_t column_index) {
  const auto is_indexed = [&](const IndexSchema& index) {
    return std::ranges::count(index.get_column_indexes(), column_index) > 0;
  };
  // The planner has not allowed for a row that moves ahead of its scan.
  if (frame_.snapshot && std::ranges::any_of(modify_.table->indexes, is_indexed))
    frame_.snapshot->hide_own_writes();
  if (updated_columns_[column_index]) return;
  updated_columns_[column_index] = true;
  widened_writer_ =
      std::make_unique<TableWriter>(*frame_.context->catalog, *modify_.table, updated_columns_);
  widened_writer_->expect_changes(*modify_.table, updated_columns_);
  register_statement(*widened_writer_);
}

TableWriter& WriteQueue::get_updater() {
  return widened_writer_ ? *widened_writer_ : writer_;
}

Result<void> WriteQueue::check_unchanged(StoredRow old_row) {
  constexpr ErrorCode kTriggeredDataChangeViolation{pack_sqlstate("27000")};
  const TableSchema& table = *modify_.table;
  // An exception handler can have undone the change.
  if (!has_nested_change(frame_, table, old_row.key) ||
      (!has_nested_write(frame_, table, old_row.key) &&
       TRY(frame_.context->transaction->get(table.get_clustered_index().tree, old_row.key,
                                            ReadMode::kSnapshot)) == old_row.value)) {
    return {};
  }
  return make_error(
      kTriggeredDataChangeViolation,
      R"(a row of "{}" was already changed by a trigger or function of the same statement)",
      table.name);
}

void WriteQueue::register_modify(const plan::Modify& other, TableWriter& writer) {
  const TableSchema& table = *modify_.table;
  for (const plan::Modify& action : other.merge_actions) {
    register_modify(action, writer);
  }
  const std::span<const TableSchema* const> targets =
      other.partitions ? other.partitions->get_leaves() : std::span(&other.table, 1);
  // An update of a partitioned table deletes the rows that it moves.
  const bool can_delete =
      other.kind == Kind::kDelete || (other.partitions && other.kind == Kind::kUpdate);
  const ColumnMask columns =
      can_delete ? ColumnMask(other.table->columns.size(), true) : other.updated_columns;
  for (const TableSchema* target : targets) {
    if (!columns.empty()) writer.expect_changes(*target, columns);
  }
  const auto target = std::ranges::find(targets, &table);
  if (target == targets.end() || !other.on_conflict) return;
  // For DO NOTHING, the table itself shows the keys that were written at once.
  if (!other.on_conflict->updated_row && !other.is_deferred) return;
  for (const IndexSchema* index : other.partitions
                                      ? other.leaf_targets[target - targets.begin()].arbiters
                                      : other.on_conflict->arbiters) {
    if (std::ranges::count(arbiters_, index->id, &Arbiter::index_id) > 0) continue;
    arbiters_.push_back({index->id, IndexEncoder(table, *index),
                         RowDecoder(table, make_column_mask(table, index->get_column_indexes()))});
  }
}

Result<bool> WriteQueue::write_row(Kind kind, StoredRow old_row, Row new_row) {
  frame_.has_large_buffers |= get_memory_size(new_row) > kMaxRetainedRowBytes;
  if (modify_.is_deferred && kind != Kind::kInsert &&
      !TRY(add_written_key(frame_, modify_.table->id, old_row.key))) {
    // As in PostgreSQL, even an update that has no effect must satisfy NOT NULL.
    if (kind == Kind::kUpdate) {
      TRY(writer_.check_updated_columns(*frame_.context, old_row, new_row));
    }
    return false;
  }
  if (kind != Kind::kDelete && !arbiters_.empty()) TRY(record_arbiter_keys(old_row, new_row));
  if (frame_.snapshot) [[unlikely]] {
    // Nested statements must see the write, so the snapshot hides it instead.
    if (modify_.is_deferred) frame_.snapshot->hide_own_writes();
    if (kind != Kind::kInsert) TRY(check_unchanged(old_row));
  }
  TRY(modify_.is_deferred && !frame_.snapshot ? defer_write(kind, old_row, new_row)
                                              : apply_write(kind, old_row, new_row));
  return true;
}

Result<bool> WriteQueue::is_key_written(const IndexSchema& arbiter, Row row) {
  if (!frame_.written_keys || frame_.written_keys->get_key_count() == 0) return false;
  const auto entry = std::ranges::find(arbiters_, arbiter.id, &Arbiter::index_id);
  return entry != arbiters_.end() &&
         TRY(entry->encoder.encode_key(*frame_.context, row, scratch_key_)) ==
             IndexEncoder::KeyKind::kNotNull &&
         find_written_key(frame_, arbiter.id, scratch_key_).has_value();
}

Result<void> WriteQueue::record_arbiter_keys(StoredRow old_row, Row new_row) {
  StatementContext& context = *frame_.context;
  for (auto& [index_id, encoder, decoder] : arbiters_) {
    Row row = new_row;
    // An UPDATE computes only the columns that it assigns.
    if (modify_.kind == Kind::kUpdate) {
      scratch_row_.resize(new_row.size());
      TRY(decoder.decode_row(context, old_row, scratch_row_));
      for (std::size_t index = 0; index < new_row.size(); ++index) {
        if (updated_columns_[index]) scratch_row_[index] = new_row[index];
      }
      row = scratch_row_;
    }
    // A key with a NULL conflicts with none.
    if (TRY(encoder.encode_key(context, row, scratch_key_)) == IndexEncoder::KeyKind::kNotNull) {
      TRY(add_written_key(frame_, index_id, scratch_key_));
    }
  }
  return {};
}

Result<void> WriteQueue::defer_write(Kind kind, StoredRow old_row, Row new_row) {
  scratch_row_ = {Value::from_integer(static_cast<std::int64_t>(kind)),
                  Value::from_string(old_row.key), Value::from_string(old_row.value)};
  scratch_row_.insert(scratch_row_.end(), new_row.begin(), new_row.end());
  TRY(deferred_writes_.append_row(scratch_row_));
  std::vector<Frame::WriteRun>& runs = frame_.write_runs;
  if (runs.empty() || runs.back().queue != this) runs.push_back({.queue = this});
  runs.back().end_index = deferred_writes_.get_row_count();
  return {};
}

Result<void> WriteQueue::apply_write(Kind kind, StoredRow old_row, Row new_row) {
  StatementContext& context = *frame_.context;
  if (kind == Kind::kInsert) return writer_.insert_row(context, new_row);
  if (kind == Kind::kUpdate) return get_updater().update_row(context, old_row, new_row);
  return writer_.delete_row(context, old_row);
}

Result<void> WriteQueue::flush_writes(std::size_t end_index) {
  for (; flushed_count_ < end_index; ++flushed_count_) {
    const Row write = TRY(deferred_writes_.read_row(flushed_count_));
    TRY(apply_write(static_cast<Kind>(write[0].get_integer()),
                    {write[1].get_string(), write[2].get_string()}, write.subspan(kHeaderWidth)));
  }
  return {};
}

void WriteQueue::clear() {
  deferred_writes_.clear();
  flushed_count_ = 0;
}

}  // namespace quorate::executor
