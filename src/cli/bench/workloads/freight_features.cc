// Optional extensions of the freight workload. Each adds a pattern that is common in applications
// and hard for page-level optimistic concurrency.

#include "cli/bench/workloads/definitions.h"

namespace quorate::bench {
namespace {

using enum InvariantScope;

Workload define_tracking() {
  return {
      .description = "an index of events by shipment, and the read-only class \"track\"",
      .schema = {"CREATE INDEX scan_events_by_shipment ON scan_events (region_id, shipment_id)"},
      // The second statement returns no row if a scan is partly visible.
      .classes = {{"track",
                   {.statements = {R"(
          SELECT s.status, a.name, r.distance_km, d.name
          FROM shipments s
          JOIN accounts a ON a.region_id = s.region_id AND a.account_id = s.account_id
          JOIN routes r ON r.region_id = s.region_id AND r.route_id = s.route_id
          JOIN depots d ON d.depot_id = r.depot_id
          WHERE s.region_id = :region_id AND s.shipment_id = :shipment_id)",
                                   R"(
          SELECT s.scan_count, max(e.scanned_at)
          FROM shipments s
          LEFT JOIN scan_events e ON e.region_id = s.region_id AND e.shipment_id = s.shipment_id
          WHERE s.region_id = :region_id AND s.shipment_id = :shipment_id
          GROUP BY s.scan_count HAVING count(e.event_id) = s.scan_count)"}}}}};
}

Workload define_random_index() {
  return {
      .description = "a unique index on random keys, which every booking inserts into",
      .schema = {R"(CREATE TABLE labels (
                          region_id integer, shipment_id bigint, tracking_code bigint NOT NULL,
                          PRIMARY KEY (region_id, shipment_id)))",
                 "CREATE UNIQUE INDEX labels_by_tracking_code ON labels (tracking_code)"},
      .tables = {{.table_name = "labels",
                  .row_count_per_scale = kShipmentsPerScale,
                  .format_row =
                      [](std::int64_t index, const Variables& row) {
                        return fmt::format("{}\t{}\t{}\n", row.region_id, index, row.tracking_code);
                      }}},
      .classes = {{"book",
                   {.statements =
                        {"INSERT INTO labels VALUES (:region_id, :request_id, :tracking_code)"}}}},
      .invariants = {{"each shipment has a label in labels_by_tracking_code",
                      kOnce,
                      {R"(SELECT count(*) FROM labels
                          WHERE tracking_code BETWEEN :range_first_code AND :range_last_code)"},
                      {select_shipment_range("count(*)")}}}};
}

Workload define_timestamp_index() {
  return {.description = "an index on the time of a scan, which every writer appends to",
          .schema = {"CREATE INDEX scan_events_by_time ON scan_events (scanned_at)"},
          .invariants = {{"scan_events_by_time covers its table",
                          kOnce,
                          {"SELECT count(*) FROM scan_events WHERE scanned_at > '2000-01-01'"},
                          {"SELECT count(*) FROM scan_events"}}}};
}

Workload define_status_index() {
  return {.description = "an index on the shipment status, which every scan changes",
          .schema = {"CREATE INDEX shipments_by_status ON shipments (region_id, status)"},
          .invariants = {
              {"shipments_by_status covers its table",
               kEachRegion,
               {R"(SELECT status, count(*) FROM shipments
                              WHERE region_id = :region_id AND status > 0 GROUP BY status)"},
               {select_shipment_range("status, count(*)", "AND scan_count > 0 GROUP BY status")}}}};
}

Workload define_upserts() {
  const TransactionClass upsert = {.statements = {R"(
      INSERT INTO depot_totals VALUES (:depot_id, 1)
      ON CONFLICT (depot_id) DO UPDATE SET scan_count = depot_totals.scan_count + 1)"}};
  return {.description = "an upsert of a per-depot total in every scan",
          .schema = {"CREATE TABLE depot_totals (depot_id integer PRIMARY KEY, scan_count bigint)"},
          .classes = {{"scan", upsert}, {"cross_region_scan", upsert}},
          .invariants = {{"depot totals equal events per depot",
                          kOnce,
                          {"SELECT depot_id, scan_count FROM depot_totals"},
                          {"SELECT depot_id, count(*) FROM scan_events GROUP BY depot_id"}}}};
}

Workload define_serial_keys() {
  return {.description = "a table with a serial primary key, which every booking inserts into",
          .schema = {"CREATE TABLE audit_log (entry_id bigserial PRIMARY KEY, shipment_id bigint)"},
          .classes = {{"book",
                       {.statements = {R"(INSERT INTO audit_log (shipment_id) VALUES (:request_id)
                        RETURNING entry_id)"}}}},
          .invariants = {{"each booking has one audit log entry",
                          kOnce,
                          {"SELECT shipment_id, 1 FROM audit_log"},
                          {"SELECT shipment_id, 1 FROM invoice_lines"}}}};
}

Workload define_foreign_keys() {
  return {
      .description = "foreign keys, two of which every scan checks and four every booking",
      .constraints = {
          "ALTER TABLE routes ADD FOREIGN KEY (depot_id) REFERENCES depots",
          "ALTER TABLE shipments ADD FOREIGN KEY (region_id, account_id) REFERENCES accounts",
          "ALTER TABLE shipments ADD FOREIGN KEY (region_id, route_id) REFERENCES routes",
          "ALTER TABLE scan_events ADD FOREIGN KEY (region_id, shipment_id) REFERENCES shipments",
          "ALTER TABLE scan_events ADD FOREIGN KEY (depot_id) REFERENCES depots",
          "ALTER TABLE invoice_lines ADD FOREIGN KEY (region_id, shipment_id) REFERENCES shipments",
          "ALTER TABLE invoice_lines ADD FOREIGN KEY (region_id, account_id) REFERENCES accounts"}};
}

// Deletes a client's events in its own region and in one other, except those of its last 1,000
// requests.
Workload define_purge() {
  TransactionClass purge = {.has_idempotency_key = true, .commit_count_name = "purge"};
  for (const std::string_view region : {":region_id", ":other_region_id"}) {
    purge.statements.push_back(fmt::format(R"(
        WITH purged AS (
          DELETE FROM scan_events
          WHERE region_id = {0} AND event_id > :initial_request_id
            AND event_id < CAST(:request_id AS bigint) - 1000
          RETURNING 1)
        INSERT INTO purges SELECT :request_id, {1}, {0}, count(*) FROM purged)",
                                           region, purge.statements.size()));
  }
  return {.description = "the class \"purge\", which deletes old events",
          .schema = {R"(CREATE TABLE purges (
                      request_id bigint, statement_index integer, region_id integer NOT NULL,
                      event_count bigint NOT NULL, PRIMARY KEY (request_id, statement_index)))"},
          .classes = {{"purge", purge}},
          .commit_counts = {{"purge", "SELECT count(*) / 2 FROM purges"},
                            {"scan", R"(SELECT count(*) + (SELECT coalesce(sum(event_count), 0)
                                                       FROM purges) FROM scan_events)"}},
          .invariants = {{"scan counts equal the remaining and the purged events",
                          kEachRegion,
                          {"SELECT sum(scan_count) FROM shipments WHERE region_id = :region_id"},
                          {"SELECT count(*) FROM scan_events WHERE region_id = :region_id",
                           "SELECT sum(event_count) FROM purges WHERE region_id = :region_id"}}},
          .removed_invariants = {"scan counts equal events per shipment",
                                 "depot totals equal events per depot"}};
}

}  // namespace

std::map<std::string, Workload> define_freight_features() {
  return {
      {"tracking", define_tracking()},
      {"random-index", define_random_index()},
      {"timestamp-index", define_timestamp_index()},
      {"status-index", define_status_index()},
      {"upserts", define_upserts()},
      {"serial-keys", define_serial_keys()},
      {"foreign-keys", define_foreign_keys()},
      {"purge", define_purge()},
  };
}

}  // namespace quorate::bench
