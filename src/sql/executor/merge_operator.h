#pragma once

#include "sql/executor/operator.h"

namespace quorate::executor {

// Requires a Modify of the kind kMerge.
std::unique_ptr<Operator> make_merge_operator(OperatorParts parts, const plan::Modify& merge);

}  // namespace quorate::executor
