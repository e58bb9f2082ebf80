#pragma once

#include <map>
#include <string>

#include "cli/bench/workload.h"

namespace quorate::bench {

Workload define_freight();
std::map<std::string, Workload> define_freight_features();

std::map<std::string, Workload> define_services_features();
Workload define_hot_rows();

Workload define_tpcc();
Workload define_tpcc_foreign_keys();

Workload define_inserts();
Workload define_orm();
Workload define_batch_load();

Workload define_queue();

}  // namespace quorate::bench
