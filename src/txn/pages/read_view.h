#pragma once

#include <absl/container/flat_hash_map.h>

#include "btree/page_source.h"
#include "txn/client_fiber.h"
#include "txn/rows/included_commits.h"
#include "txn/shortcut_set.h"
#include "writer/sync_points.h"

namespace quorate {

enum class Visibility : std::uint8_t {
  kCommitted,
  // Also this writer's undecided leaves, so that one-shot transactions on a page form a chain.
  // Internal pages only guide searches, and depending on them would spread aborts.
  kUndecidedLeaves,
};

// The page versions that one execution of a transaction sees: the applied snapshot at its start,
// plus whole undecided attempts.
//
// The undecided attempts are those at its start, but their versions are not kept once they commit.
// So when a read finds that its page has changed since, a view that has seen no undecided version
// continues at its snapshot, and one that has must be restarted.
//
// A read takes the writer's lock only on a cache miss, or if a pending commit fails.
class ReadView final : public TreeReader {
 public:
  // While this exists, only the entry of one key is of interest. A read then passes over the
  // pending commits that leave that entry unchanged, and may return an older version of its leaf.
  class PointRead {
   public:
    PointRead(ReadView& view, std::optional<std::string_view> key) : view_(view) {
      view.point_key_ = key;
    }
    PointRead(const PointRead&) = delete;
    PointRead& operator=(const PointRead&) = delete;
    ~PointRead() { view_.point_key_.reset(); }

   private:
    ReadView& view_;
  };

  // While this exists, the caller uses only the entry of key from the leaves that it reads.
  class KeyUse {
   public:
    KeyUse(ReadView& view, TreeId tree, std::string_view key) : view_(view) {
      view.record_key(tree, key);
      view.used_tree_ = tree;
    }
    KeyUse(const KeyUse&) = delete;
    KeyUse& operator=(const KeyUse&) = delete;
    ~KeyUse() { view_.used_tree_ = PageId::kNone; }

   private:
    ReadView& view_;
  };

  // Requires an available writer, and its lock.
  ReadView(Writer& writer, ClientFiber& fiber, Visibility visibility)
      : ReadView(writer.get_reader(), fiber, visibility, writer.get_reader().open_snapshot()) {}

  // With Visibility::kCommitted, the view includes the pending commits of start.
  ReadView(PageReader& reader, ClientFiber& fiber, Visibility visibility, OpenSnapshot start);

  // Has the snapshot of point, whose round is complete, and the commits that earlier_view includes.
  ReadView(const ReadView& earlier_view, const SyncPoint& point);

  // Requires Visibility::kCommitted, no read since construction, and a snapshot that includes that
  // of other.
  void include_commits_of(const ReadView& other) { included_commits_ = other.included_commits_; }

  // Continues at the snapshot of point, whose round is complete. Requires no predecessors.
  void move_to(SyncPointRef point);

  // Forbids move_to, because pages are read without a record or a client has observed the snapshot.
  void fix_snapshot() { has_fixed_snapshot_ = true; }
  [[nodiscard]] bool has_fixed_snapshot() const { return has_fixed_snapshot_; }

  // Makes a read pass over the attempts that were submitted since the start, if the version of the
  // start is still there. The execution then has to be rebased if it writes that page.
  void ignore_later_attempts() { max_change_count_ = start_.undecided_change_count; }

  // Fails with kRestartRequested if the execution must be restarted. Outside a KeyUse, the
  // execution depends on everything in the page.
  Result<PageHandle> read_page(PageId page) override { return read_page(page, used_tree_); }
  // The execution depends only on the keys of used_tree that it records (W16).
  Result<PageHandle> read_page(PageId page, TreeId used_tree);

  // An absent key stands for every key of tree.
  void record_key(TreeId tree, std::optional<std::string_view> key) {
    if (visibility_ == Visibility::kCommitted) return;
    key ? used_keys_.add_key(tree, *key) : used_keys_.add_tree(tree);
  }
  void record_range(TreeId tree, const KeyRange& range) {
    if (visibility_ != Visibility::kCommitted) used_keys_.add_range(tree, range);
  }
  // Returns null if the view has stopped recording, because it reads no undecided version.
  [[nodiscard]] std::shared_ptr<const UsedKeys> copy_used_keys() const {
    return visibility_ == Visibility::kCommitted ? nullptr : std::make_shared<UsedKeys>(used_keys_);
  }

  // Returns true if the view certainly has this version, without loading the page. Requires that
  // the view has no earlier one.
  bool has_version(PageRead read);

  // Starts loading pages from storage, or from the page cache into the processor's.
  void prefetch_pages(std::span<const PageId> pages) override;

  void report_missing_separator(const Separator& separator) override {
    shortcuts_.insert(separator);
  }
  [[nodiscard]] const Separator* find_shortcut(TreeId tree, std::uint8_t level,
                                               std::string_view key) const override {
    return find_separator_below(shortcuts_, tree, level, key);
  }

  // Waits until the leaves that cover the ascending keys are cached.
  Result<void> load_leaves(TreeId tree, std::span<const std::string_view> keys);

  // Returns the newest committed version, whatever the snapshot.
  Result<PageHandle> read_newest_page(PageId page);

  // Returns the newest version of a page whose redo does not apply, with a partial image (see
  // PageFetch). Returns nothing for any other page.
  Result<std::optional<PageHandle>> read_partial_page(PageId page);

  // Adds pages to pins, and first loads those whose newest version is unknown, so that their
  // validation (W1) does not depend on the contents of the cache.
  Result<void> load_and_pin_pages(std::span<const PageId> pages, PagePins& pins);

  // Returns the failure with which the execution must end.
  Failure request_restart();
  [[nodiscard]] bool needs_restart() const { return needs_restart_; }

  // Returns whether the view may include part of a rival's attempt. Its results count only if it
  // commits with get_leaf_reads as its speculative reads.
  [[nodiscard]] bool is_speculative() const { return may_speculate_ && !predecessors_.empty(); }
  [[nodiscard]] const std::vector<PageRead>& get_leaf_reads() const { return leaf_reads_; }

  // Returns whether an attempt has aborted or a speculation has ended since the view was taken.
  [[nodiscard]] bool has_lost_versions() const {
    return reader_.has_lost_versions_since(*start_.state);
  }

  // Acts like the read of a changed page, if any page may have changed.
  Result<void> check_for_changes();

  [[nodiscard]] bool sees_undecided_leaves() const {
    return visibility_ == Visibility::kUndecidedLeaves;
  }
  // The undecided versions that the view has read.
  [[nodiscard]] const Predecessors& get_predecessors() const { return predecessors_; }

  [[nodiscard]] const Snapshot& get_snapshot() const { return *snapshot_; }
  [[nodiscard]] const OpenSnapshot& get_start() const { return start_; }
  [[nodiscard]] MonotonicTime get_start_time() const { return start_.start_time; }
  [[nodiscard]] const ReadState& get_start_state() const { return *start_.state; }

 private:
  std::optional<PageHandle> find_thread_copy(PageId page);
  Result<PageHandle> read_shared_page(PageId page, TreeId used_tree);
  Result<PageHandle> read_changed_page(PageId page);
  // Requires that a page may have changed since the start.
  Result<void> leave_undecided_versions();
  std::optional<PageHandle> find_unchanged_page(PageId page, const PageEntry& entry,
                                                TreeId used_tree);
  [[nodiscard]] std::optional<PageHandle> find_committed_page(PageId page,
                                                              const PageEntry& entry) const;
  void add_predecessor(const UndecidedAccess& write, TreeId used_tree);
  std::shared_ptr<PageFetch> fetch_old_versions(PageId page);
  Result<CommittedPage> wait_for_page(const std::shared_ptr<PageFetch>& fetch);

  PageReader& reader_;
  ClientFiber& fiber_;

  OpenSnapshot start_;
  SyncPointRef sync_point_;
  const Snapshot* snapshot_ = &start_.state->snapshot;
  Visibility visibility_;
  bool may_speculate_;
  std::uint64_t max_change_count_ = UINT64_MAX;
  std::vector<PageRead> leaf_reads_;
  bool needs_restart_ = false;
  bool has_fixed_snapshot_ = false;
  Predecessors predecessors_;
  // Of the current KeyUse.
  TreeId used_tree_ = PageId::kNone;
  IncludedCommits included_commits_;
  ShortcutSet shortcuts_;
  std::optional<std::string_view> point_key_;
  // Recently fetched versions that are too old for the shared cache.
  absl::flat_hash_map<PageId, std::shared_ptr<PageFetch>> old_pages_;
  // From a recent prefetch_pages, in the order in which they will be read.
  std::vector<PageId> hinted_pages_;
  UsedKeys used_keys_;
};

}  // namespace quorate
