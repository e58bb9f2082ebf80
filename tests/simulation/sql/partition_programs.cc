#include "tests/simulation/sql/partition_programs.h"

#include <fmt/format.h>

#include "tests/simulation/sql/plpgsql_programs.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kDayCount = 3;
constexpr std::size_t kParcelCount = 12;

// A day has its own partition, or else is in the default one. No program discards a row without
// copying it to parcel_archive, so the weights of both tables add up to the reported changes.
constexpr const char* kSchema = R"(DO $$ BEGIN
  CREATE TABLE parcels (id int, day int, weight int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
  CREATE INDEX ON parcels (weight);
  CREATE TABLE parcels_other PARTITION OF parcels DEFAULT;
  CREATE TABLE parcels_0 PARTITION OF parcels FOR VALUES FROM (0) TO (1);
  CREATE TABLE parcel_archive (LIKE parcels);
END $$)";

constexpr const char* kSelectWeight = R"(
  UNION ALL SELECT 'parcel weight', coalesce(sum(weight), 0)
  FROM (TABLE parcels UNION ALL TABLE parcel_archive) AS all_parcels)";

constexpr const char* kSelectMisroutedParcels = R"(
  SELECT * FROM parcels WHERE tableoid <>
    coalesce(to_regclass('parcels_' || day), 'parcels_other'::regclass))";

Result<void> add_weight(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::string sql = fmt::format(
      "INSERT INTO parcels VALUES ({}, {}, 1) ON CONFLICT (id, day) DO UPDATE SET weight = "
      "parcels.weight + 1 RETURNING 'parcel weight', 1",
      client.random.draw_index(kParcelCount), client.random.draw_index(kDayCount));
  TRY(client.run_transaction([&] { return client.write(sql); }));
  return expect_no_rows(client, kSelectMisroutedParcels);
}

Result<void> move_parcels(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::string sql = fmt::format("UPDATE parcels SET day = (day + 1) % {} WHERE id = {}",
                                      kDayCount, client.random.draw_index(kParcelCount));
  return client.run_transaction([&] { return client.write(sql); });
}

// Each concurrent write for the day must either fail this, or go to the new partition.
Result<void> add_partition(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t day = client.random.draw_index(kDayCount);
  const std::string bound = fmt::format("FOR VALUES FROM ({}) TO ({})", day, day + 1);
  const bool moves_rows = client.random.draw_bool(0.7);
  return client.run_transaction([&]() -> Result<void> {
    if (!moves_rows)
      return client.write(
          fmt::format("CREATE TABLE parcels_{} PARTITION OF parcels {}", day, bound));
    TRY(client.write(fmt::format("CREATE TABLE parcels_{} (LIKE parcels)", day)));
    TRY(
        client.write(fmt::format("WITH moved AS (DELETE FROM parcels WHERE day = {0} RETURNING *) "
                                 "INSERT INTO parcels_{0} TABLE moved",
                                 day)));
    return client.write(
        fmt::format("ALTER TABLE parcels ATTACH PARTITION parcels_{} {}", day, bound));
  });
}

// Each concurrent write must either be copied, or go to a partition that remains.
Result<void> archive_parcels(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t day = client.random.draw_index(kDayCount);
  const std::string copy = fmt::format("INSERT INTO parcel_archive TABLE parcels_{}", day);
  const std::string detach = fmt::format("ALTER TABLE parcels DETACH PARTITION parcels_{}", day);
  const std::string drop = fmt::format("DROP TABLE parcels_{}", day);
  const std::array<std::vector<std::string>, 4> variants = {{
      {copy, drop},
      {detach, copy, drop},
      {copy, detach,
       fmt::format("ALTER TABLE parcels_{} RENAME TO detached_{}_{}", day, client.state.index,
                   ++client.state.schema_change_count)},
      {"INSERT INTO parcel_archive TABLE parcels", "TRUNCATE parcels"},
  }};
  const std::vector<std::string>& statements =
      variants.at(client.random.draw_index(variants.size()));
  return client.run_transaction([&]() -> Result<void> {
    for (const std::string& statement : statements) {
      TRY(client.write(statement));
    }
    return {};
  });
}

Result<void> create_tables(SqlClient& client, const SqlDataset& dataset) {
  TRY(get_plpgsql_workload().create_tables(client, dataset));
  TRY(client.query(kSchema));
  return {};
}

Result<void> verify_tables(SqlClient& client, const SqlDataset& dataset) {
  TRY(get_plpgsql_workload().verify_tables(client, dataset));
  return expect_no_rows(client, kSelectMisroutedParcels);
}

}  // namespace

SqlWorkload get_partition_workload() {
  SqlWorkload workload = get_plpgsql_workload();
  static const std::vector<SqlProgram> kPrograms = [&] {
    std::vector<SqlProgram> programs(workload.programs.begin(), workload.programs.end());
    programs.push_back({"add_weight", add_weight, 2, ""});
    programs.push_back({"move_parcels", move_parcels, 0.5, "23505"});
    programs.push_back({"add_partition", add_partition, 0.4, "23514 42P07"});
    programs.push_back({"archive_parcels", archive_parcels, 0.3, "42P01"});
    return programs;
  }();
  static const std::string kQuantityQuery = std::string(workload.quantity_query) + kSelectWeight;
  workload.programs = kPrograms;
  workload.create_tables = create_tables;
  workload.verify_tables = verify_tables;
  workload.quantity_query = kQuantityQuery;
  return workload;
}

}  // namespace quorate::simulation
