#include "storage/log/archive_holds.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <numeric>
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

void ArchiveHolds::renew_hold(std::uint64_t archive_id, const Snapshot& archived,
                              MonotonicTime now) {
  holds_[archive_id] = {archived, now};
  restored_holds_.erase(archive_id);
}

void ArchiveHolds::restore_hold(std::uint64_t archive_id, MonotonicTime now) {
  restored_holds_[archive_id] = now + kHoldLifetime;
}

void ArchiveHolds::merge_reports(std::span<const ArchiveHoldReport> reports, MonotonicTime now) {
  for (const ArchiveHoldReport& report : reports) {
    const Hold reported{report.archived, now - Duration(report.age_microseconds)};
    if (reported.archived == Snapshot()) {
      // A restored hold must not renew one whose age is known.
      if (!holds_.contains(report.archive_id)) {
        restored_holds_.try_emplace(report.archive_id, reported.renewal_time + kHoldLifetime);
      }
      continue;
    }
    Hold& hold = holds_.try_emplace(report.archive_id, reported).first->second;
    restored_holds_.erase(report.archive_id);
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
  std::erase_if(restored_holds_, [&](const auto& entry) { return now > entry.second; });
}

std::vector<ArchiveHoldReport> ArchiveHolds::create_reports(MonotonicTime now) const {
  std::vector<ArchiveHoldReport> reports;
  for (const auto& [archive_id, hold] : holds_) {
    const Duration age = now - hold.renewal_time;
    if (age <= kHoldLifetime) reports.push_back({archive_id, hold.archived, age.count()});
  }
  for (const auto& [archive_id, expiry_time] : restored_holds_) {
    const Duration remaining = expiry_time - now;
    if (remaining < 2 * kAgeMargin) continue;
    reports.push_back({archive_id, Snapshot(), (kHoldLifetime - remaining).count()});
  }
  return reports;
}

std::vector<std::uint64_t> ArchiveHolds::get_archive_ids() const {
  std::vector<std::uint64_t> archive_ids;
  std::ranges::set_union(std::views::keys(holds_), std::views::keys(restored_holds_),
                         std::back_inserter(archive_ids));
  return archive_ids;
}

std::vector<Snapshot> ArchiveHolds::get_truncation_steps() const {
  std::vector<Snapshot> steps;
  std::ranges::transform(std::views::values(holds_), std::back_inserter(steps), &Hold::archived);
  std::ranges::sort(steps, {}, [](const Snapshot& archived) {
    return std::accumulate(archived.indexes.begin(), archived.indexes.end(), absl::uint128());
  });
  for (std::size_t count = steps.size(); count > 1; --count) {
    steps[count - 2].intersect(steps[count - 1]);
  }
  return steps;
}

Snapshot ArchiveHolds::get_archived_entries() const {
  if (!restored_holds_.empty()) return {};
  Snapshot archived = make_unbounded_snapshot();
  for (const auto& [archive_id, hold] : holds_) {
    archived.intersect(hold.archived);
  }
  return archived;
}

}  // namespace quorate
