#include "storage/checkpoint.h"

#include <algorithm>

namespace quorate {
namespace {

auto find_gaps(const std::vector<SegmentGap>& gaps, SegmentId segment) {
  return std::ranges::equal_range(gaps, segment, {}, &SegmentGap::segment);
}

}  // namespace

bool Checkpoint::lists_segment(SegmentId segment) const {
  return std::ranges::binary_search(segments, segment);
}

bool Checkpoint::is_complete(SegmentId segment) const {
  return lists_segment(segment) && find_gaps(gaps, segment).empty();
}

Snapshot Checkpoint::get_held(SegmentId segment, const Snapshot& filled) const {
  if (!lists_segment(segment)) return {};
  Snapshot held = get_indexes(logs);
  for (const SegmentGap& gap : find_gaps(gaps, segment)) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (gap.missing[slot] > filled[slot]) held[slot] = std::min(held[slot], gap.held[slot]);
    }
  }
  return held;
}

}  // namespace quorate
