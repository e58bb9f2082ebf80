#pragma once

#include <memory>

#include "sql/executor/operator.h"

namespace quorate::executor {

// Requires scan.partitions. The result also applies filter, which may be null. It builds the
// operator of a leaf at its first use.
std::unique_ptr<Operator> make_partition_scan(Frame& frame, const plan::TableScan& scan,
                                              const plan::Filter* filter);

}  // namespace quorate::executor
