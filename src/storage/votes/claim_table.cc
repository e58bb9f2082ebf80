#include "storage/votes/claim_table.h"

#include <algorithm>
#include <limits>

#include "base/probe.h"

namespace quorate {
namespace {

// A claim expires when its renewal is overdue by at least this much, and when its writer has sent
// no update for this long.
constexpr std::uint64_t kExpiryTicks = 5;
// Preparing and sending the records of a large transaction can delay its writer's updates this
// long.
constexpr std::uint64_t kLargeCommitTicks = 50;
// A notice with this version revokes the earlier ones.
constexpr PageVersion kUnreachableVersion = std::numeric_limits<PageVersion>::max();

// Only the claims of a large transaction are renewed this rarely.
bool is_large(const Claim& claim) {
  return claim.renewal_ticks >= kExpiryTicks;
}

}  // namespace

ClaimTable::ClaimTable(NodeContext& context, VersionAnnouncer& announcer,
                       NoticeBuilder build_notice)
    : context_(context),
      announcer_(announcer),
      build_notice_(std::move(build_notice)),
      send_notices_(context.get_loop(), [this] { send_notices(); }) {}

std::optional<Slot> ClaimTable::find_older_claimant(const Record& record, Slot slot,
                                                    Priority priority) const {
  const auto claimants = pages_.find(record.page);
  if (claimants == pages_.end() || claimants->second.empty()) return std::nullopt;
  const Claimant& oldest = claimants->second.front();
  if (oldest.slot == slot || oldest.claim.priority > priority ||
      (record.kind == RecordKind::kRead && oldest.claim.kind == RecordKind::kRead)) {
    return std::nullopt;
  }
  return oldest.slot;
}

std::size_t ClaimTable::count_reservations(PageId page, std::optional<Slot> excluded_slot) const {
  const auto claimants = pages_.find(page);
  if (claimants == pages_.end()) return 0;
  return std::ranges::count_if(claimants->second, [&](const Claimant& claimant) {
    return claimant.claim.purpose == ClaimPurpose::kReservation && claimant.slot != excluded_slot;
  });
}

void ClaimTable::mark_changed(PageId page) {
  if (!pages_.contains(page) || (!changed_pages_.empty() && changed_pages_.back() == page)) return;
  changed_pages_.push_back(page);
  send_notices_.request();
}

std::optional<ClaimTable::Claimant> ClaimTable::remove_claim(PageId page, Slot slot) {
  const auto claimants = pages_.find(page);
  if (claimants == pages_.end()) return std::nullopt;
  mark_changed(page);
  const auto* const claimant = std::ranges::find(claimants->second, slot, &Claimant::slot);
  if (claimant == claimants->second.end()) return std::nullopt;
  const Claimant removed = *claimant;
  claimants->second.erase(claimant);
  return removed;
}

void ClaimTable::handle(NodeId sender, const ClaimUpdate& update) {
  update_ticks_[update.slot] = context_.get_tick_count();
  for (const PageId page : update.releases) {
    remove_claim(page, update.slot);
    announcer_.mark_changed(page, update.slot);
  }
  for (const Claim& claim : update.claims) {
    // A renewal also repeats the notice, in case it was lost.
    const std::optional<Claimant> previous = remove_claim(claim.page, update.slot);
    if (is_large(claim) && previous && previous->claim.kind == RecordKind::kRead &&
        claim.kind == RecordKind::kWrite) {
      commit_end_ticks_[update.slot] = context_.get_tick_count() + kLargeCommitTicks;
    }
    Claimants& claimants = pages_[claim.page];
    const auto* const younger = std::ranges::find_if(
        claimants, [&](const Claimant& other) { return other.claim.priority > claim.priority; });
    // The ticks of a busy writer stretch, which adds up over the interval of a large transaction.
    const std::uint64_t lifetime_ticks =
        claim.renewal_ticks + std::max(kExpiryTicks, std::uint64_t{2} * claim.renewal_ticks);
    claimants.insert(
        younger, {.node = sender,
                  .slot = update.slot,
                  .claim = claim,
                  .expiry_tick = context_.get_tick_count() + lifetime_ticks,
                  .has_turn = previous && previous->has_turn && previous->claim.id == claim.id});
    mark_changed(claim.page);
    if (claim.purpose != ClaimPurpose::kOther) announcer_.record_claim(claim.page, update.slot);
    announcer_.mark_changed(claim.page, update.slot);
  }
}

void ClaimTable::tick() {
  announcer_.tick();
  for (auto& [page, claimants] : pages_) {
    const auto expired = std::ranges::remove_if(claimants, [&](const Claimant& claimant) {
      const std::uint64_t silence_end_tick =
          std::max(update_ticks_[claimant.slot] + kExpiryTicks,
                   is_large(claimant.claim) ? commit_end_ticks_[claimant.slot] : 0);
      return std::min(claimant.expiry_tick, silence_end_tick) < context_.get_tick_count();
    });
    if (expired.empty()) continue;
    PROBE("claims.expired");
    claimants.erase(expired.begin(), expired.end());
    mark_changed(page);
  }
}

void ClaimTable::send_notices() {
  for (const PageId page : std::exchange(changed_pages_, {})) {
    const auto claimants = pages_.find(page);
    if (claimants == pages_.end()) continue;
    if (claimants->second.empty()) {
      pages_.erase(claimants);
      continue;
    }
    notify_claimants(claimants->second);
  }
}

// The turn goes to the oldest claim, and with a claim to validate, to those of its kind that
// follow.
void ClaimTable::notify_claimants(Claimants& claimants) {
  auto* const first_write = std::ranges::find_if(claimants, [](const Claimant& claimant) {
    return claimant.claim.kind == RecordKind::kWrite;
  });
  auto* const first_waiting = std::max(first_write, claimants.begin() + 1);
  for (Claimant& claimant : std::span(first_waiting, claimants.end())) {
    if (!std::exchange(claimant.has_turn, false)) continue;
    PROBE("claims.revoked_turn");
    claimant.last_notice.reset();
    context_.send(claimant.node, TurnNotice{.page = claimant.claim.page,
                                            .claim_id = claimant.claim.id,
                                            .version = kUnreachableVersion,
                                            .author = claimants.front().slot,
                                            .is_contended = true});
  }
  for (Claimant& claimant : std::span(claimants.begin(), first_waiting)) {
    std::optional<TurnNotice> notice = build_notice_(claimant.claim, claimant.slot);
    if (!notice) continue;
    const NoticeSummary summary(notice->version, notice->author, notice->attempt,
                                notice->redo_base_version);
    // The commit of the announced version is no news to a writer that watches its log.
    const bool is_known =
        claimant.last_notice == summary || (claimant.last_notice && !notice->attempt &&
                                            std::get<0>(*claimant.last_notice) == notice->version);
    if (is_known) continue;
    claimant.has_turn = true;
    claimant.last_notice = summary;
    notice->claim_id = claimant.claim.id;
    notice->is_contended |= claimants.size() > 1 && first_write != claimants.end();
    context_.send(claimant.node, std::move(*notice));
  }
}

}  // namespace quorate
