#include "sql/plpgsql/cursors.h"

#include <algorithm>
#include <cstdlib>
#include <ranges>

namespace quorate::plpgsql {

Result<std::optional<std::size_t>> LoopRowSelector::select_next_row(SessionContext& context) {
  if (batch_.empty()) TRY(fetch_batch(context));
  if (batch_.empty()) {
    if (has_unknown_row_) return make_changed_row_error();
    return std::nullopt;
  }
  const std::size_t row_index = batch_.front();
  batch_.pop_front();
  return row_index;
}

Result<void> LoopRowSelector::fetch_batch(SessionContext& context) {
  using enum CursorLocks::RowState;
  // These are the sizes of exec_for_query in PostgreSQL.
  constexpr std::size_t kFirstBatchSize = 10;
  constexpr std::size_t kLaterBatchSize = 50;
  std::size_t batch_size = 1;
  if (is_atomic_) batch_size = fetched_count_ == 0 ? kFirstBatchSize : kLaterBatchSize;
  for (;
       !has_unknown_row_ && batch_.size() < batch_size && fetched_count_ < stored_.get_row_count();
       ++fetched_count_) {
    const CursorLocks::RowState state =
        stored_.locks ? TRY(stored_.locks->get_row_state(context, fetched_count_)) : kUnchanged;
    has_unknown_row_ = state == kUnknown;
    if (state == kUnchanged) batch_.push_back(fetched_count_);
  }
  return {};
}

Result<void> CursorSet::check_not_open(VariableIndex cursor) const {
  const auto entry = cursors_.find(cursor);
  if (entry == cursors_.end() || !entry->second.rows) return {};
  return make_error(ErrorCode::kDuplicateCursor, R"(cursor "{}" already in use)",
                    program_.variables[cursor].name);
}

void CursorSet::open_cursor(VariableIndex cursor, std::unique_ptr<StoredRows> rows) {
  cursors_[cursor] = {.rows = std::move(rows), .opening_number = ++opening_count_};
}

Result<CursorSet::FetchResult> CursorSet::move_cursor(SessionContext& context, VariableIndex cursor,
                                                      FetchCursor::Direction direction,
                                                      std::int64_t count) {
  using enum FetchCursor::Direction;
  State& state = *TRY(get_open_state(cursor));
  const auto end = static_cast<std::int64_t>(state.rows->get_row_count()) + 1;
  count = std::clamp(direction == kBackward ? -count : count, -end, end);
  std::int64_t origin = state.position;
  if (direction == kAbsolute) origin = count < 0 ? end : 0;
  const std::int64_t position = std::clamp<std::int64_t>(origin + count, 0, end);
  if (const CursorLocks* locks = state.rows->locks.get()) {
    for (std::int64_t index = state.position; index < std::min(position, end - 1); ++index) {
      TRY(locks->check_unchanged(context, index));
    }
  }
  const bool is_on_row = position != 0 && position != end;
  // A polling loop can open a cursor and fetch its first row in each iteration.
  if (is_on_row && state.position != 0 && position != state.position)
    context.nested->record_progress();
  state.position = position;
  FetchResult result{.row_count = is_on_row ? 1U : 0U,
                     .columns = state.rows->columns,
                     .catalog = state.rows->catalog};
  // These two count the rows that they pass.
  if ((direction == kForward || direction == kBackward) && state.position != origin)
    result.row_count += std::abs(state.position - origin) - 1;
  if (is_on_row) result.row = TRY(state.rows->rows->read_row(state.position - 1));
  return result;
}

Result<void> CursorSet::close_cursor(VariableIndex cursor) {
  TRY(get_open_state(cursor))->rows.reset();
  return {};
}

void CursorSet::close_cursors_since(std::uint64_t opening_count) {
  for (State& state : std::views::values(cursors_)) {
    if (state.opening_number > opening_count) state.rows.reset();
  }
}

Result<CursorSet::State*> CursorSet::get_open_state(VariableIndex cursor) {
  const std::string& name = program_.variables[cursor].name;
  const auto entry = cursors_.find(cursor);
  if (entry == cursors_.end() && !program_.variables[cursor].is_bound)
    return make_error(ErrorCode::kNullValueNotAllowed, R"(cursor variable "{}" is null)", name);
  if (entry != cursors_.end() && entry->second.rows) return &entry->second;
  return make_error(ErrorCode::kInvalidCursorName, R"(cursor "{}" does not exist)", name);
}

}  // namespace quorate::plpgsql
