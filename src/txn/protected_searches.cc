#include "txn/protected_searches.h"

#include <algorithm>
#include <map>
#include <set>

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

}  // namespace

Result<std::vector<const KeyRead*>> list_protected_searches(RowTransaction& transaction,
                                                            PageTransaction& target,
                                                            ReadMode mode) {
  std::vector<const KeyRead*> searches;
  std::set<std::pair<std::uint32_t, TreeId>> searched_trees;
  const KeyRead* last_search = nullptr;
  for (const KeyRead& read : transaction.get_reads()) {
    if (read.statement_number == 0) continue;
    searched_trees.emplace(read.statement_number, read.tree);
    last_search = &read;
  }
  if (last_search == nullptr) return searches;

  const RowBuffer& writes = transaction.get_writes();
  const std::set<std::string_view> referenced_rows = list_referenced_rows(writes);
  // Neither a foreign key check nor FOR SHARE changes the leaf, and replay ignores such a change.
  const auto may_be_passed = [&](const KeyRead& lock) -> Result<bool> {
    if (transaction.get_options().is_replayed && !lock.has_same_leaves(target.get_view()))
      return true;
    if (lock.mode != ReadMode::kExclusive) return false;
    if (changes_marker(writes, lock.tree, lock.range.begin) ||
        referenced_rows.contains(lock.range.begin)) {
      return true;
    }
    const TreeKey marker = locate_shared_lock_marker(lock.tree);
    return target.contains(marker.tree, marker.key, mode);
  };
  // For each tree with such locks, whether one is a plain lock. The jobs that a worker has claimed
  // do not protect its further searches of their queue.
  std::map<TreeId, bool> passed_trees;
  for (const KeyRead& read : transaction.get_reads()) {
    if (read.on_leaf_conflict != KeyRead::LeafConflict::kIgnore &&
        read.kind == KeyRead::Kind::kValue && TRY(may_be_passed(read))) {
      passed_trees[read.tree] |= read.on_leaf_conflict != KeyRead::LeafConflict::kIsolate;
    }
    const auto protects_read = [&](const auto& passed) {
      return passed.second || !searched_trees.contains({read.statement_number, passed.first});
    };
    if (read.statement_number != 0 && std::ranges::any_of(passed_trees, protects_read)) {
      searches.push_back(&read);
    }
    if (&read == last_search) break;
  }
  return searches;
}

}  // namespace quorate
