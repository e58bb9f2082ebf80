#pragma once

#include "txn/pages/read_view.h"

namespace quorate {

// Keeps the leaves of a bulk placement cached until it ends. It visits them several times, and its
// write set needs all of them in memory anyway.
class HeldLeaves {
 public:
  explicit HeldLeaves(PageReader& reader) : reader_(reader) {}
  HeldLeaves(const HeldLeaves&) = delete;
  HeldLeaves& operator=(const HeldLeaves&) = delete;
  ~HeldLeaves();

  // Like ReadView::load_leaves, but holds the leaves if there are many keys. Then returns their
  // number, and otherwise 0.
  Result<std::size_t> load_leaves(ReadView& view, TreeId tree,
                                  std::span<const std::string_view> keys);

 private:
  void hold_leaves(std::span<const PageId> leaves);
  // Loads and holds the leaves after leaf, up to that of last_key. Returns the last one reached.
  Result<PageId> load_right_siblings(ReadView& view, PageId leaf, std::string_view last_key);

  PageReader& reader_;
  std::uint64_t cache_generation_ = 0;
  std::vector<PageId> leaves_;
};

}  // namespace quorate
