#include "txn/feed/feed_state.h"

#include "txn/transaction_internals.h"
#include "txn/transaction_services.h"

namespace quorate {

FeedState::LaneLease::LaneLease(FeedState& state) : state_(state) {
  const MutexLock lock(state.mutex_);
  if (state.free_lease_numbers_.empty()) {
    state.is_used = true;
    state.free_lease_numbers_.push_back(state.lease_count_++);
  }
  // The last lane to be released is the likeliest to be cached.
  number_ = state.free_lease_numbers_.back();
  state.free_lease_numbers_.pop_back();
}

FeedState::LaneLease::~LaneLease() {
  const MutexLock lock(state_.mutex_);
  state_.free_lease_numbers_.push_back(number_);
}

FeedState::OwnerToken::OwnerToken(FeedState& state) : state_(state) {
  const MutexLock lock(state.mutex_);
  state.is_used = true;
  number_ = ++state.token_count_;
  state.token_numbers_.insert(number_);
}

FeedState::OwnerToken::~OwnerToken() {
  const MutexLock lock(state_.mutex_);
  state_.token_numbers_.erase(number_);
}

bool FeedState::has_owner_token(std::uint64_t number) const {
  const MutexLock lock(mutex_);
  return token_numbers_.contains(number);
}

FeedState& get_feed_state(Transaction& transaction) {
  return get_services(transaction).feed;
}

}  // namespace quorate
