#include "storage/votes/version_announcer.h"

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = 4096;
// A page is tracked for this long after its last claim.
constexpr std::uint64_t kTrackingTicks = 100;
constexpr std::uint64_t kExpiryIntervalTicks = 25;

}  // namespace

VersionAnnouncer::VersionAnnouncer(NodeContext& context, VersionPredictor predict_version)
    : context_(context),
      predict_version_(std::move(predict_version)),
      send_announcements_(context.get_loop(), [this] { send_announcements(); }) {}

void VersionAnnouncer::record_claim(PageId page, Slot slot) {
  if (pages_.size() == kMaxPageCount && !pages_.contains(page)) return;
  pages_.try_emplace(page, TrackedPage{.first_slot = slot}).first->second.expiry_tick =
      context_.get_tick_count() + kTrackingTicks;
}

void VersionAnnouncer::mark_tracked_page(PageId page, Slot slot) {
  const auto entry = pages_.find(page);
  if (entry == pages_.end()) return;
  TrackedPage& tracked = entry->second;
  tracked.has_several_writers |= slot != tracked.first_slot;
  if (!tracked.has_several_writers || std::exchange(tracked.is_changed, true)) return;
  changed_pages_.push_back(page);
  send_announcements_.request();
}

void VersionAnnouncer::tick() {
  const std::uint64_t now = context_.get_tick_count();
  if (now % kExpiryIntervalTicks != 0) return;
  absl::erase_if(pages_, [&](const auto& entry) { return entry.second.expiry_tick <= now; });
}

// A replica in the writer's zone has the shortest delay.
bool VersionAnnouncer::is_announcer(PageId page, const NodeInfo& writer) const {
  const std::size_t replica_index =
      writer.zone * kReplicasPerZone + get_node_index(writer.id) / kZoneCount % kReplicasPerZone;
  return context_.get_placement().get_page_replicas(page).at(replica_index) == context_.get_self();
}

void VersionAnnouncer::send_announcements() {
  const Placement& placement = context_.get_placement();
  for (const PageId page : std::exchange(changed_pages_, {})) {
    const auto entry = pages_.find(page);
    if (entry == pages_.end()) continue;
    entry->second.is_changed = false;
    const Prediction prediction = predict_version_(page);
    if (std::exchange(entry->second.announced, prediction) == prediction) continue;
    for (const NodeId writer : placement.get_writer_nodes()) {
      if (!is_announcer(page, placement.get_membership().find_member(writer)->info)) continue;
      PROBE("claims.announced_version");
      context_.send(writer, TurnNotice{.page = page,
                                       .claim_id = kNoClaim,
                                       .version = prediction.version,
                                       .author = prediction.author.value_or(0),
                                       .is_contended = prediction.author.has_value()});
    }
  }
}

}  // namespace quorate
