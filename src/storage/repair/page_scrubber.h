#pragma once

#include <map>

#include "protocol/node_context.h"
#include "storage/pages/page_database.h"

namespace quorate {

// Reads the complete segments over and over, a little at a time, so that damage is found while the
// other replicas are still intact. It sends the fingerprints of the pages to each segment's next
// replica, and compares those of the previous replica with its own pages (D4).
class PageScrubber {
 public:
  PageScrubber(NodeContext& context, PageDatabase& database, std::size_t min_step_bytes)
      : context_(context), database_(database), min_step_bytes_(min_step_bytes) {}

  [[nodiscard]] std::uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }
  // Returns how often a peer had other contents for the same version of a page.
  [[nodiscard]] std::uint64_t get_mismatch_count() const { return mismatch_count_; }

  // E7: returns the segments of which a scan that began at start_time or later has read every page.
  // If another one is stored, the scan runs at its highest rate for a few seconds.
  std::vector<SegmentId> request_verification(MonotonicTime start_time);

  // Has no effect while the previous step is running.
  void start_step();
  void handle(NodeId sender, PageComparison comparison);

 private:
  struct Step {
    PageId last_page = PageId::kNone;
    std::size_t byte_count = 0;
    std::vector<PageFingerprint> fingerprints;
  };

  [[nodiscard]] std::size_t get_step_bytes() const;
  void scan_step(PageRange range, std::size_t byte_limit, Completion<Step> completion);
  void send_fingerprints(std::vector<PageFingerprint> fingerprints);
  void compare_pages(NodeId peer, const PageComparison& comparison, const Step& own,
                     const Snapshot& held);

  NodeContext& context_;
  PageDatabase& database_;
  std::size_t min_step_bytes_;
  // Absent before the first step.
  std::optional<PageId> next_page_;
  // When the scan of the current segment began.
  MonotonicTime segment_start_time_;
  // The same for the last complete scan of each segment.
  std::map<SegmentId, MonotonicTime> verification_times_;
  std::uint64_t high_rate_end_tick_ = 0;
  bool is_reading_ = false;
  // The steps to leave out, because the previous one exceeded its byte limit.
  std::size_t skipped_step_count_ = 0;
  std::uint64_t pass_bytes_ = 0;
  std::uint64_t scrubbed_bytes_ = 0;
  std::size_t comparison_count_ = 0;
  std::uint64_t mismatch_count_ = 0;
  // Keeps each pass over a small store from repeating a log line.
  PageId last_mismatch_ = PageId::kNone;
};

}  // namespace quorate
