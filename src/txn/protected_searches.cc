#include "txn/protected_searches.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <tuple>

#include "btree/search.h"
#include "txn/key_markers.h"

namespace quorate {
namespace {

bool changes_marker(const RowBuffer& writes, TreeId tree, std::string_view key) {
  const TreeKey marker = locate_marker(tree, key);
  return writes.find_write(marker.tree, marker.key) != nullptr;
}

// Returns the keys of the rows whose entries in referenced secondary indexes are locked.
std::set<std::string_view> list_referenced_rows(const RowBuffer& writes) {
  std::set<std::string_view> row_keys;
  for (std::size_t index = 0; index < writes.get_write_count(); ++index) {
    const RowBuffer::Write& write = writes.get_write(index);
    if (write.value && changes_marker(writes, write.tree, write.key)) row_keys.insert(*write.value);
  }
  return row_keys;
}

// Decides whether a commit in target may have needed a row lock of transaction. Neither a foreign
// key check nor FOR SHARE has to change the leaf, and replay ignores such a change.
class LockRivalCheck {
 public:
  LockRivalCheck(TransactionServices& services, RowTransaction& transaction,
                 PageTransaction& target, ReadMode mode)
      : services_(services),
        transaction_(transaction),
        target_(target),
        mode_(mode),
        referenced_rows_(list_referenced_rows(transaction.get_writes())) {}

  Result<bool> may_have_rival(const KeyRead& lock) {
    return ignores_leaf_change(lock) || locks_referenced_key(lock) ||
           TRY(may_have_shared_locker(lock));
  }

  // A closer look at a named lock. Without it, a steady producer would fail each worker that claims
  // several jobs.
  Result<bool> may_have_rival_of_claim(const KeyRead& lock) {
    const RowTransaction::IsolatedKey& claim = transaction_.get_isolated_key(lock);
    if (ignores_leaf_change(lock)) {
      const auto [leaf, index] =
          TRY(find_position(target_.get_view(), lock.tree, lock.range.begin));
      if (!claim.watch->is_unused_until({leaf.id, leaf.version, index}, lock.mode)) return true;
    }
    if (TRY(may_have_shared_locker(lock))) return true;
    // A deletion validates its own search for children.
    const RowBuffer::Write* const write =
        transaction_.get_writes().find_write(lock.tree, lock.range.begin);
    if (!locks_referenced_key(lock) || (write != nullptr && !write->value)) return false;
    if (!claim.child_ranges || target_.get_schema_version() != transaction_.get_schema_version())
      return true;
    for (const auto& [tree, range] : *claim.child_ranges) {
      const KeyRead children{
          .tree = tree, .kind = KeyRead::Kind::kRange, .mode = mode_, .range = range};
      if (TRY(children.find_changed_key(transaction_.get_pages().get_view(), target_.get_view(),
                                        target_)))
        return true;
      TRY(children.repeat_in(target_));
    }
    return false;
  }

  // A rival that has inserted the same key fails the commit, unless it has been erased again.
  Result<bool> may_have_rival_of_insertion(const KeyRead& insertion) {
    ReadView& view = target_.get_view();
    if (insertion.on_leaf_conflict == KeyRead::LeafConflict::kFail)
      return ignores_leaf_change(insertion);
    if (insertion.on_leaf_conflict != KeyRead::LeafConflict::kIgnore ||
        insertion.has_same_leaves(view))
      return false;
    const PageRead& before = insertion.leaves.front();
    const PageHandle after = TRY(find_position(view, insertion.tree, insertion.range.begin)).page;
    if (after.id != before.page || after.image->get_right_sibling() != before.right_sibling)
      return true;
    const MonitorScope lock = services_.writer.acquire_lock();
    return !services_.redo_history.matches_all_redo(after.id, before.version, after.version,
                                                    std::not_fn(uses_entries));
  }

  // Finds the writes below end_index that erase a key which a rival may have tried to insert.
  // Returns the index of the first for the claimed rows of each table, and under kNone for all
  // other rows.
  Result<std::map<TreeId, std::size_t>> find_contended_erases(std::size_t end_index) {
    const RowBuffer& writes = transaction_.get_writes();
    std::set<TreeId> unmarked_trees;
    std::map<TreeId, std::size_t> write_indexes;
    for (std::size_t index = 0; index < std::min(end_index, writes.get_write_count()); ++index) {
      const RowBuffer::Write& write = writes.get_write(index);
      if (write.value || unmarked_trees.contains(write.tree)) continue;
      const TreeKey marker = locate_key_conflict_marker(write.tree);
      if (TRY(target_.contains(marker.tree, marker.key, mode_))) {
        write_indexes.try_emplace(TRY(find_table_of_claim(write)), index);
        if (write_indexes.contains(TreeId::kNone)) break;
      } else {
        unmarked_trees.insert(write.tree);
      }
    }
    return write_indexes;
  }

  Result<bool> has_duplicate(const TreeKey& row) {
    const TreeKey marker = locate_duplicate_marker(row.tree, row.key);
    ReadView& view = transaction_.get_pages().get_view();
    // The vote then detects a change that this writer has yet to apply.
    TRY(target_.get(marker.tree, marker.key, mode_));
    return TRY(has_key_marker_changed(view, target_.get_view(), marker)) ||
           services_.marker_notices.has_changed_since(marker, view.get_snapshot());
  }

 private:
  // Returns kNone unless write, to a unique index, belongs to a row with a named lock that no
  // insertion has found.
  Result<TreeId> find_table_of_claim(const RowBuffer::Write& write) {
    TreeKey row{transaction_.get_table_tree(write.tree), std::string(write.key)};
    if (row.tree != write.tree) {
      const PageRef leaf =
          TRY(find_position(transaction_.get_pages().get_view(), write.tree, write.key)).page.image;
      row.key = find_value(*leaf, write.key).value_or("");
      // No rival can find an uncommitted key, or one with a NULL, which has no value.
      if (row.key.empty()) return row.tree;
    }
    const auto& claims = transaction_.get_isolated_keys();
    const auto claim = claims.find(row);
    if (claim == claims.end() || claim->second.has_earlier_duplicate) return TreeId::kNone;
    return TRY(has_duplicate(row)) ? TreeId::kNone : row.tree;
  }

  bool ignores_leaf_change(const KeyRead& lock) {
    return transaction_.get_options().is_replayed && !lock.has_same_leaves(target_.get_view());
  }

  [[nodiscard]] bool locks_referenced_key(const KeyRead& lock) const {
    return lock.mode == ReadMode::kExclusive &&
           (changes_marker(transaction_.get_writes(), lock.tree, lock.range.begin) ||
            referenced_rows_.contains(lock.range.begin));
  }

  Result<bool> may_have_shared_locker(const KeyRead& lock) {
    if (lock.mode != ReadMode::kExclusive) return false;
    const TreeKey marker = locate_shared_lock_marker(lock.tree);
    return target_.contains(marker.tree, marker.key, mode_);
  }

  TransactionServices& services_;
  RowTransaction& transaction_;
  PageTransaction& target_;
  ReadMode mode_;
  std::set<std::string_view> referenced_rows_;
};

// Returns the searches that follow an erase, have missed no row so far, and have a changed leaf in
// later_view. They are ordered by tree and first key.
std::vector<KeyRead*> list_searches_to_compare(RowTransaction& transaction, ReadView& later_view) {
  const RowBuffer& writes = transaction.get_writes();
  std::size_t erase_index = 0;
  while (erase_index < writes.get_write_count() && writes.get_write(erase_index).value) {
    ++erase_index;
  }
  std::vector<KeyRead*> searches;
  for (KeyRead& read : transaction.get_reads()) {
    if (read.statement_number != 0 && read.write_count > erase_index && !read.has_missed_row &&
        !read.has_same_leaves(later_view)) {
      searches.push_back(&read);
    }
  }
  std::ranges::stable_sort(
      searches, {}, [](const KeyRead* read) { return std::tie(read->tree, read->range.begin); });
  return searches;
}

// Sets has_missed_row. The claims of a worker scan almost the same range, so overlapping ranges are
// compared in one pass.
Result<void> record_missed_rows(RowTransaction& transaction, PageTransaction& target) {
  const std::vector<KeyRead*> searches = list_searches_to_compare(transaction, target.get_view());
  if (searches.empty()) return {};
  ReadView& view = transaction.get_pages().get_view();
  const TreeKeySet untracked_keys = list_untracked_keys(transaction.get_reads());
  const auto get_range = [](const KeyRead* read) {
    return read->kind == KeyRead::Kind::kRange
               ? read->range
               : KeyRange{read->range.begin, get_next_key(read->range.begin)};
  };
  for (auto next = searches.begin(); next != searches.end();) {
    KeyRead merged{.tree = (*next)->tree, .kind = KeyRead::Kind::kRange, .range = get_range(*next)};
    std::vector<std::pair<KeyRead*, KeyRange>> pending;
    do {
      const KeyRange& range = pending.emplace_back(*next, get_range(*next)).second;
      if (get_end_key(range.end) > get_end_key(merged.range.end)) merged.range.end = range.end;
      ++next;
    } while (next != searches.end() && (*next)->tree == merged.tree &&
             merged.range.contains((*next)->range.begin));
    // Ends the comparison once each search has missed a row.
    merged.filter =
        std::make_shared<SearchFilter>([&](std::string_view key, std::string_view value) {
          for (const auto& [read, range] : pending) {
            read->has_missed_row =
                range.contains(key) && (!read->filter || (*read->filter)(key, value));
          }
          std::erase_if(pending, [](const auto& entry) { return entry.first->has_missed_row; });
          return pending.empty();
        });
    TRY(merged.find_missed_key(view, target.get_view(), target, untracked_keys));
  }
  return {};
}

}  // namespace

Result<std::vector<ProtectedSearch>> list_protected_searches(TransactionServices& services,
                                                             RowTransaction& transaction,
                                                             PageTransaction& target,
                                                             ReadMode mode) {
  std::vector<ProtectedSearch> searches;
  std::set<std::pair<std::uint32_t, TreeId>> searched_trees;
  const KeyRead* last_search = nullptr;
  for (const KeyRead& read : transaction.get_reads()) {
    if (read.statement_number == 0) continue;
    searched_trees.emplace(read.statement_number, transaction.get_table_tree(read.tree));
    last_search = &read;
  }
  if (last_search == nullptr) return searches;

  LockRivalCheck check(services, transaction, target, mode);
  const auto erase_indexes = TRY(check.find_contended_erases(last_search->write_count));
  // For each tree with locks that may have a rival, whether they protect the searches of that tree
  // too.
  std::map<TreeId, bool> passed_trees;
  for (const KeyRead& read : transaction.get_reads()) {
    if (read.on_leaf_conflict != KeyRead::LeafConflict::kIgnore &&
        read.kind == KeyRead::Kind::kValue && TRY(check.may_have_rival(read))) {
      bool& protects_tree = passed_trees[read.tree];
      protects_tree = protects_tree || read.on_leaf_conflict != KeyRead::LeafConflict::kIsolate ||
                      TRY(check.may_have_rival_of_claim(read));
    }
    if (read.is_written && read.kind == KeyRead::Kind::kPresence &&
        TRY(check.may_have_rival_of_insertion(read))) {
      passed_trees[read.tree] = true;
    }
    // Without a duplicate, a deleted job does not protect its own queue, or a steady producer would
    // starve its worker.
    const auto precedes_read = [&](const auto& erase) {
      return erase.second < read.write_count &&
             !searched_trees.contains({read.statement_number, erase.first});
    };
    const auto protects_read = [&](const auto& passed) {
      return passed.second || !searched_trees.contains({read.statement_number, passed.first});
    };
    if (read.statement_number == 0) continue;
    const bool follows_contended_erase = std::ranges::any_of(erase_indexes, precedes_read);
    if (follows_contended_erase || std::ranges::any_of(passed_trees, protects_read)) {
      searches.push_back({&read, follows_contended_erase});
    }
    if (&read == last_search) break;
  }
  return searches;
}

Result<void> record_missed_changes(TransactionServices& services, RowTransaction& transaction,
                                   PageTransaction& target) {
  const RowBuffer& writes = transaction.get_writes();
  if (!transaction.get_options().is_read_committed || writes.get_write_count() == 0) return {};
  LockRivalCheck check(services, transaction, target, ReadMode::kUntracked);
  for (auto& [row, claim] : transaction.get_isolated_keys()) {
    if (claim.has_earlier_duplicate || writes.find_write(row.tree, row.key) == nullptr) continue;
    claim.has_earlier_duplicate = TRY(check.has_duplicate(row));
  }
  return record_missed_rows(transaction, target);
}

}  // namespace quorate
