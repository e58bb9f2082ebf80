#include "txn/contention/expected_versions.h"

#include "base/probe.h"

namespace quorate {
namespace {

// Behind a longer queue, others would start at the same time, and all but one would still lose.
constexpr PageVersion kMaxMissingVersionCount = 1;
constexpr Duration kWaitTimeout = std::chrono::milliseconds(20);

std::uint64_t hash_loss(std::uint64_t fingerprint, TreeId tree) {
  return fingerprint ^ (hash_page(tree) >> 32U);
}

}  // namespace

std::size_t ExpectedVersions::get_index(PageId page) const {
  return (hash_page(page) >> 32U) % entries_.size();
}

void ExpectedVersions::record_version(PageId page, PageVersion version, Slot author) {
  Entry& entry = entries_.at(get_index(page));
  entry.page = page;
  entry.author = author;
  if (entry.version.exchange(version) > version) wake_waiters();
}

PageVersion ExpectedVersions::get_version(PageId page) const {
  const Entry& entry = entries_.at(get_index(page));
  return entry.page == page ? entry.version.load() : 0;
}

std::optional<Slot> ExpectedVersions::find_rival(PageRead read) const {
  const Slot author = entries_.at(get_index(read.page)).author;
  if (author == writer_.get_slot() || get_version(read.page) <= read.version) return std::nullopt;
  return author;
}

void ExpectedVersions::record_loss(std::uint64_t fingerprint, TreeId tree) {
  const std::uint64_t hash = hash_loss(fingerprint, tree);
  loss_hashes_.at(hash % loss_hashes_.size()) = hash;
}

bool ExpectedVersions::has_loss(std::uint64_t fingerprint, TreeId tree) const {
  const std::uint64_t hash = hash_loss(fingerprint, tree);
  return loss_hashes_.at(hash % loss_hashes_.size()) == hash;
}

PageVersion ExpectedVersions::count_missing_versions(PageId page) const {
  const CommittedPage* const newest = writer_.get_reader().find_version(page);
  const PageVersion expected = get_version(page);
  return newest == nullptr || newest->version >= expected ? 0 : expected - newest->version;
}

Result<bool> ExpectedVersions::wait_for_version(ClientFiber& fiber, PageId page) {
  const NodeContext& context = writer_.get_context();
  const MonotonicTime deadline = context.get_time() + kWaitTimeout;
  PageVersion missing_count = 0;
  TRY(fiber.wait_interruptibly(waiters_, [&] {
    missing_count = count_missing_versions(page);
    return missing_count == 0 || missing_count > kMaxMissingVersionCount ||
           context.get_time() >= deadline;
  }));
  if (missing_count > 0 && missing_count <= kMaxMissingVersionCount) {
    // The announcement that retracts it may have been lost.
    PROBE("txn.expected_version_timed_out");
    record_version(page, /*version=*/0, writer_.get_slot());
  }
  return missing_count == 0;
}

}  // namespace quorate
