#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <limits>
#include <vector>

#include "runtime/network.h"

namespace quorate {

// The id of every node is less than this.
inline constexpr std::size_t kNodeIdLimit = std::numeric_limits<std::uint16_t>::max();

constexpr std::size_t get_node_index(NodeId node) {
  return static_cast<std::size_t>(node);
}

// A set of node indexes with the interface of std::bitset. Its cost depends on the number of
// elements, and not on their values, which rise over a volume's life.
class NodeSet {
 public:
  [[nodiscard]] bool test(std::size_t index) const {
    return std::ranges::binary_search(indexes_, index);
  }
  bool operator[](std::size_t index) const { return test(index); }
  [[nodiscard]] std::size_t count() const { return indexes_.size(); }
  [[nodiscard]] bool any() const { return !indexes_.empty(); }
  [[nodiscard]] bool none() const { return indexes_.empty(); }

  NodeSet& set(std::size_t index, bool value = true) {
    auto* const position = std::ranges::lower_bound(indexes_, index);
    const bool is_set = position != indexes_.end() && *position == index;
    if (value && !is_set) indexes_.insert(position, static_cast<std::uint16_t>(index));
    if (!value && is_set) indexes_.erase(position);
    return *this;
  }
  NodeSet& reset(std::size_t index) { return set(index, false); }

  friend NodeSet operator&(const NodeSet& left, const NodeSet& right) {
    return combine_sets(left, right, std::ranges::set_intersection);
  }
  friend NodeSet operator|(const NodeSet& left, const NodeSet& right) {
    return combine_sets(left, right, std::ranges::set_union);
  }
  friend NodeSet operator-(const NodeSet& left, const NodeSet& right) {
    return combine_sets(left, right, std::ranges::set_difference);
  }
  NodeSet& operator&=(const NodeSet& other) { return *this = *this & other; }
  NodeSet& operator|=(const NodeSet& other) { return *this = *this | other; }
  bool operator==(const NodeSet&) const = default;

 private:
  static NodeSet combine_sets(const NodeSet& left, const NodeSet& right, const auto& algorithm) {
    NodeSet result;
    algorithm(left.indexes_, right.indexes_, std::back_inserter(result.indexes_));
    return result;
  }

  // In ascending order. The nodes of two groups need no allocation.
  absl::InlinedVector<std::uint16_t, 12> indexes_;
};

// A value for each node, initially T(). It grows to the highest node that has been written.
template <typename T>
class NodeArray {
 public:
  [[nodiscard]] T get_value(NodeId node) const {
    return get_node_index(node) < values_.size() ? values_[get_node_index(node)] : T();
  }
  // The result is valid until the next call with a higher node.
  T& operator[](NodeId node) {
    if (get_node_index(node) >= values_.size()) values_.resize(get_node_index(node) + 1);
    return values_[get_node_index(node)];
  }
  // By node index.
  [[nodiscard]] const std::vector<T>& get_values() const { return values_; }

 private:
  std::vector<T> values_;
};

}  // namespace quorate
