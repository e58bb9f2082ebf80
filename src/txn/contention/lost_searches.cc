#include "txn/contention/lost_searches.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMaxSearchCount = 256;

}  // namespace

void LostSearches::add_search(LostSearch search) {
  if (searches_.size() == kMaxSearchCount) searches_.pop_front();
  searches_.push_back(std::move(search));
}

std::optional<LostSearch> LostSearches::take_search(std::uint64_t fingerprint, MonotonicTime now) {
  while (!searches_.empty() && searches_.front().retry_deadline <= now) {
    searches_.pop_front();
  }
  const auto entry = std::ranges::find(searches_, fingerprint, &LostSearch::fingerprint);
  if (entry == searches_.end()) return std::nullopt;
  LostSearch search = std::move(*entry);
  searches_.erase(entry);
  return search;
}

}  // namespace quorate
