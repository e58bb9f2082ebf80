#pragma once

#include <algorithm>
#include <memory>
#include <utility>

namespace quorate {

// An ordered map whose copies share memory. A copy takes constant time, and a change allocates a
// logarithmic number of nodes and affects no other copy. It is an AVL tree of immutable nodes.
template <typename Key, typename Mapped>
class PersistentMap {
 public:
  // Returns nullptr if key is absent. The result is valid until this map changes.
  [[nodiscard]] const Mapped* find_value(const Key& key) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      const auto order = key <=> node->entry.first;
      if (std::is_eq(order)) return &node->entry.second;
      node = (std::is_lt(order) ? node->left : node->right).get();
    }
    return nullptr;
  }

  [[nodiscard]] Mapped get_value_or_default(const Key& key) const {
    const Mapped* value = find_value(key);
    return value == nullptr ? Mapped() : *value;
  }

  // Inserts or replaces.
  void put_value(Key key, Mapped value) {
    root_ = insert_entry(root_, {std::move(key), std::move(value)});
  }

  // Does nothing if key is absent.
  void erase_key(const Key& key) {
    if (find_value(key) != nullptr) root_ = erase_entry(*root_, key);
  }

  // Calls visit with each value in key order.
  template <typename Visitor>
  void visit_values(const Visitor& visit) const {
    visit_subtree(root_, visit);
  }

  // Returns whether both maps are unchanged copies of one map, or empty.
  [[nodiscard]] bool is_same_version(const PersistentMap& other) const {
    return root_ == other.root_;
  }

 private:
  struct Node;
  using Tree = std::shared_ptr<const Node>;
  using Entry = std::pair<Key, Mapped>;

  struct Node {
    Tree left;
    Entry entry;
    Tree right;
    int height;
  };

  static int get_height(const Tree& tree) { return tree ? tree->height : 0; }

  static Tree make_node(Tree left, const Entry& entry, Tree right) {
    const int height = 1 + std::max(get_height(left), get_height(right));
    return std::make_shared<const Node>(Node{std::move(left), entry, std::move(right), height});
  }

  // Requires that the heights of left and right differ by at most 2.
  static Tree make_balanced_node(const Tree& left, const Entry& entry, const Tree& right) {
    if (get_height(left) > get_height(right) + 1) {
      const Tree& inner = left->right;
      if (get_height(left->left) >= get_height(inner)) {
        return make_node(left->left, left->entry, make_node(inner, entry, right));
      }
      return make_node(make_node(left->left, left->entry, inner->left), inner->entry,
                       make_node(inner->right, entry, right));
    }
    if (get_height(right) > get_height(left) + 1) {
      const Tree& inner = right->left;
      if (get_height(right->right) >= get_height(inner)) {
        return make_node(make_node(left, entry, inner), right->entry, right->right);
      }
      return make_node(make_node(left, entry, inner->left), inner->entry,
                       make_node(inner->right, right->entry, right->right));
    }
    return make_node(left, entry, right);
  }

  static Tree insert_entry(const Tree& tree, const Entry& entry) {
    if (!tree) return make_node(nullptr, entry, nullptr);
    const auto order = entry.first <=> tree->entry.first;
    if (std::is_eq(order)) return make_node(tree->left, entry, tree->right);
    return std::is_lt(order)
               ? make_balanced_node(insert_entry(tree->left, entry), tree->entry, tree->right)
               : make_balanced_node(tree->left, tree->entry, insert_entry(tree->right, entry));
  }

  // Requires that key is in the subtree of node.
  static Tree erase_entry(const Node& node, const Key& key) {
    const auto order = key <=> node.entry.first;
    if (std::is_lt(order))
      return make_balanced_node(erase_entry(*node.left, key), node.entry, node.right);
    if (std::is_gt(order))
      return make_balanced_node(node.left, node.entry, erase_entry(*node.right, key));
    if (!node.right) return node.left;
    const Node* successor = node.right.get();
    while (successor->left) {
      successor = successor->left.get();
    }
    return make_balanced_node(node.left, successor->entry,
                              erase_entry(*node.right, successor->entry.first));
  }

  template <typename Visitor>
  static void visit_subtree(const Tree& tree, const Visitor& visit) {
    if (!tree) return;
    visit_subtree(tree->left, visit);
    visit(tree->entry.second);
    visit_subtree(tree->right, visit);
  }

  Tree root_;
};

}  // namespace quorate
