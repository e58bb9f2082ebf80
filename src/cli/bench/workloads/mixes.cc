#include <algorithm>

#include "cli/bench/workload.h"

namespace quorate::bench {
namespace {

Mix define_freight_mix() {
  return {.weights = {{"scan", 65},
                      {"book", 25},
                      {"cross_region_scan", 5},
                      {"hub_transfer", 4},
                      {"inspect", 1}}};
}

// Freight as a typical service would send it, on a schema with its usual indexes and constraints.
Mix define_application_mix() {
  Mix mix = define_freight_mix();
  mix.weights["track"] = 20;
  mix.features = {"tracking", "random-index", "timestamp-index", "status-index",
                  "upserts",  "serial-keys",  "foreign-keys"};
  mix.interactive_percent = 50;
  mix.region_skew = 0.5;
  return mix;
}

Mix define_large_application_mix() {
  Mix mix = define_application_mix();
  mix.features.insert(mix.features.end(), {"realistic-rows", "sorted-labels"});
  return mix;
}

Mix define_services_mix(const std::string& feature) {
  return {.weights = {{"place_order", 35},
                      {"record_payment", 27},
                      {"advance_order", 25},
                      {"redeem_promotion", 3},
                      {"record_login", 5},
                      {"register_customer", 5}},
          .features = {feature},
          .routing = Routing::kRandom,
          .isolation_level = "read committed"};
}

Mix define_tpcc_mix(const char* feature, double interactive_percent) {
  return {.weights = {{"new_order", 45},
                      {"payment", 43},
                      {"order_status", 4},
                      {"delivery", 4},
                      {"stock_level", 4}},
          .features = {feature},
          .interactive_percent = interactive_percent};
}

}  // namespace

const std::map<std::string, Mix>& get_mixes() {
  static const std::map<std::string, Mix> kMixes = {
      {"freight", define_freight_mix()},
      {"application", define_application_mix()},
      {"large-application", define_large_application_mix()},
      {"services", define_services_mix("services")},
      {"services-serial", define_services_mix("services-serial")},
      {"services-uuid", define_services_mix("services-uuid")},
      {"hot-rows",
       {.weights =
            {{"move_stock", 40}, {"add_to_total", 30}, {"skip_number", 20}, {"issue_number", 10}},
        .features = {"hot-rows"}}},
      {"regional", {.weights = {{"scan", 65}, {"book", 25}}}},
      {"hot", {.weights = {{"hot", 1}}}},
      {"counters", {.weights = {{"counters", 1}}}},
      {"tpcc", define_tpcc_mix("tpcc", /*interactive_percent=*/100)},
      {"tpcc-functions", define_tpcc_mix("tpcc-functions", /*interactive_percent=*/0)},
      {"inserts",
       {.weights = {{"serial", 1}, {"identity", 1}, {"hidden", 1}},
        .features = {"inserts"},
        .interactive_percent = 100}},
      {"orm",
       {.weights = {{"scan_own_parcel", 1}}, .features = {"orm"}, .interactive_percent = 100}},
      {"batch-load", {.weights = {{"insert_batch", 1}}, .features = {"batch-load"}}},
      {"queue", {.weights = {{"claim_job", 1}}, .features = {"queue"}}},
  };
  return kMixes;
}

Result<Mix> find_mix(const std::string& name, const std::vector<std::string>& loaded_features) {
  const auto mix = get_mixes().find(name);
  if (mix == get_mixes().end()) {
    return make_error(ErrorCode::kInvalidParameterValue, "unknown mix \"{}\"", name);
  }
  for (const std::string& feature : mix->second.features) {
    if (std::ranges::count(loaded_features, feature) > 0) continue;
    return make_error(ErrorCode::kInvalidParameterValue,
                      "mix \"{0}\" needs the feature \"{1}\"; load the database with --mix {0}",
                      name, feature);
  }
  return mix->second;
}

}  // namespace quorate::bench
