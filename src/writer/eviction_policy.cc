#include "writer/eviction_policy.h"

namespace quorate {
namespace {

// Divides the capacity into the length of the probation queue.
constexpr std::size_t kProbationDivisor = 8;

}  // namespace

EvictionPolicy::Usage EvictionPolicy::admit_page(PageId page) {
  ++admission_count_;
  (ghosts_.erase(page) > 0 ? main_ : probation_).push_back(page);
  return {.admission_number = admission_count_};
}

PageId EvictionPolicy::evict_page(absl::FunctionRef<Usage&(PageId)> get_usage) {
  while (true) {
    const bool is_on_probation =
        main_.empty() || probation_.size() > capacity_pages_ / kProbationDivisor;
    std::deque<PageId>& queue = is_on_probation ? probation_ : main_;
    const PageId page = queue.front();
    queue.pop_front();
    const std::atomic_ref access_count(get_usage(page).access_count);
    if (access_count == 0) {
      if (is_on_probation) add_ghost(page);
      return page;
    }
    --access_count;
    main_.push_back(page);
  }
}

void EvictionPolicy::remove_page(PageId page) {
  std::erase(probation_, page);
  std::erase(main_, page);
}

void EvictionPolicy::clear() {
  probation_.clear();
  main_.clear();
  ghosts_.clear();
  ghost_queue_.clear();
}

void EvictionPolicy::add_ghost(PageId page) {
  ghosts_.insert(page);
  ghost_queue_.push_back(page);
  if (ghost_queue_.size() > capacity_pages_) {
    ghosts_.erase(ghost_queue_.front());
    ghost_queue_.pop_front();
  }
}

}  // namespace quorate
