// Recognizes retries by signature, and starts their turns at the opening statement.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "btree/search.h"
#include "txn/runner.h"

namespace quorate {
namespace {

// Each statement examines all earlier reads.
constexpr std::size_t kMaxEarlyLossReadCount = 256;
constexpr Duration kMaxRetryCycleDuration = std::chrono::minutes(1);

// Returns whether the page has a later version, other than that of one split or merge.
bool has_later_write(const Writer& writer, PageRead leaf) {
  return writer.get_reader().visit_page(leaf.page, [&](const PageEntry& entry) {
    const CommittedPage& newest = entry.newest;
    return newest.image && newest.version > leaf.version &&
           (newest.version > leaf.version + 1 ||
            newest.image->get_right_sibling() == leaf.right_sibling);
  });
}

}  // namespace

Result<void> Runner::begin_query(Transaction& transaction, std::uint64_t fingerprint,
                                 bool may_wait) {
  may_lose_early_ &= may_wait;
  if (signature_.has_opening_statement()) {
    is_opening_ = false;
    TRY(check_for_early_loss(transaction));
  }
  auto* const rows = is_opening_ ? dynamic_cast<RowTransaction*>(&transaction) : nullptr;
  if (rows == nullptr || !rows->has_page_checks()) return {};
  is_opening_ = may_wait && rows->can_replace_snapshot();
  if (is_opening_) signature_.set_opening_statement(fingerprint);
  if (std::exchange(retry_state_.defers_turn, false)) return start_turn(*rows);
  if (!is_opening_ || (signature_.get_keys().empty() && !rows->get_options().is_read_committed))
    return {};
  return match_recent_losses(*rows, signature_.get_keys());
}

// The claim and the sync_logs round then share a round trip.
void Runner::prepare_opening_statement() {
  if (!retry_state_.defers_turn || retry_state_.ticket || retry_state_.retry_deadline) return;
  const MonitorScope lock = writer_.acquire_lock();
  request_reservation();
}

// The remaining statements of a transaction that cannot commit would only take time from the
// retries that hold the busy pages.
Result<void> Runner::check_for_early_loss(Transaction& transaction) {
  if (!may_lose_early_ || std::cmp_less(services_.scheduler.get_small_retry_count(),
                                        services_.limits.min_early_loss_retry_count))
    return {};
  auto* const rows = dynamic_cast<RowTransaction*>(&transaction);
  // In PostgreSQL too, only a write or a lock gets kSerializationFailure below SERIALIZABLE.
  if (rows == nullptr || rows->is_reading_statement() ||
      rows->get_reads().size() > kMaxEarlyLossReadCount)
    return {};
  for (const KeyRead& read : rows->get_reads()) {
    if (read.on_leaf_conflict != KeyRead::LeafConflict::kFail || read.leaves.size() != 1) continue;
    const PageRead& leaf = read.leaves.front();
    if (!has_later_write(writer_, leaf) &&
        (retry_state_.has_reserved || !services_.scheduler.has_small_retry(leaf.page))) {
      continue;
    }
    PROBE("txn.lost_early");
    const MonitorScope lock = writer_.acquire_lock();
    early_loss_ = {read.tree, leaf.page};
    RowPlacer placer(services_, *rows);
    placer.record_conflict(read.tree, leaf.page);
    return make_loss_error(make_conflict_outcome(placer));
  }
  return {};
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
  for (const TreeKey& key : keys) {
    adopt_retry(signature_.hash_key(key));
    if (!retry_state_.pages.empty()) return start_turn(rows);
  }
  adopt_retry(signature_.hash_all_keys());
  if (!retry_state_.pages.empty()) return start_turn(rows);
  for (const TreeKey& key : keys) {
    TRY(wait_for_expected_version(rows, key));
  }
  return {};
}

// The transaction would lose to a commit that is in progress, or to a retry's reservation.
Result<void> Runner::wait_for_expected_version(RowTransaction& rows, const TreeKey& key) {
  ExpectedVersions& expected = services_.scheduler.get_expected_versions();
  if (!expected.has_loss(signature_.get_opening_statement(), key.tree)) return {};
  const PageHandle leaf = TRY(find_position(rows.get_pages().get_view(), key.tree, key.key)).page;
  if (expected.get_version(leaf.id) <= leaf.version) return {};
  const MonitorScope lock = writer_.acquire_lock();
  if (TRY(expected.wait_for_version(fiber_, leaf.id)) && TRY(rows.try_replace_snapshot())) {
    PROBE("txn.waited_for_expected_version");
  }
  retry_state_.start_time = writer_.get_context().get_time();
  return {};
}

void Runner::adopt_retry(std::uint64_t signature) {
  std::optional<PendingRetry> retry = services_.recent_losses.take_retry(signature);
  if (!retry) return;
  PROBE("txn.retried_on_other_connection");
  retry_state_.is_retry = true;
  retry_state_.priority = std::min(retry_state_.priority, retry->priority);
  retry_state_.duration = retry->duration;
  retry_state_.loss_count = retry->loss_count;
  retry_state_.has_reserved |= retry->has_reserved;
  retry_state_.pages = std::move(retry->pages);
  retry_state_.validated_pages = std::move(retry->validated_pages);
}

Result<void> Runner::start_turn(RowTransaction& rows) {
  if (retry_state_.pages.empty()) return {};
  const MonitorScope lock = writer_.acquire_lock();
  // The turn may have started during the round of prepare_opening_statement.
  if (retry_state_.ticket && !services_.scheduler.restart_turn(*retry_state_.ticket))
    release_turn();
  TRY(renew_turn());
  retry_state_.start_time = writer_.get_context().get_time();
  retry_state_.may_defer_turn &= TRY(rows.try_replace_snapshot());
  return {};
}

std::optional<std::uint64_t> Runner::find_loss_signature(RowTransaction& rows,
                                                         std::span<const PageId> lost_pages) const {
  if (!signature_.has_opening_statement() || lost_pages.empty()) return std::nullopt;
  // Without keys, as after an insert with a generated one, only the statement identifies a retry.
  if (signature_.get_keys().empty() && !rows.get_options().is_read_committed) return std::nullopt;
  const TreeKey* const key = signature_.find_key_on_leaf(rows.get_reads(), lost_pages.front());
  if (key == nullptr) return signature_.hash_all_keys();
  services_.scheduler.get_expected_versions().record_loss(signature_.get_opening_statement(),
                                                          key->tree);
  return signature_.hash_key(*key);
}

void Runner::publish_loss(RetryState& retry_state, std::optional<std::uint64_t> signature) {
  const bool is_small = retry_state.is_small();
  retry_state.defers_turn = is_small && retry_state.may_defer_turn &&
                            signature_.has_opening_statement() && !retry_state.pages.empty();
  const bool has_few_pages =
      retry_state.pages.size() <= kLargePageCount && !retry_state.has_lost_search;
  retry_state.loss_signature = has_few_pages ? signature : std::nullopt;
  if (!retry_state.loss_signature) return;
  // A pool can try each other writer before it returns to this one.
  const Duration lifetime =
      kRetryWindow + std::min<Duration>(kSlotCount * retry_state.duration, kMaxRetryCycleDuration);
  PendingRetry retry{.priority = retry_state.priority};
  // A long reservation stalls its pages if the loser has given up and another transaction adopts
  // it, so it takes a second loss.
  if (is_small || services_.recent_losses.has_loss(*retry_state.loss_signature)) {
    retry = {.priority = retry_state.priority,
             .duration = retry_state.duration,
             .loss_count = retry_state.loss_count,
             .has_reserved = retry_state.has_reserved,
             .pages = retry_state.pages,
             .validated_pages = retry_state.validated_pages};
  }
  services_.recent_losses.add_loss(*retry_state.loss_signature, std::move(retry),
                                   writer_.get_context().get_time() + lifetime);
}

}  // namespace quorate
