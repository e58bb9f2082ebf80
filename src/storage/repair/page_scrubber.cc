#include "storage/repair/page_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "storage/cluster_progress.h"
#include "storage/pages/page_digest.h"

namespace quorate {
namespace {

// A step grows with the bytes of the pass so far, so that a small store costs little and a large
// one is still read within a day. By default it reaches its maximum, 26 MB/s, after 10 GB.
constexpr std::uint64_t kPassBytesPerStepByte = 4096;
constexpr std::size_t kMaxStepFactor = 20;
// Longer than the interval between the health requests of a node.
constexpr std::uint64_t kHighRateTicks = 150;
// A step can exceed its limit by one history. Only a longer one than this delays the next step.
constexpr std::size_t kLongHistoryBytes = std::size_t{128} << 10U;
// Further comparisons are dropped, and left to the next pass.
constexpr std::size_t kMaxComparisonCount = 2;

// Leaves out the pages that cannot be built.
std::vector<PageFingerprint> compute_fingerprints(const std::vector<CopiedPage>& pages) {
  std::vector<PageFingerprint> fingerprints;
  for (const auto& [id, history] : pages) {
    const Result<MaterializedPage> page = materialize_page(history, make_unbounded_snapshot());
    if (!page || page->version == 0) continue;
    fingerprints.push_back({id, page->version, page->origin, compute_page_hash(id, *page)});
  }
  return fingerprints;
}

}  // namespace

std::vector<SegmentId> PageScrubber::request_verification(MonotonicTime start_time) {
  const Checkpoint& checkpoint = database_.get_checkpoint();
  std::vector<SegmentId> segments;
  for (const auto& [segment, time] : verification_times_) {
    if (time >= start_time && checkpoint.is_complete(segment)) segments.push_back(segment);
  }
  if (segments != checkpoint.segments) {
    high_rate_end_tick_ = context_.get_tick_count() + kHighRateTicks;
  }
  return segments;
}

std::size_t PageScrubber::get_step_bytes() const {
  if (context_.get_tick_count() < high_rate_end_tick_) return kMaxStepFactor * min_step_bytes_;
  return std::clamp(pass_bytes_ / kPassBytesPerStepByte, min_step_bytes_,
                    kMaxStepFactor * min_step_bytes_);
}

void PageScrubber::start_step() {
  const Checkpoint& checkpoint = database_.get_checkpoint();
  const std::vector<SegmentId>& segments = checkpoint.segments;
  std::erase_if(verification_times_,
                [&](const auto& entry) { return !checkpoint.is_complete(entry.first); });
  if (is_reading_ || segments.empty()) return;
  if (skipped_step_count_ > 0) {
    --skipped_step_count_;
    return;
  }
  // A node that restarts more often than it completes a pass still reads every segment.
  if (!next_page_) {
    next_page_ = get_first_page(segments[context_.get_loop().generate_random() % segments.size()]);
  }
  const auto segment =
      std::find_if(std::ranges::lower_bound(segments, get_segment(*next_page_)), segments.end(),
                   std::bind_front(&Checkpoint::is_complete, &checkpoint));
  if (segment == segments.end()) {
    next_page_ = PageId::kNone;
    pass_bytes_ = 0;
    return;
  }
  is_reading_ = true;
  const PageRange range{std::max(*next_page_, get_first_page(*segment)), get_last_page(*segment)};
  if (range.first == get_first_page(*segment)) segment_start_time_ = context_.get_time();
  scan_step(range, get_step_bytes(), [this, range](Result<Step> step) {
    is_reading_ = false;
    if (step) {
      if (step->last_page == range.last) {
        verification_times_[get_segment(range.first)] = segment_start_time_;
      }
      next_page_ = get_next_page(step->last_page);
      skipped_step_count_ = step->byte_count / (get_step_bytes() + kLongHistoryBytes);
      pass_bytes_ += step->byte_count;
      scrubbed_bytes_ += step->byte_count;
      send_fingerprints(std::move(step->fingerprints));
    } else if (step.error()->code == ErrorCode::kIoError) {
      // Damage needs no skipping, because the store salvages the file.
      spdlog::error("cannot scrub segment {}: {}", get_segment(range.first), step.error()->message);
      next_page_ = get_next_page(range.last);
    }
  });
}

void PageScrubber::scan_step(PageRange range, std::size_t byte_limit, Completion<Step> completion) {
  const auto summarize = [](const PageScan& scan) {
    return Step{scan.range.last, scan.byte_count, compute_fingerprints(scan.pages)};
  };
  database_.scan_pages<Step>(range, byte_limit, summarize, std::move(completion));
}

void PageScrubber::send_fingerprints(std::vector<PageFingerprint> fingerprints) {
  if (fingerprints.empty()) return;
  const ReplicaSet& replicas = context_.get_placement().get_page_replicas(fingerprints[0].page);
  if (const std::optional<std::size_t> index = find_replica_index(replicas, context_.get_self())) {
    context_.send(replicas.at((*index + 1) % kReplicaCount),
                  PageComparison{std::move(fingerprints)});
  }
}

void PageScrubber::handle(NodeId sender, PageComparison comparison) {
  if (comparison.pages.empty() || comparison_count_ == kMaxComparisonCount) return;
  const PageRange range{comparison.pages.front().page, comparison.pages.back().page};
  const Checkpoint& checkpoint = database_.get_checkpoint();
  if (!checkpoint.is_complete(get_segment(range.first))) return;
  ++comparison_count_;
  // The histories may be longer here than at the sender.
  scan_step(range, 2 * kMaxStepFactor * min_step_bytes_,
            [this, sender, comparison = std::move(comparison),
             held = checkpoint.closed_snapshot](const Result<Step>& step) {
              --comparison_count_;
              if (step) compare_pages(sender, comparison, *step, held);
            });
}

void PageScrubber::compare_pages(NodeId peer, const PageComparison& comparison, const Step& own,
                                 const Snapshot& held) {
  PageRangeBuilder outdated_pages;
  auto next = own.fingerprints.begin();
  const auto end = own.fingerprints.end();
  for (const PageFingerprint& expected : comparison.pages) {
    if (expected.page > own.last_page) break;
    // A page that the peer lacks may be intact only here.
    for (; next != end && next->page < expected.page; ++next) {
      outdated_pages.add_page(next->page, /*is_selected=*/false);
    }
    const PageFingerprint actual =
        next != end && next->page == expected.page ? *next++ : PageFingerprint();
    outdated_pages.add_page(expected.page,
                            actual.version < expected.version && held.includes(expected.origin));
    if (actual.version != expected.version || actual.hash == expected.hash) continue;
    ++mismatch_count_;
    if (std::exchange(last_mismatch_, actual.page) == actual.page) continue;
    spdlog::error("version {} of page {:x} differs on node {}; `cluster verify` shows the minority",
                  actual.version, fmt::underlying(actual.page), get_node_index(peer));
  }
  for (const PageRange pages : outdated_pages.take_ranges()) {
    PROBE("pages.peer_had_newer_version");
    database_.report_damage(pages, "lack versions that another replica has");
  }
}

}  // namespace quorate
