#include "storage/archive_holds.h"

#include <ranges>

#include "storage/cluster_progress.h"

namespace quorate {
namespace {

constexpr Duration kHoldLifetime = std::chrono::minutes(30);
constexpr Duration kSilentArchiverAge = std::chrono::seconds(2);
// The delay of a report makes its hold appear younger. Without this margin, the nodes would renew
// each other's holds forever.
constexpr Duration kAgeMargin = std::chrono::seconds(10);

}  // namespace

void ArchiveHolds::merge_reports(std::span<const ArchiveHoldReport> reports, MonotonicTime now) {
  for (const ArchiveHoldReport& report : reports) {
    const Hold reported{report.archived, now - Duration(report.age_microseconds)};
    Hold& hold = holds_.try_emplace(report.archive_id, reported).first->second;
    if (now - hold.renewal_time < kSilentArchiverAge) continue;
    hold.archived.unite(reported.archived);
    if (reported.renewal_time > hold.renewal_time + kAgeMargin)
      hold.renewal_time = reported.renewal_time;
  }
}

void ArchiveHolds::remove_expired_holds(MonotonicTime now) {
  std::erase_if(holds_, [&](const auto& entry) {
    return now - entry.second.renewal_time > kHoldLifetime + 2 * kAgeMargin;
  });
}

std::vector<ArchiveHoldReport> ArchiveHolds::create_reports(MonotonicTime now) const {
  std::vector<ArchiveHoldReport> reports;
  for (const auto& [archive_id, hold] : holds_) {
    const Duration age = now - hold.renewal_time;
    if (age <= kHoldLifetime) reports.push_back({archive_id, hold.archived, age.count()});
  }
  return reports;
}

std::vector<std::uint64_t> ArchiveHolds::get_archive_ids() const {
  const auto archive_ids = std::views::keys(holds_);
  return {archive_ids.begin(), archive_ids.end()};
}

Snapshot ArchiveHolds::get_archived_entries() const {
  Snapshot archived = make_unbounded_snapshot();
  for (const auto& [archive_id, hold] : holds_) {
    archived.intersect(hold.archived);
  }
  return archived;
}

}  // namespace quorate
