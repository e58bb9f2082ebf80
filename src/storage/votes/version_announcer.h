#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/node_context.h"

namespace quorate {

// Tells the writers which version a page is about to have, if interactive transactions of several
// of them have recently competed for it. A transaction can then start after that version instead of
// losing to it. Announcements are hints, so each writer gets them from only one replica.
class VersionAnnouncer {
 public:
  struct Prediction {
    PageVersion version = 0;
    // Of the last vote.
    std::optional<Slot> author;

    bool operator==(const Prediction&) const = default;
  };
  using VersionPredictor = absl::AnyInvocable<Prediction(PageId page)>;

  VersionAnnouncer(NodeContext& context, VersionPredictor predict_version);

  // Call for each claim of an interactive transaction.
  void record_claim(PageId page, Slot slot);
  // Call when a vote or a claim of slot on page is added or removed.
  void mark_changed(PageId page, Slot slot) {
    if (!pages_.empty()) mark_tracked_page(page, slot);
  }
  void tick();

 private:
  struct TrackedPage {
    std::uint64_t expiry_tick = 0;
    Slot first_slot = 0;
    bool has_several_writers = false;
    bool is_changed = false;
    Prediction announced;
  };

  void mark_tracked_page(PageId page, Slot slot);
  [[nodiscard]] bool is_announcer(PageId page, const NodeInfo& writer) const;
  void send_announcements();

  NodeContext& context_;
  VersionPredictor predict_version_;
  absl::flat_hash_map<PageId, TrackedPage> pages_;
  std::vector<PageId> changed_pages_;
  DeferredCall send_announcements_;
};

}  // namespace quorate
