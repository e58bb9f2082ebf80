#include "storage/checkpoint.h"

#include <algorithm>

namespace quorate {
namespace {

const SegmentGap* find_gap(const std::vector<SegmentGap>& gaps, SegmentId segment) {
  const auto gap = std::ranges::lower_bound(gaps, segment, {}, &SegmentGap::segment);
  return gap != gaps.end() && gap->segment == segment ? &*gap : nullptr;
}

}  // namespace

bool Checkpoint::lists_segment(SegmentId segment) const {
  return std::ranges::binary_search(segments, segment);
}

bool Checkpoint::is_complete(SegmentId segment) const {
  return lists_segment(segment) && find_gap(gaps, segment) == nullptr;
}

Snapshot Checkpoint::get_held(SegmentId segment) const {
  if (!lists_segment(segment)) return {};
  Snapshot held = get_indexes(logs);
  if (const SegmentGap* const gap = find_gap(gaps, segment)) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (gap->missing[slot] > 0) held[slot] = gap->held[slot];
    }
  }
  return held;
}

}  // namespace quorate
