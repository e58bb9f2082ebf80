#include "storage/repair/page_repairer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace quorate {

void PageRepairer::forget_other_segments() {
  DamagedPages& damage = database_.get_damage();
  if (damage.get_range_count() == 0) return;
  PageId first_page = PageId::kNone;
  for (const SegmentId segment : inventory_.get_segments()) {
    if (first_page < get_first_page(segment)) {
      damage.erase({first_page, get_previous_page(get_first_page(segment))});
    }
    first_page = get_first_page(segment + 1);
  }
  damage.erase({first_page, kLastPage});
}

void PageRepairer::tick() {
  transfer_.tick();
  if (!transfer_.is_active()) request_next_range();
}

void PageRepairer::request_next_range() {
  if (database_.get_damage().get_range_count() == 0) return;
  for (const SegmentId segment : inventory_.get_segments()) {
    next_page_ = std::max(next_page_, get_first_page(segment));
    while (get_segment(next_page_) == segment) {
      const auto damage = database_.get_damage().find_first({next_page_, get_last_page(segment)});
      if (!damage) break;
      next_page_ = damage->pages.first;
      transfer_.request_pages(
          damage->pages, /*since=*/{},
          [entries = damage->entries](const Snapshot& held) { return held.includes(entries); });
      if (transfer_.is_active()) return;
      next_page_ = get_next_page(damage->pages.last);
    }
  }
  next_page_ = PageId::kNone;
  transfer_.change_source();
}

void PageRepairer::record_copy(const CopyPagesReply& reply) {
  DamagedPages& damage = database_.get_damage();
  for (const PageRange skipped : reply.damaged_ranges) {
    PROBE("pages.repair_met_damaged_source");
    if (next_page_ < skipped.first) {
      damage.record_copy({next_page_, get_previous_page(skipped.first)}, reply.held);
    }
    next_page_ = std::max(next_page_, get_next_page(skipped.last));
  }
  if (next_page_ <= reply.last_page) damage.record_copy({next_page_, reply.last_page}, reply.held);
  next_page_ = get_next_page(reply.last_page);
  if (damage.get_range_count() == 0) {
    PROBE("pages.finished_repair");
    spdlog::info("finished repairing the damaged pages");
  }
  request_next_range();
}

}  // namespace quorate
