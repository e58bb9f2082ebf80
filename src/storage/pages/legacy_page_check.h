#pragma once

#include "storage/cluster_progress.h"
#include "storage/pages/page_database.h"
#include "storage/storage_options.h"

namespace quorate {

// Returns whether two replicas of one cluster cannot have both results for a range of pages.
[[nodiscard]] bool have_conflicting_pages(const CopyPagesReply& left, const CopyPagesReply& right);

// E5: a page store of an earlier release does not name its cluster. This compares all its pages
// with the other replicas, and passes when three of them show no conflict.
class LegacyPageCheck {
 public:
  LegacyPageCheck(NodeContext& context, PageDatabase& database, const ClusterProgress& progress,
                  const StorageOptions& options)
      : context_(context),
        database_(database),
        progress_(progress),
        step_bytes_(options.comparison_step_bytes),
        is_passed_(!options.has_unverified_pages) {}

  [[nodiscard]] bool is_passed() const { return is_passed_; }
  // Returns the peers whose pages conflict with those at which the check has stopped.
  [[nodiscard]] const NodeSet& get_conflicting_nodes() const { return step_.conflicting_nodes; }

  // The pages are compared once they include the first targets. Until then, a replica might yet
  // apply redo to a foreign page, or the redo of a foreign WAL.
  void record_targets(const Snapshot& targets) { required_ = required_.value_or(targets); }
  void tick();
  void handle(NodeId sender, const CopyPagesReply& reply);

 private:
  // The comparison of the pages from first_page on.
  struct Step {
    PageId first_page = PageId::kNone;
    // Absent until this node has read them. last_page falls to that of each matching reply.
    std::optional<CopyPagesReply> own_pages;
    NodeSet matching_nodes;
    NodeSet conflicting_nodes;
  };

  void read_own_pages();
  void request_pages(const CopyPagesReply& own_pages);
  void finish_step(PageId last_page);

  NodeContext& context_;
  PageDatabase& database_;
  const ClusterProgress& progress_;
  std::size_t step_bytes_;
  bool is_passed_;
  std::optional<Snapshot> required_;
  Step step_;
  bool is_reading_ = false;
  std::uint64_t retry_tick_ = 0;
};

}  // namespace quorate
