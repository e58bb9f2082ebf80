#include "btree/contention_split.h"

#include <algorithm>
#include <optional>

namespace quorate {
namespace {

struct Change {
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
      changes.push_back({2 * index, changed.get_key(next)});
    }
    if (next == end || changed.get_key(next) != key) {
      changes.push_back({2 * index + 1, key});
      continue;
    }
    if (changed.get_value(next++) != base.get_value(index)) changes.push_back({2 * index + 1, key});
  }
  for (; next < end; ++next) {
    changes.push_back({2 * base.get_entry_count(), changed.get_key(next)});
  }
  return changes;
}

// Returns the change if it concerns one row. Insertions into one gap count as their first.
std::optional<Change> find_single_change(const Page& base, const Page& changed) {
  if (!base.is_leaf() || !changed.is_leaf() ||
      changed.get_right_sibling() != base.get_right_sibling()) {
    return std::nullopt;
  }
  const std::vector<Change> changes = find_changes(base, changed);
  if (changes.empty() || changes.front().position != changes.back().position ||
      erases_first_entry(base, changed)) {
    return std::nullopt;
  }
  return changes.front();
}

std::vector<std::string> find_keys_around(const Page& base, const std::optional<Change>& change) {
  if (!change || change->position == 2 * base.get_entry_count()) return {};
  std::vector<std::string> keys;
  // A split needs an entry below it.
  if (change->position > 1) keys.emplace_back(change->key);
  if (const std::size_t next_index = (change->position + 1) / 2;
      next_index < base.get_entry_count()) {
    keys.emplace_back(base.get_key(next_index));
  }
  return keys;
}

}  // namespace

bool erases_first_entry(const Page& base, const Page& changed) {
  if (!base.is_leaf() || !changed.is_leaf() || base.get_entry_count() == 0) return false;
  const std::size_t index = changed.find_lower_bound(base.get_key(0));
  return index == changed.get_entry_count() || changed.get_key(index) != base.get_key(0);
}

std::vector<std::string> find_isolating_keys(const Page& base, const Page& changed) {
  return find_keys_around(base, find_single_change(base, changed));
}

std::vector<std::string> find_isolating_keys(const Page& leaf,
                                             std::span<const std::string_view> keys) {
  const auto find_position = [&](std::string_view key) {
    const std::size_t index = leaf.find_lower_bound(key);
    return 2 * index + (index < leaf.get_entry_count() && leaf.get_key(index) == key ? 1 : 0);
  };
  const auto [first_key, last_key] = std::ranges::minmax(keys);
  if (find_position(first_key) != find_position(last_key)) return {};
  return find_keys_around(leaf, Change{.position = find_position(first_key), .key = first_key});
}

std::vector<std::string> find_dividing_keys(const Page& leaf, std::size_t part_count) {
  const std::size_t part_size = (leaf.get_entry_count() + part_count - 1) / part_count;
  std::vector<std::string> keys;
  for (std::size_t index = part_size; index < leaf.get_entry_count(); index += part_size) {
    keys.emplace_back(leaf.get_key(index));
  }
  return keys;
}

}  // namespace quorate
