#include "btree/contention_split.h"

#include <algorithm>
#include <vector>

namespace quorate {
namespace {

// Returns where changed differs from base, ascending: 2i + 1 stands for entry i of base, and 2i for
// the gap before it.
std::vector<std::size_t> find_changed_positions(const Page& base, const Page& changed) {
  std::vector<std::size_t> positions;
  std::size_t changed_index = 0;
  for (std::size_t index = 0; index < base.get_entry_count(); ++index) {
    const std::size_t match = changed.find_lower_bound(base.get_key(index));
    if (match > changed_index) positions.push_back(2 * index);
    const bool is_present =
        match < changed.get_entry_count() && changed.get_key(match) == base.get_key(index);
    if (!is_present || changed.get_value(match) != base.get_value(index)) {
      positions.push_back(2 * index + 1);
    }
    changed_index = match + (is_present ? 1 : 0);
  }
  if (changed_index < changed.get_entry_count()) positions.push_back(2 * base.get_entry_count());
  return positions;
}

}  // namespace

std::optional<std::string> find_contention_split(const Page& base, const Page& loser,
                                                 const Page& winner) {
  if (!base.is_leaf() || loser.get_right_sibling() != base.get_right_sibling() ||
      winner.get_right_sibling() != base.get_right_sibling()) {
    return std::nullopt;
  }
  const std::vector<std::size_t> own = find_changed_positions(base, loser);
  const std::vector<std::size_t> others = find_changed_positions(base, winner);
  if (own.size() != 1 || others.empty()) return std::nullopt;
  const std::size_t nearest = std::ranges::min(others, {}, [&](std::size_t position) {
    return std::max(position, own.front()) - std::min(position, own.front());
  });
  const auto [low, high] = std::minmax(nearest, own.front());
  // A split at entry i separates the positions up to 2i from the others.
  const std::size_t index = (low + high) / 4 + (2 * ((low + high) / 4) < low ? 1 : 0);
  if (2 * index >= high) return std::nullopt;
  return std::string(base.get_key(index));
}

}  // namespace quorate
