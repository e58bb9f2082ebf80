#include "txn/rows/row_placer.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/probe.h"
#include "btree/range_comparison.h"
#include "btree/search.h"
#include "btree/split.h"
#include "txn/conflict_error.h"
#include "txn/contention/bulk_turns.h"
#include "txn/internal_trees.h"
#include "txn/waiting/protected_reads.h"
#include "writer/schema_tracker.h"

namespace quorate {
namespace {

using enum KeyRead::LeafConflict;

// The SQL layer's kSequenceTree. Each setval marks a schema change of it.
constexpr TreeId kSequenceCounterTree = get_system_tree(1);
static_assert(std::ranges::count(kDefinitionNeutralTrees, kSequenceCounterTree) == 1);

constexpr std::size_t kMaxReportedLeafCount = 32;
// Scanning a leaf takes about as long as this many reads or writes of one key.
constexpr std::size_t kOperationsPerLeaf = 32;

// A key that is inserted and erased again changes no leaf, so its absence needs a vote of its own.
bool writes_leaf(const KeyRead& read, const RowBuffer& writes) {
  if (!read.is_written) return false;
  if (!writes.may_have_erase()) return true;
  const RowBuffer::Write& write = *writes.find_write(read.tree, read.range.begin);
  return write.value || write.previous == nullptr;
}

// Returns whether the transaction can lose on the leaves of read.
bool is_checked(const KeyRead& read) {
  return read.on_leaf_conflict == kFail || read.on_leaf_conflict == kCompareStamp ||
         read.is_protected ||
         (read.mode == ReadMode::kValidated && read.kind != KeyRead::Kind::kPresence);
}

// Separates a row from those that concurrent transactions have written, so that they share no page.
Result<void> isolate_row(const KeyRead& read, PageTransaction& target) {
  if (read.mode != ReadMode::kExclusive || read.has_same_leaves(target.get_view())) return {};
  return target.restructure(read.tree, [&](PageSource& source) {
    return split_around_key(source, read.tree, read.range.begin);
  });
}

}  // namespace

bool RowPlacer::is_atomic() const {
  std::size_t operation_count = writes_.size();
  for (const KeyRead& read : transaction_.get_reads()) {
    operation_count += read.leaves.size() > 1 ? read.leaves.size() * kOperationsPerLeaf : 1;
  }
  return operation_count <= services_.limits.max_atomic_operation_count;
}

Result<void> RowPlacer::load_leaves() {
  absl::InlinedVector<std::string_view, 4> keys;
  for (std::size_t index = 0; index < writes_.size(); ++index) {
    const TreeId tree = writes_[index]->tree;
    keys.push_back(writes_[index]->key);
    if (index + 1 < writes_.size() && writes_[index + 1]->tree == tree) continue;
    if (needs_turn_page(keys.size(), TRY(held_leaves_.load_leaves(view_, tree, keys)))) {
      bulk_trees_.push_back(tree);
    }
    keys.clear();
  }
  return {};
}

Result<void> RowPlacer::check_expected_versions() {
  const ExpectedVersions& expected = services_.scheduler.get_expected_versions();
  for (const KeyRead& read : transaction_.get_reads()) {
    if (read.on_leaf_conflict != kFail || read.mode != ReadMode::kExclusive) continue;
    for (const PageRead& leaf : read.leaves) {
      const std::optional<Slot> rival = expected.find_rival(leaf);
      // A version that has arrived gets the exact check, which admits a split.
      if (!rival || writer_.get_reader().find_newest_version(leaf.page) != leaf.version) continue;
      PROBE("txn.lost_to_expected_version");
      Failure failure = record_conflict(read.tree, leaf.page);
      conflict_->reason.conflicting_slot = rival;
      return failure;
    }
  }
  return {};
}

Result<void> RowPlacer::place_rows(PageTransaction& target) {
  PROBE("txn.placed_rows");
  conflict_.reset();
  restructured_leaf_ = PageId::kNone;
  const std::span<const KeyRead> reads = transaction_.get_reads();
  has_same_schema_ = target.get_schema_version() == transaction_.get_schema_version();
  target.inherit_start(transaction_.get_pages());
  if (target.has_writer_recovered()) return record_conflict(AbortCause::kWriterRecovered);
  if (transaction_.has_barrier()) target.mark_schema_change(kBarrierTree);
  target.set_change_record(transaction_.get_change_record());
  if (is_atomic()) {
    PROBE("txn.placed_rows_without_yield");
    target.disable_yielding();
    target.disable_spilling();
  }

  for (auto write = writes_.begin(); write != writes_.end();) {
    const TreeId tree = (*write)->tree;
    TRY(check_schema(tree));
    write = std::ranges::upper_bound(write, writes_.end(), tree, {}, &RowBuffer::Write::tree);
  }
  const bool is_replayed = transaction_.get_options().is_replayed;
  TRY(check_reads(target, /*requires_same_reads=*/false));
  if (const auto guard = TRY(transaction_.get_guards().add_to_attempt(target))) {
    return record_conflict(guard->first, guard->second);
  }
  TRY(confirm_snapshot_reads(target));
  for (const KeyRead& read : reads) {
    if (!is_replayed && read.on_leaf_conflict == kMoveToNewLeaf)
      TRY(move_generated_key(read, target));
    if (!is_replayed && read.on_leaf_conflict == kIsolate) TRY(isolate_row(read, target));
  }
  if (Rebaser* const rebaser = target.find_rebaser()) record_reads(*rebaser);
  TRY(target.apply_sorted_writes(writes_, [&](const RowBuffer::Write& write) {
    return check_absent_key(write, target.get_view());
  }));
  TRY(transaction_.log_key_locks(target));
  return transaction_.log_shared_locks(target);
}

Result<void> RowPlacer::check_reads(PageTransaction& target, bool requires_same_reads) {
  const std::span<const KeyRead> reads = transaction_.get_reads();
  const bool is_replayed = transaction_.get_options().is_replayed;
  // A rival that has only locked a row can have called setval and stored the sequence values of
  // this transaction as explicit keys. Only a re-execution replaces those values.
  const bool checks_leaves =
      !is_replayed || writer_.get_reader().has_tree_changed_since(
                          kSequenceCounterTree, transaction_.get_schema_version());
  for (const KeyRead& read : reads) {
    if (!checks_leaves || read.on_leaf_conflict != kFail) continue;
    TRY(target.check_for_interrupt());
    TRY(check_leaves(read, target.get_view()));
  }
  for (const KeyRead& read : reads) {
    if (!is_replayed && read.on_leaf_conflict == kIsolate) TRY(check_stamp(read, target));
  }
  const bool omits_leaf_check = has_unchecked_leaf(target.get_view());
  const bool compares_all_reads = requires_same_reads || (omits_leaf_check && is_replayed);
  for (const KeyRead& read : reads) {
    if (read.is_protected) TRY(check_protected_read(read, target));
    if (read.mode < ReadMode::kSnapshot) continue;
    // Derived writes depend only on point reads. A range may cover the rows of other lock holders.
    const bool may_locate_entry =
        omits_leaf_check && read.kind != KeyRead::Kind::kRange && !read.is_protected;
    if (may_locate_entry || compares_all_reads || read.mode > ReadMode::kSnapshot)
      TRY(check_keys(read, target));
  }
  return check_searches(target,
                        transaction_.validates_first_statement() ||
                            (requires_same_reads && !transaction_.get_options().is_read_committed));
}

Result<void> RowPlacer::check_protected_read(const KeyRead& read, PageTransaction& target) {
  TRY(check_schema(read.tree));
  if (const std::optional<PageId> leaf =
          TRY(find_optimistic_change(services_.writer, read, view_, target.get_view(), target))) {
    PROBE("row_turns.optimistic_change");
    return record_conflict(read.tree, *leaf);
  }
  if (LockGuards& guards = transaction_.get_guards();
      guards.has_optional_turn_guards() && TRY(find_changed_key(read, target))) {
    guards.require_turn_guards();
  }
  return repeats_reads_ ? read.validate_in(target) : Result<void>();
}

Result<void> RowPlacer::check_searches(PageTransaction& target, bool checks_all) {
  const std::span<const KeyRead> reads = transaction_.get_reads();
  std::optional<TreeKeySet> untracked_keys;
  ReadView& new_view = target.get_view();
  for (const KeyRead& search : reads) {
    if (search.mode != ReadMode::kSkipping || (!checks_all && !search.is_validated_search))
      continue;
    TRY(check_schema(search.tree));
    if (!search.has_same_leaves(new_view)) {
      if (!untracked_keys) untracked_keys = list_untracked_keys(reads);
      if (const auto key = TRY(search.find_missed_key(view_, new_view, target, *untracked_keys))) {
        return record_conflict(search.tree, TRY(find_position(new_view, search.tree, *key)).page.id,
                               &search);
      }
    }
    if (repeats_reads_) TRY(search.validate_in(target));
  }
  return {};
}

Result<RowTransaction::MoveOutcome> RowPlacer::try_move_reads(PageTransaction& target) {
  using enum RowTransaction::MoveOutcome;
  has_same_schema_ = true;
  repeats_reads_ = false;
  const TransactionOptions& options = transaction_.get_options();
  if (Result<void> result = check_reads(target, !options.is_read_committed || options.is_replayed);
      !result) {
    if (!conflict_) return Failure(std::move(result.error()));
    RowTransaction::LostRead lost_read{.tree = conflict_->tree, .leaf = conflict_->reason.page};
    if (conflict_->queue_read != nullptr)
      lost_read.queue_read_index = conflict_->queue_read - transaction_.get_reads().data();
    transaction_.set_lost_read(lost_read);
    return kConflict;
  }
  std::vector<std::pair<KeyRead*, PageRead>> new_leaves;
  for (KeyRead& read : transaction_.get_reads()) {
    if (read.on_leaf_conflict == kIgnore || read.on_leaf_conflict == kIsolate ||
        read.has_same_leaves(target.get_view())) {
      continue;
    }
    if (read.kind == KeyRead::Kind::kRange) return kRefused;
    const PageHandle leaf = TRY(find_position(target.get_view(), read.tree, read.range.begin)).page;
    new_leaves.emplace_back(&read,
                            PageRead{leaf.id, leaf.version, leaf.image->get_right_sibling()});
  }
  for (const auto& [read, leaf] : new_leaves) {
    read->leaves = {leaf};
  }
  return kMoved;
}

// The checks of its row should already have failed the erase of an entry that another transaction
// has removed.
Result<void> RowPlacer::check_absent_key(const RowBuffer::Write& write, ReadView& new_view) {
  const ReadView::PointRead point_read(view_, write.key);
  if (!TRY(find_position(view_, write.tree, write.key)).has_key(write.key)) return {};
  return record_conflict(write.tree, TRY(find_position(new_view, write.tree, write.key)).page.id);
}

// These reads were checked in the view of the placement, not through its operations. Writing an
// entry records its key.
void RowPlacer::record_reads(Rebaser& rebaser) const {
  const bool is_replayed = transaction_.get_options().is_replayed;
  for (const KeyRead& read : transaction_.get_reads()) {
    if (read.mode < ReadMode::kSnapshot) continue;
    const bool is_written =
        read.kind != KeyRead::Kind::kRange &&
        transaction_.get_writes().find_write(read.tree, read.range.begin) != nullptr;
    if (is_written && (is_replayed || read.on_leaf_conflict == kIgnore)) continue;
    rebaser.exclude_tree(read.tree);
    for (const PageRead& leaf : read.leaves) {
      if (is_replayed) rebaser.record_leaf(leaf);
    }
  }
}

// Equal values do not show that no other transaction has written or locked a row. It may have moved
// the row's index entry, or added one to a new index.
bool RowPlacer::has_unchecked_leaf(ReadView& new_view) const {
  const bool is_replayed = transaction_.get_options().is_replayed;
  return std::ranges::any_of(transaction_.get_reads(), [&](const KeyRead& read) {
    return (is_replayed ? read.on_leaf_conflict != kIgnore
                        : read.on_leaf_conflict == kIsolate &&
                              transaction_.get_isolated_key(read).has_earlier_use) &&
           !read.has_same_leaves(new_view);
  });
}

Result<void> RowPlacer::check_schema(TreeId tree) {
  if (has_same_schema_ ||
      !writer_.get_reader().has_tree_changed_since(tree, transaction_.get_schema_version())) {
    return {};
  }
  return record_conflict(AbortCause::kSchemaChanged);
}

// Of two concurrent transactions that write one table leaf, at most one commits.
Result<void> RowPlacer::check_leaves(const KeyRead& read, ReadView& new_view) {
  TRY(check_schema(read.tree));
  for (const PageRead& leaf : read.leaves) {
    if (read.follows_leaf_change) return record_conflict(read.tree, leaf.page);
    if (leaf.page == restructured_leaf_ || new_view.has_version(leaf)) continue;
    if (!TRY(is_only_restructured(view_, new_view, read.tree, leaf.page))) {
      if (TRY(has_only_compatible_locks(view_, new_view, read, leaf))) continue;
      return record_conflict(read.tree, leaf.page);
    }
    PROBE("txn.placed_after_restructuring");
    restructured_leaf_ = leaf.page;
  }
  return {};
}

// Of two concurrent transactions that write or lock one row, at most one commits.
Result<void> RowPlacer::check_stamp(const KeyRead& read, PageTransaction& target) {
  TRY(target.check_for_interrupt());
  TRY(check_schema(read.tree));
  ReadView& new_view = target.get_view();
  if (read.has_same_leaves(new_view)) return {};
  const PageHandle leaf = TRY(find_position(new_view, read.tree, read.range.begin)).page;
  const EntryStamp& locked_stamp = transaction_.get_isolated_key(read).stamp;
  const std::optional<EntryStamp> stamp = find_stamp(*leaf.image, read.range.begin);
  if (stamp && !has_conflicting_use(locked_stamp, *stamp, read.mode)) return {};
  PROBE("txn.locked_row_used");
  return record_conflict(read.tree, leaf.id, &read);
}

// A connection's generated keys ascend, so its next ones find the new leaf too.
Result<void> RowPlacer::move_generated_key(const KeyRead& read, PageTransaction& target) {
  if (read.has_same_leaves(target.get_view()) ||
      TRY(is_only_restructured(view_, target.get_view(), read.tree, read.leaves.front().page))) {
    return {};
  }
  return target.restructure(read.tree, [&](PageSource& source) -> Result<void> {
    const PageId leaf = TRY(find_position(source, read.tree, read.range.begin)).page.id;
    if (target.has_allocated(leaf)) return {};
    PROBE("txn.moved_generated_key");
    if (TRY(split_around_gap(source, read.tree, read.range.begin))) return {};
    return record_conflict(read.tree, leaf);
  });
}

Result<void> RowPlacer::check_keys(const KeyRead& read, PageTransaction& target) {
  if (const std::optional<std::string> key = TRY(find_changed_key(read, target))) {
    PROBE("txn.validated_key_changed");
    return record_conflict(read.tree,
                           TRY(find_position(target.get_view(), read.tree, *key)).page.id);
  }
  if (!repeats_reads_) return {};
  if (read.mode == ReadMode::kSnapshot || writes_leaf(read, transaction_.get_writes())) return {};
  return read.repeat_in(target);
}

// Reads that are unchanged in target are confirmed with it. Otherwise the sync point tells whether
// the change came before the transaction or after it.
Result<void> RowPlacer::confirm_snapshot_reads(PageTransaction& target) {
  const FreshnessCheck& freshness = transaction_.get_pages().get_freshness();
  for (const KeyRead& read : transaction_.get_reads()) {
    if (!freshness.is_unconfirmed()) break;
    if (read.mode != ReadMode::kSnapshot) continue;
    const bool is_changed = freshness.has_sync_point() || TRY(find_changed_key(read, target));
    TRY(is_changed ? transaction_.confirm_execution() : read.repeat_in(target));
  }
  if (!freshness.is_unconfirmed()) target.get_freshness().set_fresh();
  return {};
}

Result<std::optional<std::string>> RowPlacer::find_changed_key(const KeyRead& read,
                                                               PageTransaction& target) {
  ReadView& new_view = target.get_view();
  TRY(target.check_for_interrupt());
  TRY(check_schema(read.tree));
  if (read.has_same_leaves(new_view)) return std::nullopt;
  return read.find_changed_key(view_, new_view, target);
}

Failure RowPlacer::record_conflict(TreeId tree, PageId page, const KeyRead* queue_read) {
  const MonitorScope lock = writer_.acquire_lock();
  conflict_ = {{.page = page,
                .conflicting_slot = writer_.get_reader().find_last_writer(page),
                .speculation_author = writer_.get_pipeline().get_speculations().find_author(page)},
               tree,
               queue_read};
  return make_conflict_error("a concurrent update");
}

Failure RowPlacer::record_conflict(AbortCause cause) {
  conflict_ = {.reason = {.cause = cause}};
  return make_conflict_error("a change of the schema or of the writer's epoch");
}

void RowPlacer::record_first_changed_leaf() {
  for (const KeyRead& read : transaction_.get_reads()) {
    const bool is_lost_search = read.mode == ReadMode::kSkipping && transaction_.has_stale_search();
    if (!is_checked(read) && !is_lost_search) continue;
    // The newer versions of a private tree are the transaction's own spills.
    if (transaction_.get_pages().has_allocated(read.tree)) continue;
    for (const PageRead& leaf : read.leaves) {
      if (writer_.get_reader().find_newest_version(leaf.page) > leaf.version) {
        record_conflict(read.tree, leaf.page, is_lost_search ? &read : nullptr);
        return;
      }
    }
  }
}

WriteSet RowPlacer::list_checked_leaves() const {
  absl::btree_map<PageId, PageAccess> accesses;
  // Reserving a parent's leaf delays its other users, so only a loss on a parent justifies it.
  const bool has_lost_key_check = std::ranges::any_of(
      transaction_.get_reads(),
      [&](const KeyRead& read) { return read.tree == conflict_->tree && read.is_key_check(); });
  // The same applies to the leaves that the workers of a queue share.
  const auto is_like_lost_read = [lost = conflict_->queue_read](const KeyRead& read) {
    return lost != nullptr &&
           (lost->mode == ReadMode::kSkipping ? read.mode == ReadMode::kSkipping
                                              : read.on_leaf_conflict == kIsolate);
  };
  for (const KeyRead& read : transaction_.get_reads()) {
    if (!is_checked(read) && !(has_lost_key_check && read.is_key_check()) &&
        !is_like_lost_read(read))
      continue;
    for (const PageRead& leaf : read.leaves) {
      const auto earlier = accesses.find(leaf.page);
      const bool is_written =
          read.mode == ReadMode::kExclusive || is_like_lost_read(read) ||
          (earlier != accesses.end() && earlier->second.kind == RecordKind::kWrite);
      accesses[leaf.page] = {.page = leaf.page,
                             .tree = read.tree,
                             .base_version = leaf.version,
                             .base_right_sibling = leaf.right_sibling,
                             .kind = is_written ? RecordKind::kWrite : RecordKind::kRead};
    }
  }
  accesses.try_emplace(conflict_->reason.page,
                       PageAccess{.page = conflict_->reason.page, .tree = conflict_->tree});
  WriteSet leaves;
  for (auto& [page, access] : accesses) {
    leaves.pages.push_back(std::move(access));
  }
  return leaves;
}

void RowPlacer::report_lost_leaves() {
  absl::btree_map<std::pair<TreeId, PageId>, std::vector<std::string_view>> keys_by_leaf;
  for (const KeyRead& read : transaction_.get_reads()) {
    if (read.on_leaf_conflict != kFail || read.kind == KeyRead::Kind::kRange) continue;
    // F3: a contention split must not reach a private tree.
    if (transaction_.get_pages().has_allocated(read.tree)) continue;
    const auto* const write = transaction_.get_writes().find_write(read.tree, read.range.begin);
    for (const PageRead& leaf : read.leaves) {
      // No split separates the consumers of a queue, which erase the same row.
      const CommittedPage* const newest = writer_.get_reader().find_newest(leaf.page);
      if (write != nullptr && !write->value && newest != nullptr && newest->image->is_leaf() &&
          !find_value(*newest->image, read.range.begin)) {
        return;
      }
      const bool is_lost = writer_.get_reader().find_newest_version(leaf.page) > leaf.version ||
                           services_.scheduler.get_expected_versions().find_rival(leaf);
      if (is_lost && keys_by_leaf.size() < kMaxReportedLeafCount) {
        keys_by_leaf[{read.tree, leaf.page}].push_back(read.range.begin);
      }
    }
  }
  for (const auto& [leaf, keys] : keys_by_leaf) {
    services_.conflicts.record_interactive_loss(leaf.first, leaf.second, keys);
  }
}

}  // namespace quorate
