#pragma once

#include <span>
#include <vector>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

// The input of an aggregation that computes several grouping sets at once.
struct ExpandedGroups {
  // Has a copy of each row for each set, in which the keys outside that set are NULL.
  Node input;
  // The slot that replaces each key.
  std::vector<Slot> key_slots;
};

// Each of sets lists indexes into keys. Two keys are the same only if their addresses are, so
// aliases of one column stay apart. Sets the keys of aggregation and adapts its calls.
Result<ExpandedGroups> expand_grouping_sets(StatementState& state, Node input,
                                            std::span<const Expression* const> keys,
                                            std::span<const std::vector<std::size_t>> sets,
                                            std::span<const GroupingCall> grouping_calls,
                                            plan::Aggregation& aggregation);

}  // namespace quorate::binder
