#include "btree/contention_split.h"

#include <algorithm>
#include <vector>

namespace quorate {
namespace {

struct Change {
  enum class Kind : std::uint8_t { kInsert, kErase, kUpdate };
  Kind kind = Kind::kUpdate;
  // 2i + 1 stands for entry i of the base page, and 2i for the gap before it.
  std::size_t position = 0;
  std::string_view key;
};

// Returns the differences in ascending key order.
std::vector<Change> find_changes(const Page& base, const Page& changed) {
  std::vector<Change> changes;
  std::size_t next = 0;
  const std::size_t end = changed.get_entry_count();
  for (std::size_t index = 0; index < base.get_entry_count(); ++index) {
    const std::string_view key = base.get_key(index);
    for (; next < end && changed.get_key(next) < key; ++next) {
      changes.push_back({Change::Kind::kInsert, 2 * index, changed.get_key(next)});
    }
    if (next == end || changed.get_key(next) != key) {
      changes.push_back({Change::Kind::kErase, 2 * index + 1, key});
    } else if (changed.get_value(next++) != base.get_value(index)) {
      changes.push_back({Change::Kind::kUpdate, 2 * index + 1, key});
    }
  }
  for (; next < end; ++next) {
    changes.push_back({Change::Kind::kInsert, 2 * base.get_entry_count(), changed.get_key(next)});
  }
  return changes;
}

bool has_same_range(const Page& base, const Page& changed) {
  return base.is_leaf() && changed.is_leaf() &&
         changed.get_right_sibling() == base.get_right_sibling();
}

// Returns the change if it concerns one row. Insertions into one gap count as their first, and a
// moved entry as its insertion.
std::optional<Change> find_single_change(const Page& base, const Page& changed) {
  if (!has_same_range(base, changed)) return std::nullopt;
  const std::vector<Change> changes = find_changes(base, changed);
  if (changes.empty()) return std::nullopt;
  if (changes.front().position == changes.back().position) return changes.front();
  const auto [first, second] = std::ranges::minmax(changes, {}, &Change::kind);
  if (changes.size() == 2 && first.kind == Change::Kind::kInsert &&
      second.kind == Change::Kind::kErase) {
    return first;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_contention_split(const Page& base, const Page& loser,
                                                 const Page& winner) {
  const std::optional<Change> own = find_single_change(base, loser);
  if (!own || !has_same_range(base, winner)) return std::nullopt;
  const std::vector<Change> others = find_changes(base, winner);
  if (others.empty()) return std::nullopt;
  const Change nearest = std::ranges::min(others, {}, [&](const Change& other) {
    return std::max(other.position, own->position) - std::min(other.position, own->position);
  });
  const auto [low, high] = std::minmax(nearest.position, own->position);
  // A split at entry i separates the positions up to 2i from the others.
  const std::size_t index = (low + high) / 4 + (2 * ((low + high) / 4) < low ? 1 : 0);
  if (2 * index >= high) return std::nullopt;
  return std::string(base.get_key(index));
}

std::optional<std::string> find_changed_key(const Page& base, const Page& changed) {
  const std::optional<Change> change = find_single_change(base, changed);
  if (!change || change->position == 2 * base.get_entry_count()) return std::nullopt;
  return std::string(change->key);
}

}  // namespace quorate
