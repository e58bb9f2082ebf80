#pragma once

#include <memory>
#include <span>

#include "sql/evaluator/expression_frame.h"
#include "sql/plan/node.h"

namespace quorate::executor {

// Returns a filter for the clustered index of scan that outlives frame and its plan, or null. It
// applies those of conjuncts that only compare columns and the current values of frame.
std::shared_ptr<const SearchFilter> create_search_filter(ExpressionFrame& frame,
                                                         const plan::TableScan& scan,
                                                         std::span<const Expression> conjuncts);

}  // namespace quorate::executor
