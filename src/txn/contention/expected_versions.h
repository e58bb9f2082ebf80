#pragma once

#include <array>
#include <atomic>

#include "txn/client_fiber.h"

namespace quorate {

// The versions that hot pages are about to have, as VersionAnnouncer predicts them, and the opening
// statements that would lose to them. All of it is hints, so a collision replaces an older entry.
// Only the functions that say so are thread-safe.
class ExpectedVersions {
 public:
  explicit ExpectedVersions(const Writer& writer) : writer_(writer) {}

  // Unless author is this writer, it holds a vote on page.
  void record_version(PageId page, PageVersion version, Slot author);
  // Thread-safe. Returns 0 if none is known.
  [[nodiscard]] PageVersion get_version(PageId page) const;
  // Thread-safe. Returns another writer that holds a vote beyond the version of read.
  [[nodiscard]] std::optional<Slot> find_rival(PageRead read) const;

  // Records that a transaction has lost on a key of tree that it had looked up by the end of its
  // opening statement. Both are thread-safe.
  void record_loss(std::uint64_t fingerprint, TreeId tree);
  [[nodiscard]] bool has_loss(std::uint64_t fingerprint, TreeId tree) const;

  // Waits briefly until the writer has applied the expected version of page. Returns false if it
  // has not, and at once if too many versions are missing.
  Result<bool> wait_for_version(ClientFiber& fiber, PageId page);

  // Call at each tick, and when page versions have changed.
  void wake_waiters() { waiters_.notify_all(); }

 private:
  struct Entry {
    std::atomic<PageId> page = PageId::kNone;
    std::atomic<PageVersion> version = 0;
    std::atomic<Slot> author = 0;
  };

  [[nodiscard]] std::size_t get_index(PageId page) const;
  [[nodiscard]] PageVersion count_missing_versions(PageId page) const;

  const Writer& writer_;
  std::array<Entry, 8192> entries_;
  std::array<std::atomic<std::uint64_t>, 1024> loss_hashes_{};
  WaitList waiters_;
};

}  // namespace quorate
