#include "storage/claim_table.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kClaimLifetimeTicks = 5;

}  // namespace

ClaimTable::ClaimTable(NodeContext& context, NoticeBuilder build_notice)
    : context_(context),
      build_notice_(std::move(build_notice)),
      send_notices_(context.get_loop(), [this] { send_notices(); }) {}

std::optional<Slot> ClaimTable::find_older_claimant(PageId page, Slot slot,
                                                    Priority priority) const {
  const auto claimants = pages_.find(page);
  if (claimants == pages_.end() || claimants->second.empty()) return std::nullopt;
  const Claimant& oldest = claimants->second.front();
  if (oldest.slot == slot || oldest.claim.priority > priority) return std::nullopt;
  return oldest.slot;
}

void ClaimTable::mark_changed(PageId page) {
  if (!pages_.contains(page) || (!changed_pages_.empty() && changed_pages_.back() == page)) return;
  changed_pages_.push_back(page);
  send_notices_.request();
}

void ClaimTable::remove_claim(PageId page, Slot slot) {
  const auto claimants = pages_.find(page);
  if (claimants == pages_.end()) return;
  const auto* const claimant = std::ranges::find(claimants->second, slot, &Claimant::slot);
  if (claimant != claimants->second.end()) claimants->second.erase(claimant);
  mark_changed(page);
}

void ClaimTable::handle(NodeId sender, const ClaimUpdate& update) {
  for (const PageId page : update.releases) {
    remove_claim(page, update.slot);
  }
  for (const Claim& claim : update.claims) {
    // A renewal also repeats the notice, in case it was lost.
    remove_claim(claim.page, update.slot);
    Claimants& claimants = pages_[claim.page];
    const auto* const younger = std::ranges::find_if(
        claimants, [&](const Claimant& other) { return other.claim.priority > claim.priority; });
    claimants.insert(younger, {.node = sender,
                               .slot = update.slot,
                               .claim = claim,
                               .expiry_tick = context_.get_tick_count() + kClaimLifetimeTicks});
    mark_changed(claim.page);
  }
}

void ClaimTable::tick() {
  for (auto& [page, claimants] : pages_) {
    const auto expired = std::ranges::remove_if(claimants, [&](const Claimant& claimant) {
      return claimant.expiry_tick < context_.get_tick_count();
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
    Claimant& oldest = claimants->second.front();
    std::optional<TurnNotice> notice = build_notice_(page, oldest.slot);
    if (!notice || oldest.notified_version == notice->version) continue;
    oldest.notified_version = notice->version;
    notice->claim_id = oldest.claim.id;
    notice->has_rivals |= claimants->second.size() > 1;
    context_.send(oldest.node, std::move(*notice));
  }
}

}  // namespace quorate
