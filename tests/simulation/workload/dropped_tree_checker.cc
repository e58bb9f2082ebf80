#include "tests/simulation/workload/dropped_tree_checker.h"

#include "btree/search.h"
#include "page/redo.h"
#include "sql/catalog/system_trees.h"
#include "tests/simulation/workload/version_order.h"
#include "txn/internal_records.h"
#include "txn/internal_trees.h"
#include "txn/maintenance/dropped_trees.h"

namespace quorate::simulation {
namespace {

using AttemptVisitor = absl::FunctionRef<void(Slot, const EntryHeader&, const AttemptRecords&)>;

void visit_chosen_attempts(const ProtocolObserver& observer, AttemptVisitor visit) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    for (const LogEntry* entry : observer.get_chosen_entries(slot)) {
      for_each_attempt(entry->attempts,
                       [&](const AttemptRecords& attempt) { visit(slot, entry->header, attempt); });
    }
  }
}

// Derives from the chosen entries to which tree each page belongs, and which entries drop trees.
class TreeHistory {
 public:
  explicit TreeHistory(const ProtocolObserver& observer) {
    visit_chosen_attempts(
        observer, [&](Slot slot, const EntryHeader& header, const AttemptRecords& attempt) {
          for (const Record& record : attempt.records) {
            commits_[record.page][record.base_version] = {slot, &header, record.redo};
          }
        });
    for (const auto& entry : commits_) {
      record_links(entry.first);
    }
    for (const auto& entry : commits_) {
      const TreeId tree = find_tree(entry.first);
      if (tree == kDroppedTreeListTree || tree == kFeedDroppedTreeListTree)
        record_drops(entry.first);
    }
  }

  [[nodiscard]] TreeId find_tree(PageId page) const {
    for (auto link = referrers_.find(page); link != referrers_.end();
         link = referrers_.find(page)) {
      page = link->second;
    }
    return page;
  }

  // Returns whether record, which is chosen, leaves its page a leaf.
  [[nodiscard]] bool writes_leaf(const Record& record) const {
    return commits_.at(record.page).at(record.base_version).is_leaf;
  }

  [[nodiscard]] bool is_dropped(TreeId tree, const Snapshot& snapshot) const {
    const auto [first, end] = drops_.equal_range(tree);
    return std::any_of(first, end,
                       [&](const auto& drop) { return snapshot.includes(drop.second); });
  }

 private:
  struct Commit {
    Slot slot = 0;
    const EntryHeader* header = nullptr;
    std::string_view redo;
    bool is_leaf = false;
  };

  void record_links(PageId id) {
    Page page;
    for (auto& [version, commit] : commits_.at(id)) {
      CHECK(apply_redo(page, commit.redo));
      if (is_freed(page)) return;
      commit.is_leaf = page.is_leaf();
      if (page.get_right_sibling() != PageId::kNone)
        referrers_.emplace(page.get_right_sibling(), id);
      for (std::size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
        referrers_.emplace(get_child(page, index).value(), id);
      }
    }
  }

  void record_drops(PageId id) {
    Page page;
    for (const auto& [version, commit] : commits_.at(id)) {
      CHECK(apply_redo(page, commit.redo));
      const std::vector<TreeId>& altered_trees = commit.header->altered_trees;
      if (!commit.is_leaf || std::ranges::count(altered_trees, kCatalogTree) == 0) continue;
      for (std::size_t index = 0; index < page.get_entry_count(); ++index) {
        const TreeId tree = decode<DroppedTreeEntry>(page.get_value(index)).value().tree;
        if (std::ranges::count(altered_trees, tree) == 0) continue;
        drops_.emplace(tree, EntryId{commit.slot, commit.header->position.index});
      }
    }
  }

  std::map<PageId, std::map<PageVersion, Commit>> commits_;
  // For each page but a root, one that has linked to it.
  std::map<PageId, PageId> referrers_;
  std::multimap<TreeId, EntryId> drops_;
};

}  // namespace

DroppedTreeChecker::DroppedTreeChecker(SimulatedCluster& cluster)
    : cluster_(cluster), filter_(cluster.add_filter([this](const Envelope& envelope) {
        const auto* request = envelope.get_if<VoteRequest>();
        if (request == nullptr) return true;
        for_each_attempt(request->attempts, [&](const AttemptRecords& attempt) {
          const auto [entry, is_new] =
              attempts_.try_emplace({request->slot, request->epoch, attempt.sequence});
          if (is_new) entry->second.chosen = cluster_.get_observer().get_chosen_snapshot();
          for (const Record& record : attempt.records) {
            entry->second.pages.insert(record.page);
          }
        });
        return true;
      })) {}

Result<void> DroppedTreeChecker::check_commits(const std::set<TreeId>& receipt_trees) const {
  const TreeHistory history(cluster_.get_observer());
  const auto writes_receipt = [&](const Record& record) {
    return history.writes_leaf(record) && receipt_trees.contains(history.find_tree(record.page));
  };
  Result<void> result;
  visit_chosen_attempts(cluster_.get_observer(), [&](Slot slot, const EntryHeader& header,
                                                     const AttemptRecords& attempt) {
    if (std::ranges::none_of(attempt.records, writes_receipt)) return;
    const VotedAttempt& voted = attempts_.at({slot, header.position.epoch, attempt.sequence});
    for (const PageId page : voted.pages) {
      if (!history.is_dropped(history.find_tree(page), voted.chosen)) continue;
      result = make_violation("index {} of log {} uses page {:x} of a dropped tree",
                              header.position.index, slot, static_cast<std::uint64_t>(page));
    }
  });
  return result;
}

}  // namespace quorate::simulation
