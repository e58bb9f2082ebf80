#include "storage/repair/hot_page_copier.h"

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxQueueSize = 64;
constexpr std::size_t kMaxKnownPageCount = 16'384;

}  // namespace

void HotPageCopier::enqueue_page(PageId page) {
  if (inventory_.is_complete(get_segment(page)) || queue_.size() == kMaxQueueSize) return;
  if (known_pages_.size() == kMaxKnownPageCount) forget_copies();
  if (known_pages_.insert(page).second) queue_.push_back(page);
}

void HotPageCopier::tick() {
  transfer_.tick();
  if (transfer_.is_active() || queue_.empty()) return;
  requested_page_ = queue_.front();
  queue_.pop_front();
  // A request that ends without a reply is repeated after further versions.
  known_pages_.erase(requested_page_);
  const auto [begin, end] = inventory_.get_gaps().equal_range(get_segment(requested_page_));
  if (begin == end) return;
  Snapshot missing;
  for (const auto& [segment, gap] : std::ranges::subrange(begin, end)) {
    missing.unite(gap.missing);
  }
  PROBE("pages.requested_hot_page");
  transfer_.request_pages({requested_page_, requested_page_}, /*since=*/{},
                          [missing](const Snapshot& held) { return held.includes(missing); });
}

}  // namespace quorate
