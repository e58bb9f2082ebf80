#pragma once

#include <map>
#include <string>

#include "cli/bench/workload.h"

namespace quorate::bench {

Workload define_freight();
std::map<std::string, Workload> define_freight_features();
std::map<std::string, Workload> define_large_freight_features();

// Returns the columns of a loaded shipment that precede its recipient, in COPY text format.
std::string format_shipment_prefix(std::int64_t row_index, const Variables& row);
// Returns a query of an Invariant for the shipments of one range. clauses continue its WHERE.
std::string select_shipment_range(std::string_view columns, std::string_view clauses = "");

std::map<std::string, Workload> define_services_features();
Workload define_hot_rows();

Workload define_tpcc();
Workload define_tpcc_functions();
Workload define_tpcc_foreign_keys();

Workload define_inserts();
Workload define_orm();
Workload define_batch_load();

Workload define_queue();

}  // namespace quorate::bench
