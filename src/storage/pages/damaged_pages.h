#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "page/page_range.h"
#include "protocol/snapshot.h"

namespace quorate {

// Collects the selected pages of an ascending sequence into ranges without an unselected one.
class PageRangeBuilder {
 public:
  void add_page(PageId page, bool is_selected) {
    const bool extends_range = std::exchange(is_previous_selected_, is_selected);
    if (!is_selected) return;
    if (!extends_range) ranges_.push_back({.first = page});
    ranges_.back().last = page;
  }

  std::vector<PageRange> take_ranges() { return std::move(ranges_); }

 private:
  std::vector<PageRange> ranges_;
  bool is_previous_selected_ = false;
};

// The ranges of page ids in which a page store may have lost records (D2).
class DamagedPages {
 public:
  struct Damage {
    PageRange pages;
    // The lost records are from these entries.
    Snapshot entries;
  };

  // Replaces what is recorded for these pages.
  void add(const Damage& damage);
  void erase(PageRange pages);
  // Records that pages were copied from a replica that holds the entries `held` for them.
  void record_copy(PageRange pages, const Snapshot& held);

  [[nodiscard]] std::size_t get_range_count() const { return ranges_.size(); }

  // These return the damage within pages, clipped to them.
  [[nodiscard]] std::optional<Damage> find_first(PageRange pages) const;
  [[nodiscard]] std::vector<Damage> find_all(PageRange pages) const;

 private:
  // Disjoint, and keyed by the last page.
  std::map<PageId, Damage> ranges_;
};

}  // namespace quorate
