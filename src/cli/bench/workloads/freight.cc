// The freight workload: a parcel network of 24 hubs and regions of 150 depots.

#include "cli/bench/workloads/definitions.h"

namespace quorate::bench {
namespace {

// For the class "counters". They follow the counters of "inspect" and "hot".
constexpr std::int64_t kSharedCounterCount = 100;
constexpr std::int64_t kInitialParcelCount = 1'000'000;

// Returns a number in [0, limit) that is unrelated to the values drawn for the same row.
std::int64_t derive_uniform(const Variables& row, std::int64_t limit) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(row.tracking_code) >> 1U) % limit;
}

// Returns 128 hexadecimal digits that do not compress.
std::string generate_recipient(std::int64_t seed) {
  std::string recipient;
  while (recipient.size() < 128) {
    seed = scramble_bits(seed);
    recipient += fmt::format("{:016x}", static_cast<std::uint64_t>(seed));
  }
  return recipient;
}

std::vector<std::string> define_schema() {
  return {
      R"(CREATE TABLE depots (
           depot_id integer NOT NULL, region_id integer NOT NULL, name varchar(40) NOT NULL,
           PRIMARY KEY (depot_id)))",
      R"(CREATE TABLE routes (
           region_id integer NOT NULL, route_id integer NOT NULL, depot_id integer NOT NULL,
           hub_id integer NOT NULL, distance_km integer NOT NULL,
           PRIMARY KEY (region_id, route_id)))",
      R"(CREATE TABLE accounts (
           region_id integer NOT NULL, account_id integer NOT NULL, name varchar(40) NOT NULL,
           balance numeric(16, 2) NOT NULL,
           PRIMARY KEY (region_id, account_id)))",
      R"(CREATE TABLE shipments (
           region_id integer NOT NULL, shipment_id bigint NOT NULL, account_id integer NOT NULL,
           route_id integer NOT NULL, hub_id integer NOT NULL, status integer NOT NULL,
           scan_count integer NOT NULL, transfer_count integer NOT NULL,
           inspection_count integer NOT NULL, booked_at timestamp NOT NULL,
           recipient varchar(200) NOT NULL,
           PRIMARY KEY (region_id, shipment_id)))",
      "CREATE INDEX shipments_by_account ON shipments (region_id, account_id)",
      R"(CREATE TABLE scan_events (
           region_id integer NOT NULL, event_id bigint NOT NULL, shipment_id bigint NOT NULL,
           depot_id integer NOT NULL, status integer NOT NULL, scanned_at timestamp NOT NULL,
           PRIMARY KEY (region_id, event_id)))",
      R"(CREATE TABLE invoice_lines (
           region_id integer NOT NULL, shipment_id bigint NOT NULL, account_id integer NOT NULL,
           amount numeric(16, 2) NOT NULL,
           PRIMARY KEY (region_id, shipment_id)))",
      R"(CREATE TABLE hub_inventory (
           hub_id integer NOT NULL, parcel_count bigint NOT NULL, movement_count bigint NOT NULL,
           PRIMARY KEY (hub_id)))",
      "CREATE TABLE counters (counter_id integer PRIMARY KEY, total bigint NOT NULL)",
      "CREATE TABLE bulk_updates (request_id bigint PRIMARY KEY, row_count bigint NOT NULL)",
      "CREATE TABLE idempotency_keys (request_id bigint PRIMARY KEY)",
  };
}

std::vector<TableData> define_tables() {
  return {
      {.table_name = "hub_inventory",
       .is_regional = false,
       .row_count = kHubCount,
       .format_row =
           [](std::int64_t index, const Variables& /*row*/) {
             return fmt::format("{}\t{}\t0\n", index + 1, kInitialParcelCount);
           }},
      {.table_name = "counters",
       .is_regional = false,
       .row_count = 2 + kSharedCounterCount,
       .format_row = [](std::int64_t index,
                        const Variables& /*row*/) { return fmt::format("{}\t0\n", index + 1); }},
      {.table_name = "depots",
       .row_count = kDepotsPerRegion,
       .format_row =
           [](std::int64_t index, const Variables& row) {
             return fmt::format("{0}\t{1}\tDepot {0}\n", row.region_id * kDepotsPerRegion + index,
                                row.region_id);
           }},
      {.table_name = "routes",
       .row_count = kDepotsPerRegion * kHubCount,
       .format_row =
           [](std::int64_t index, const Variables& row) {
             return fmt::format("{}\t{}\t{}\t{}\t{}\n", row.region_id, index,
                                row.region_id * kDepotsPerRegion + index / kHubCount,
                                index % kHubCount + 1, 5 + derive_uniform(row, 1996));
           }},
      {.table_name = "accounts",
       .row_count_per_scale = kAccountsPerScale,
       .format_row =
           [](std::int64_t index, const Variables& row) {
             return fmt::format("{0}\t{1}\tAccount {0}-{1}\t0.00\n", row.region_id, index);
           }},
      {.table_name = "shipments",
       .row_count_per_scale = kShipmentsPerScale,
       .format_row =
           [](std::int64_t index, const Variables& row) {
             return fmt::format("{}\t{}\n", format_shipment_prefix(index, row),
                                generate_recipient(row.tracking_code));
           }},
  };
}

TransactionClass define_scan(std::string_view region_variable) {
  return {.statements = {fmt::format(
                             R"(UPDATE shipments SET status = :status, scan_count = scan_count + 1
                          WHERE region_id = {} AND shipment_id = :shipment_id)",
                             region_variable),
                         fmt::format(R"(INSERT INTO scan_events
                            (region_id, event_id, shipment_id, depot_id, status, scanned_at)
                          VALUES ({}, :request_id, :shipment_id, :depot_id, :status,
                                  CURRENT_TIMESTAMP))",
                                     region_variable)},
          .has_idempotency_key = true,
          .commit_count_name = "scan"};
}

TransactionClass define_booking() {
  return {.statements = {R"(SELECT hub_id, distance_km FROM routes
                  WHERE region_id = :region_id AND route_id = :route_id)",
                         fmt::format(R"(INSERT INTO shipments
                                (region_id, shipment_id, account_id, route_id, hub_id, status,
                                 scan_count, transfer_count, inspection_count, booked_at, recipient)
                              VALUES (:region_id, :request_id, :account_id, :route_id, :hub_id, 0,
                                      0, 0, 0, CURRENT_TIMESTAMP, '{}'))",
                                     generate_recipient(1)),
                         R"(INSERT INTO invoice_lines (region_id, shipment_id, account_id, amount)
                  VALUES (:region_id, :request_id, :account_id, :amount_cents * 0.01))",
                         R"(UPDATE accounts SET balance = balance + :amount_cents * 0.01
                  WHERE region_id = :region_id AND account_id = :account_id)"},
          .has_idempotency_key = true,
          .commit_count_name = "book"};
}

std::map<std::string, TransactionClass> define_classes() {
  return {
      {"scan", define_scan(":region_id")},
      {"cross_region_scan", define_scan(":other_region_id")},
      {"book", define_booking()},
      {"hub_transfer",
       {.statements =
            {R"(UPDATE shipments SET hub_id = :target_hub_id, transfer_count = transfer_count + 1
                WHERE region_id = :region_id AND shipment_id = :shipment_id)",
             R"(UPDATE hub_inventory
                SET parcel_count = parcel_count + :delta, movement_count = movement_count + 1
                WHERE hub_id = :low_hub_id)",
             R"(UPDATE hub_inventory
                SET parcel_count = parcel_count - :delta, movement_count = movement_count + 1
                WHERE hub_id = :high_hub_id)"},
        .commit_count_name = "hub_transfer"}},
      {"inspect",
       {.statements = {R"(UPDATE shipments SET inspection_count = inspection_count + 1
                          WHERE region_id = :region_id AND shipment_id = :shipment_id)",
                       "UPDATE counters SET total = total + 1 WHERE counter_id = 1"},
        .commit_count_name = "inspect"}},
      {"hot",
       {.statements = {"UPDATE counters SET total = total + 1 WHERE counter_id = 2"},
        .commit_count_name = "hot"}},
      {"counters",
       {.statements = {fmt::format(
            "UPDATE counters SET total = total + 1 WHERE counter_id = 3 + :amount_cents % {}",
            kSharedCounterCount)},
        .commit_count_name = "counters"}},
      {kBulkUpdateClass,
       {.statements = {R"(UPDATE shipments SET inspection_count = inspection_count + 1
                          WHERE region_id = :region_id AND shipment_id < :bulk_row_count)",
                       "INSERT INTO bulk_updates VALUES (:request_id, :bulk_row_count)"},
        .has_idempotency_key = true,
        .commit_count_name = kBulkUpdateClass}},
  };
}

std::vector<Invariant> define_invariants() {
  using enum InvariantScope;
  return {
      {"scan counts equal events per shipment",
       kEachRegion,
       {select_shipment_range("shipment_id, scan_count", "AND scan_count <> 0")},
       {R"(SELECT shipment_id, count(*) FROM scan_events
           WHERE region_id = :region_id GROUP BY shipment_id)"}},
      {"balances equal invoice lines per account",
       kEachRegion,
       {"SELECT account_id, balance FROM accounts WHERE region_id = :region_id"},
       {R"(SELECT account_id, sum(amount) FROM invoice_lines
           WHERE region_id = :region_id GROUP BY account_id)"}},
      {"each booked shipment has one invoice line",
       kEachRegion,
       {R"(SELECT shipment_id, account_id, 1 FROM shipments
           WHERE region_id = :region_id AND shipment_id >= :shipment_count)"},
       {"SELECT shipment_id, account_id, 1 FROM invoice_lines WHERE region_id = :region_id"}},
      {"every loaded shipment exists",
       kEachRegion,
       {select_shipment_range("count(*)", "AND shipment_id + 0 < :shipment_count")},
       {"SELECT :shipment_count"}},
      {"shipments_by_account covers its table",
       kEachRegion,
       {"SELECT count(*) FROM shipments WHERE region_id = :region_id AND account_id < 100"},
       {select_shipment_range("count(*)", "AND account_id + 0 < 100")}},
      {"transfers conserve the parcel total",
       kEachWriter,
       {"SELECT sum(parcel_count) FROM hub_inventory"},
       {fmt::format("SELECT {}", kHubCount * kInitialParcelCount)}},
      {"hub movements equal twice the transfers",
       kOnce,
       {"SELECT sum(movement_count) FROM hub_inventory"},
       {select_shipment_range("2 * sum(transfer_count)")}},
      {"inspection counts equal the counter plus bulk updates",
       kOnce,
       {select_shipment_range("sum(inspection_count)")},
       {"SELECT total FROM counters WHERE counter_id = 1", "SELECT row_count FROM bulk_updates"}},
  };
}

}  // namespace

std::string format_shipment_prefix(std::int64_t row_index, const Variables& row) {
  // Ascending accounts keep the load of shipments_by_account sequential at any scale.
  const std::int64_t account_id = row_index * kAccountsPerScale / kShipmentsPerScale;
  const std::int64_t route_id = row.amount_cents % kDepotsPerRegion * kHubCount;
  return fmt::format("{}\t{}\t{}\t{}\t{}\t0\t0\t0\t0\t2026-01-01 00:00:00", row.region_id,
                     row_index, account_id, route_id + row.hub_id - 1, row.hub_id);
}

std::string select_shipment_range(std::string_view columns, std::string_view clauses) {
  return fmt::format(R"(SELECT {} FROM shipments
      WHERE region_id = :region_id AND shipment_id BETWEEN :range_first_id AND :range_last_id {})",
                     columns, clauses);
}

Workload define_freight() {
  return {.schema = define_schema(),
          .tables = define_tables(),
          .classes = define_classes(),
          .commit_counts = {{"scan", "SELECT count(*) FROM scan_events"},
                            {"book", "SELECT count(*) FROM invoice_lines"},
                            {"hub_transfer", "SELECT sum(movement_count) / 2 FROM hub_inventory"},
                            {"inspect", "SELECT total FROM counters WHERE counter_id = 1"},
                            {"hot", "SELECT total FROM counters WHERE counter_id = 2"},
                            {"counters", "SELECT sum(total) FROM counters WHERE counter_id > 2"},
                            {kBulkUpdateClass, "SELECT count(*) FROM bulk_updates"}},
          .invariants = define_invariants()};
}

}  // namespace quorate::bench
