#include "txn/locks/lock_guards.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "txn/internal_trees.h"
#include "txn/locks/lock_table.h"
#include "txn/runner.h"

namespace quorate {
namespace {

// The rows of one tree share this many guards by their hash.
constexpr std::uint64_t kGuardsPerTree = 4096;
// Beyond either count, an execution uses the one guard that covers all rows of a tree.
constexpr std::size_t kMaxRowsPerTree = 256;
constexpr std::size_t kMaxArmingCount = 16;

// The value of a disarmed guard. An absent one is disarmed too.
constexpr std::string_view kDisarmed;
// The value at the prefix of a tree's guards, once every writer has applied that entry.
constexpr std::string_view kPropagated = "1";

std::string make_guard_prefix(const GuardedRow& row) {
  if (row.is_turn_guard) return encode(row.tree) + (row.is_key ? 'K' : 'R');
  return encode(row.tree) + (row.is_key ? 'k' : 'r');
}

TreeId get_lock_guard_tree(const GuardedRow& row) {
  const std::uint64_t id = static_cast<std::uint64_t>(row.tree) * 2 + (row.is_key ? 1 : 0);
  // Fibonacci hashing. A foreign key check computes this, so it must be cheap.
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return TreeId{static_cast<std::uint64_t>(kFirstLockGuardTree) +
                id * kMultiplier / (UINT64_MAX / kLockGuardTreeCount + 1)};
}

std::pair<TreeId, std::string> locate_guard(const GuardedRow& row) {
  const std::uint64_t index =
      row.hash == GuardedRow::kAllRows ? kGuardsPerTree : row.hash % kGuardsPerTree;
  return {get_lock_guard_tree(row), fmt::format("{}{:x}", make_guard_prefix(row), index)};
}

GuardedRow widen_to_tree(const GuardedRow& row) {
  return {row.tree, row.is_key, row.is_turn_guard, GuardedRow::kAllRows};
}

GuardedRow select_turn_guard(const GuardedRow& row) {
  return {row.tree, row.is_key, /*is_turn_guard=*/true, row.hash};
}

// Only the commit of the guards is in doubt. The client's transaction writes nothing.
Error convert_arming_error(Error error) {
  if (error->code == ErrorCode::kOutcomeUnknown) error->code = ErrorCode::kUnavailable;
  return error;
}

// Returns the keys of all guards of the tree of row.
Result<std::vector<std::string>> list_guard_keys(Transaction& transaction, const GuardedRow& row,
                                                 ReadMode mode) {
  const std::string prefix = make_guard_prefix(row);
  const auto cursor =
      transaction.scan(get_lock_guard_tree(row), {get_next_key(prefix), prefix + '\xff'},
                       ScanDirection::kForward, mode);
  std::vector<std::string> keys;
  while (TRY(cursor->advance())) {
    keys.emplace_back(cursor->get_key());
  }
  return keys;
}

// A shared lock ignores a tree of guards that has never been written. So no guard may be armed
// before every writer has applied a first entry. Returns the rows for which that is not known.
Result<std::vector<GuardedRow>> list_unpropagated_rows(Transaction& transaction,
                                                       std::span<const GuardedRow> rows) {
  std::vector<GuardedRow> unpropagated_rows;
  for (const GuardedRow& row : rows) {
    if (TRY(transaction.get(get_lock_guard_tree(row), make_guard_prefix(row),
                            ReadMode::kSnapshot)) != kPropagated) {
      unpropagated_rows.push_back(row);
    }
  }
  return unpropagated_rows;
}

// Returns the value of the guard of row.
Result<std::string> arm_guard(Transaction& transaction, const GuardedRow& row,
                              const std::string& unique_value) {
  const auto [tree, key] = locate_guard(row);
  const std::string_view value =
      TRY(transaction.get(tree, key, ReadMode::kSnapshot)).value_or(kDisarmed);
  if (value != kDisarmed) return std::string(value);
  TRY(transaction.put(tree, key, unique_value));
  return unique_value;
}

}  // namespace

void LockGuards::RowList::add_row(const GuardedRow& row) {
  if (!rows_.empty() && rows_.back() == row) return;
  rows_.push_back(row);
  if (rows_.size() > 2 * (compacted_count_ + kMaxRowsPerTree)) compact_rows();
}

std::span<const GuardedRow> LockGuards::RowList::compact_rows() {
  std::ranges::sort(rows_);
  rows_.erase(std::ranges::unique(rows_).begin(), rows_.end());
  for (auto* first = rows_.begin(); first != rows_.end();) {
    auto* last =
        std::ranges::upper_bound(first, rows_.end(), widen_to_tree(*first), {}, widen_to_tree);
    if (first->hash == GuardedRow::kAllRows || std::cmp_greater(last - first, kMaxRowsPerTree)) {
      *first = widen_to_tree(*first);
      last = rows_.erase(std::next(first), last);
    }
    first = last;
  }
  compacted_count_ = rows_.size();
  return rows_;
}

void LockGuards::record_lock(TreeId tree, std::string_view key, RowLockKind kind) {
  using enum RowLockKind;
  const GuardedRow row{.tree = tree,
                       .is_key = kind == kKeyShare || kind == kKeyUpdate,
                       .hash = make_row_lock_name(/*relation_id=*/0, key).key};
  if (kind == kShare || kind == kKeyShare) return shared_rows_.add_row(row);
  unguarded_rows_.add_row(row);
  if (fiber_.get_row_waiter() != nullptr) turn_rows_.add_row(select_turn_guard(row));
}

void LockGuards::handle_rollback() {
  guarded_rows_.clear();
  RowList rows = std::exchange(armed_rows_, {});
  for (const GuardedRow& row : rows.compact_rows()) {
    shared_rows_.add_row(row);
  }
}

bool LockGuards::arm_guards(PageTransaction& pages) {
  depends_on_order_ = true;
  if (unguarded_rows_.is_empty() || failure_) return false;
  RowList rows = std::exchange(unguarded_rows_, {});
  if (Result<void> result = arm_rows(pages, rows.compact_rows()); !result) {
    failure_ = convert_arming_error(std::move(result.error()));
  }
  return true;
}

Result<void> LockGuards::arm_turn_guards(PageTransaction& pages) {
  if (turn_rows_.is_empty()) return {};
  TRY(arm_rows(pages, turn_rows_.compact_rows()).map_error(convert_arming_error));
  turn_rows_ = {};
  return {};
}

Result<void> LockGuards::arm_rows(PageTransaction& pages, std::span<const GuardedRow> rows) {
  std::vector<GuardedRow> missing_rows;
  for (const GuardedRow& row : rows) {
    // No other transaction can lock a row of a tree that this one has created.
    if (pages.has_allocated(row.tree)) continue;
    if (!pages.waits_for_rows()) armed_rows_.add_row(row);
    if (!row.is_turn_guard && guarded_rows_.size() < kMaxRowsPerTree &&
        row.hash != GuardedRow::kAllRows) {
      guarded_rows_.insert(row);
    }
    const Guard tree_guard = locate_guard(widen_to_tree(row));
    if (expected_values_.contains(tree_guard) || optional_values_.contains(tree_guard) ||
        TRY(adopt_guard(pages.get_view(), row)) ||
        TRY(adopt_guard(pages.get_view(), widen_to_tree(row)))) {
      continue;
    }
    missing_rows.push_back(arming_count_ < kMaxArmingCount ? row : widen_to_tree(row));
  }
  return missing_rows.empty() ? Result<void>() : commit_guards(missing_rows);
}

// Returns whether the execution now depends on an armed guard of row.
Result<bool> LockGuards::adopt_guard(ReadView& view, const GuardedRow& row) {
  const Guard guard = locate_guard(row);
  if (expected_values_.contains(guard) || optional_values_.contains(guard)) return true;
  const PageRef leaf = TRY(find_position(view, guard.first, guard.second)).page.image;
  const std::string_view value = find_value(*leaf, guard.second).value_or(kDisarmed);
  if (value != kDisarmed) get_values(row).emplace(guard, value);
  return value != kDisarmed;
}

Result<void> LockGuards::commit_guards(std::span<const GuardedRow> rows) {
  PROBE("txn.armed_guards");
  ++arming_count_;
  std::vector<GuardedRow> new_rows;
  TRY(Runner(services_).run_in_turn_of(fiber_, [&](PageTransaction& transaction) -> Result<void> {
    new_rows = TRY(list_unpropagated_rows(transaction, rows));
    for (const GuardedRow& row : new_rows) {
      TRY(transaction.put(get_lock_guard_tree(row), make_guard_prefix(row), ""));
    }
    if (!new_rows.empty()) transaction.mark_schema_change(kUnversionedBarrierTree);
    return {};
  }));
  GuardValues values;
  TRY(Runner(services_).run_in_turn_of(fiber_, [&](PageTransaction& transaction) -> Result<void> {
    // A guard protects nothing while it is undecided.
    transaction.hide_until_committed();
    const std::string unique_value = make_unique_value();
    for (const GuardedRow& row : new_rows) {
      TRY(transaction.put(get_lock_guard_tree(row), make_guard_prefix(row), kPropagated));
      // Until the first shared lock of the tree, its other rows then need no commit.
      TRY(arm_guard(transaction, widen_to_tree(row), unique_value));
    }
    for (const GuardedRow& row : rows) {
      values[locate_guard(row)] = TRY(arm_guard(transaction, row, unique_value));
    }
    return {};
  }));
  get_values(rows.front()).merge(values);
  return {};
}

bool LockGuards::has_row_turns(const PageTransaction& pages) const {
  const RowWaiter* const waiter = fiber_.get_row_waiter();
  return pages.waits_for_rows() && waiter != nullptr && waiter->has_all_turns();
}

std::string LockGuards::make_unique_value() {
  const Writer& writer = services_.writer;
  return encode(WriterEpoch{writer.get_slot(), writer.get_epoch()}) +
         encode(++services_.guard_value_count);
}

Result<void> LockGuards::disarm_guards(PageTransaction& target, bool includes_turn_guards,
                                       GuardValues* renewed_values) {
  // A tree of guards that is unwritten in the view of target gets its first guard after the start
  // of target. That matters only if the execution has read the clock since.
  const bool may_ignore_unwritten_tree = !depends_on_order_ || renewed_values != nullptr;
  TreeId unwritten_tree = PageId::kNone;
  for (const GuardedRow& row : shared_rows_.compact_rows()) {
    const TreeId tree = get_lock_guard_tree(row);
    // Two exclusive holders of a row conflict without a guard.
    if (tree == unwritten_tree || guarded_rows_.contains(row)) continue;
    if (may_ignore_unwritten_tree && TRY(target.get_view().read_page(tree)).version == 0) {
      unwritten_tree = tree;
      continue;
    }
    TRY(disarm_row(target, row, renewed_values));
    if (includes_turn_guards) TRY(disarm_row(target, select_turn_guard(row), renewed_values));
  }
  return {};
}

Result<void> LockGuards::disarm_row(PageTransaction& target, const GuardedRow& row,
                                    GuardValues* renewed_values) {
  std::vector keys = {locate_guard(row).second, locate_guard(widen_to_tree(row)).second};
  if (row.hash == GuardedRow::kAllRows)
    keys = TRY(list_guard_keys(target, row, ReadMode::kValidated));
  for (std::string& key : keys) {
    TRY(disarm_guard(target, {get_lock_guard_tree(row), std::move(key)}, renewed_values));
  }
  return {};
}

Result<void> LockGuards::disarm_guard(PageTransaction& target, const Guard& guard,
                                      GuardValues* renewed_values) {
  const auto& [tree, key] = guard;
  const std::string_view value =
      TRY(target.get(tree, key, ReadMode::kValidated)).value_or(kDisarmed);
  if (value == kDisarmed || (renewed_values != nullptr && renewed_values->contains(guard)))
    return {};
  PROBE("txn.disarmed_guard");
  const auto expected = expected_values_.find(guard);
  if (renewed_values == nullptr || expected == expected_values_.end() ||
      expected->second != value) {
    return target.put(tree, key, kDisarmed);
  }
  target.hide_until_committed();
  return target.put(tree, key, (*renewed_values)[guard] = make_unique_value());
}

Result<std::optional<std::pair<TreeId, PageId>>> LockGuards::add_to_attempt(
    PageTransaction& target) {
  if (failure_) return Failure(*failure_);
  for (const auto& [guard, value] : expected_values_) {
    const auto& [tree, key] = guard;
    if (TRY(target.get(tree, key, ReadMode::kValidated)) != value) {
      return std::pair(tree, TRY(find_position(target.get_view(), tree, key)).page.id);
    }
  }
  TRY(disarm_guards(target, !has_row_turns(target), /*renewed_values=*/nullptr));
  return std::nullopt;
}

Result<void> LockGuards::add_to_outdated_attempt(PageTransaction& target) {
  if (failure_) return Failure(*failure_);
  if (!shared_rows_.is_empty()) {
    // The execution has read its last time, so a guard that is armed from here on follows it.
    GuardValues renewed_values;
    TRY(Runner(services_).run_in_turn_of(fiber_, [&](PageTransaction& transaction) {
      renewed_values.clear();
      return disarm_guards(transaction, !has_row_turns(target), &renewed_values);
    }));
    renewed_values.merge(expected_values_);
    expected_values_ = std::move(renewed_values);
  }
  if (expected_values_.empty()) return {};
  const MonitorScope lock = services_.writer.acquire_lock();
  TRY(fiber_.wait_until_available());
  ReadView view(services_.writer, fiber_, Visibility::kCommitted);
  absl::btree_map<PageId, LeafRead> leaves;
  for (const auto& [guard, value] : expected_values_) {
    const PageHandle leaf = TRY(find_position(view, guard.first, guard.second)).page;
    const LeafRead read{guard.first, leaf.id, leaf.version, leaf.image->get_right_sibling()};
    LeafRead& validated = leaves.try_emplace(leaf.id, read).first->second;
    // A superseded version fails the attempt like any other conflict, so a retry reserves the leaf.
    if (find_value(*leaf.image, guard.second) != value) validated.version = leaf.version - 1;
  }
  for (const auto& [page, read] : leaves) {
    target.validate_leaf(read);
  }
  return {};
}

bool is_lock_guard_tree(TreeId tree) {
  return static_cast<std::uint64_t>(tree) - static_cast<std::uint64_t>(kFirstLockGuardTree) <
         kLockGuardTreeCount;
}

Result<void> erase_lock_guards(Transaction& transaction, TreeId tree) {
  for (const bool is_key : {false, true}) {
    for (const GuardedRow& rows : {GuardedRow{tree, is_key}, select_turn_guard({tree, is_key})}) {
      std::vector<std::string> keys = TRY(list_guard_keys(transaction, rows, ReadMode::kSnapshot));
      keys.push_back(make_guard_prefix(rows));
      for (const std::string& key : keys) {
        TRY(transaction.erase(get_lock_guard_tree(rows), key));
      }
    }
  }
  return {};
}

}  // namespace quorate
