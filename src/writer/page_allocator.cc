#include "writer/page_allocator.h"

namespace quorate {
namespace {

constexpr std::uint64_t kPagesPerExtent = 64;
// A local segment may receive this multiple of the mean number of new pages per segment.
constexpr double kMaxLoadFactor = 1.125;
// 256 MiB, so that writers whose rates differ for a while keep allocating locally.
constexpr double kMaxExcessPageCount = 32768;

}  // namespace

void PageAllocator::handle_membership_change() {
  local_segments_.clear();
  if (placement_.get_version() == 0) return;
  for (std::uint32_t segment = 0; segment < placement_.get_segment_count(); ++segment) {
    if (std::ranges::is_permutation(placement_.get_segment_replicas(segment),
                                    placement_.get_log_replicas(slot_))) {
      local_segments_.push_back(segment);
    }
  }
}

void PageAllocator::record_new_page(PageId page) {
  if (std::ranges::binary_search(local_segments_, get_segment(page))) ++excess_page_count_;
  const double local_share =
      kMaxLoadFactor * static_cast<double>(local_segments_.size()) / placement_.get_segment_count();
  // Without the lower bound, a long balanced period would permit a large imbalance later.
  excess_page_count_ = std::max(excess_page_count_ - local_share, 0.0);
}

bool PageAllocator::is_within_local_share() const {
  return !local_segments_.empty() && excess_page_count_ < kMaxExcessPageCount;
}

PageId PageAllocator::allocate_page() {
  const std::uint64_t stripe = next_page_number_ / kPagesPerExtent + slot_;
  const SegmentId segment = is_within_local_share()
                                ? local_segments_[stripe % local_segments_.size()]
                                : stripe % placement_.get_segment_count();
  return make_page_id(segment, slot_, next_page_number_++);
}

}  // namespace quorate
