#include "cli/bench/workload.h"

#include <algorithm>
#include <set>

#include "cli/bench/workloads/definitions.h"

namespace quorate::bench {
namespace {

template <typename T>
void append_all(std::vector<T>& target, const std::vector<T>& source) {
  target.insert(target.end(), source.begin(), source.end());
}

void add_feature(Workload& workload, const Workload& feature) {
  append_all(workload.schema, feature.schema);
  for (const TableData& table : feature.tables) {
    const auto old_table =
        std::ranges::find(workload.tables, table.table_name, &TableData::table_name);
    (old_table != workload.tables.end() ? *old_table : workload.tables.emplace_back()) = table;
  }
  append_all(workload.constraints, feature.constraints);
  append_all(workload.invariants, feature.invariants);
  append_all(workload.removed_invariants, feature.removed_invariants);
  for (const auto& [name, query] : feature.commit_counts) {
    workload.commit_counts[name] = query;
  }
  for (const auto& [name, extension] : feature.classes) {
    const auto [entry, is_new] = workload.classes.emplace(name, extension);
    if (!is_new) append_all(entry->second.statements, extension.statements);
  }
}

}  // namespace

void add_checked_index(Workload& workload, std::string_view table, std::string_view column,
                       std::string_view minimum) {
  workload.schema.push_back(fmt::format("CREATE INDEX {0}_by_{1} ON {0} ({1})", table, column));
  workload.invariants.push_back(
      {fmt::format("{}_by_{} covers its table", table, column),
       InvariantScope::kOnce,
       {fmt::format("SELECT count(*) FROM {} WHERE {} >= {}", table, column, minimum)},
       {fmt::format("SELECT count(*) FROM {}", table)}});
}

const std::map<std::string, Workload>& get_features() {
  static const std::map<std::string, Workload> kFeatures = [] {
    std::map<std::string, Workload> features = define_freight_features();
    features.merge(define_large_freight_features());
    features.merge(define_services_features());
    features.insert({{"hot-rows", define_hot_rows()},
                     {"tpcc", define_tpcc()},
                     {"tpcc-functions", define_tpcc_functions()},
                     {"tpcc-foreign-keys", define_tpcc_foreign_keys()},
                     {"inserts", define_inserts()},
                     {"orm", define_orm()},
                     {"batch-load", define_batch_load()},
                     {"queue", define_queue()}});
    return features;
  }();
  return kFeatures;
}

Result<Workload> build_workload(const std::vector<std::string>& feature_names) {
  std::vector<const Workload*> features;
  for (const std::string& name : std::set(feature_names.begin(), feature_names.end())) {
    const auto feature = get_features().find(name);
    if (feature == get_features().end()) {
      return make_error(ErrorCode::kInvalidParameterValue, "unknown feature \"{}\"", name);
    }
    features.push_back(&feature->second);
  }
  Workload workload;
  if (features.empty() || std::ranges::any_of(features, &Workload::extends_freight)) {
    workload = define_freight();
  }
  for (const Workload* feature : features) {
    add_feature(workload, *feature);
  }
  for (const std::string& description : workload.removed_invariants) {
    std::erase_if(workload.invariants,
                  [&](const Invariant& invariant) { return invariant.description == description; });
  }
  return workload;
}

}  // namespace quorate::bench
