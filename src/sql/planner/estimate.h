#pragma once

#include "sql/planner/access_path.h"

namespace quorate::planner {

// Estimates the result of optimize_tree without building it, from the one scan that drives root.
[[nodiscard]] Estimate estimate_tree(const Node& root, ConjunctList conjuncts,
                                     const OrderRequest& order);

// A tree that is joined to others.
struct JoinInput {
  explicit JoinInput(Node root);

  Node node;
  SlotSet written_slots;
  SlotSet outer_slots;
  // The tree has a volatile expression or a claim.
  bool is_volatile;
};

struct JoinEstimate {
  bool is_hashed = false;
  // Both methods are possible, and the sizes of the inputs decide.
  bool is_uncertain = false;
  double row_count = 0;
  // Excludes the left input.
  double cost = 0;
};

// Returns the key if conjunct equates an expression over left_slots with one over right_slots.
[[nodiscard]] std::optional<plan::JoinKey> find_join_key(const Expression& conjunct,
                                                         const SlotSet& left_slots,
                                                         const SlotSet& right_slots);

// Chooses between restarting right for each left row, and hashing it.
[[nodiscard]] JoinEstimate estimate_join(double left_row_count, const SlotSet& left_slots,
                                         const JoinInput& right, const ConjunctList& conjuncts);

}  // namespace quorate::planner
