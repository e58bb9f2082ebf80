#pragma once

#include <absl/container/inlined_vector.h>

#include "btree/key_range.h"
#include "page/page.h"

namespace quorate {

// Returns whether two leaves have the same entries from begin up to, but not including, end.
[[nodiscard]] bool has_same_entries(const Page& leaf, const Page& other, std::string_view begin,
                                    std::optional<std::string_view> end);

// The keys and ranges that one execution has read or written, whether or not they had entries.
// Beyond a limit, it stands for every key of every tree.
class UsedKeys {
 public:
  void add_key(TreeId tree, std::string_view key) { add_use(tree, Kind::kKey, key, {}); }
  void add_range(TreeId tree, const KeyRange& range);
  void add_tree(TreeId tree) { add_use(tree, Kind::kUnboundedRange, {}, {}); }

  // Returns whether the execution would have had the same results from either version of a leaf.
  [[nodiscard]] bool are_equivalent(TreeId tree, const Page& leaf, const Page& other) const;

 private:
  static constexpr std::size_t kMaxUseCount = 256;

  enum class Kind : std::uint8_t { kKey, kBoundedRange, kUnboundedRange };

  // Its keys follow those of the previous use in key_bytes_.
  struct Use {
    TreeId tree = PageId::kNone;
    std::uint32_t begin_size = 0;
    std::uint32_t end_size = 0;
    Kind kind = Kind::kKey;
  };

  [[nodiscard]] bool is_full() const { return uses_.size() == kMaxUseCount; }
  void add_use(TreeId tree, Kind kind, std::string_view begin, std::string_view end);

  absl::InlinedVector<Use, 16> uses_;
  absl::InlinedVector<char, 384> key_bytes_;
};

}  // namespace quorate
