// Recognizes retries and their rivals by signature, and starts their turns at the opening
// statement.

#include <algorithm>

#include "base/probe.h"
#include "btree/search.h"
#include "txn/runner.h"

namespace quorate {
namespace {

// The turn of a first attempt lasts twice this plus 10 ms at most, however slow its client is.
constexpr Duration kMaxFirstAttemptDuration = std::chrono::milliseconds(30);

Result<PageId> find_leaf(ReadView& view, const TreeKey& key) {
  // No commit writes this key, so the search waits for none that is pending.
  const ReadView::PointRead point_read(view, "");
  return TRY(find_position(view, key.tree, key.key)).page.id;
}

}  // namespace

Result<void> Runner::begin_query(Transaction& transaction, std::uint64_t fingerprint,
                                 bool may_wait) {
  if (signature_.has_opening_statement()) is_opening_ = false;
  auto* const rows = is_opening_ ? dynamic_cast<RowTransaction*>(&transaction) : nullptr;
  if (rows == nullptr || !rows->has_page_checks()) return {};
  is_opening_ = may_wait && rows->can_replace_snapshot();
  if (is_opening_) signature_.set_opening_statement(fingerprint);
  if (std::exchange(retry_state_.defers_turn, false)) return start_turn(*rows);
  if (!is_opening_ || signature_.get_keys().empty()) return {};
  return match_recent_losses(*rows, signature_.get_keys());
}

void Runner::fix_snapshot() {
  if (signature_.has_opening_statement()) is_opening_ = false;
}

Result<void> Runner::handle_lookup(RowTransaction& rows, TreeId tree, std::string_view key) {
  if (!is_opening_) return {};
  if (!signature_.has_opening_statement()) {
    if (!rows.has_page_checks()) signature_.try_add_key(tree, key);
    return {};
  }
  if (!rows.can_replace_snapshot() || !signature_.try_add_key(tree, key)) return {};
  return match_recent_losses(rows, signature_.get_keys().last(1));
}

Result<void> Runner::match_recent_losses(RowTransaction& rows, std::span<const TreeKey> keys) {
  if (!retry_state_.pages.empty()) return {};
  RecentLosses& losses = services_.recent_losses;
  for (const TreeKey& key : keys) {
    const std::uint64_t signature = signature_.hash_key(key);
    std::optional<RecentLoss> loss = losses.take_loss(signature);
    if (!loss) continue;
    adopt_retry(*loss);
    const PageId leaf = TRY(find_leaf(rows.get_pages().get_view(), key));
    const MonitorScope lock = writer_.acquire_lock();
    if (retry_state_.pages.empty()) {
      if (!services_.scheduler.has_reservation(leaf)) continue;
      PROBE("txn.queued_first_attempt");
      retry_state_.pages = {leaf};
      retry_state_.duration =
          std::max(retry_state_.duration, std::min(loss->duration, kMaxFirstAttemptDuration));
    }
    losses.set_expiry_time(signature, writer_.get_context().get_time() + kRetryWindow);
    return start_turn(rows);
  }
  if (std::optional<RecentLoss> loss = losses.take_loss(signature_.hash_all_keys())) {
    adopt_retry(*loss);
  }
  return start_turn(rows);
}

void Runner::adopt_retry(RecentLoss& loss) {
  if (!loss.retry) return;
  PROBE("txn.retried_on_other_connection");
  retry_state_.is_retry = true;
  retry_state_.priority = std::min(retry_state_.priority, loss.retry->priority);
  retry_state_.duration = loss.duration;
  retry_state_.loss_count = loss.retry->loss_count;
  retry_state_.pages = std::move(loss.retry->pages);
  retry_state_.validated_pages = std::move(loss.retry->validated_pages);
}

Result<void> Runner::start_turn(RowTransaction& rows) {
  if (retry_state_.pages.empty()) return {};
  const MonitorScope lock = writer_.acquire_lock();
  TRY(renew_turn());
  retry_state_.start_time = writer_.get_context().get_time();
  retry_state_.may_defer_turn &= TRY(rows.try_replace_snapshot());
  return {};
}

std::optional<std::uint64_t> Runner::find_loss_signature(RowTransaction& rows,
                                                         std::span<const PageId> lost_pages) const {
  if (!signature_.has_opening_statement() || signature_.get_keys().empty() || lost_pages.empty()) {
    return std::nullopt;
  }
  const TreeKey* const key = signature_.find_key_on_leaf(rows.get_reads(), lost_pages.front());
  return key != nullptr ? signature_.hash_key(*key) : signature_.hash_all_keys();
}

void Runner::publish_loss(RetryState& retry_state, std::optional<std::uint64_t> signature) {
  const bool is_small = retry_state.pages.size() <= kLargePageCount && !retry_state.is_long() &&
                        !retry_state.has_lost_search;
  retry_state.defers_turn = is_small && retry_state.may_defer_turn &&
                            signature_.has_opening_statement() && !retry_state.pages.empty();
  retry_state.loss_signature = is_small ? signature : std::nullopt;
  if (!retry_state.loss_signature) return;
  services_.recent_losses.add_loss(
      *retry_state.loss_signature,
      {.expiry_time = writer_.get_context().get_time() + kRetryWindow,
       .duration = retry_state.duration,
       .retry = PendingRetry{.priority = retry_state.priority,
                             .loss_count = retry_state.loss_count,
                             .pages = retry_state.pages,
                             .validated_pages = retry_state.validated_pages}});
}

}  // namespace quorate
