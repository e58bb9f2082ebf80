// The tables, initial rows and invariants of the services workload.

#include <array>

#include "cli/bench/workloads/definitions.h"
#include "cli/bench/workloads/services.h"

namespace quorate::bench {
namespace services {
namespace {

using enum InvariantScope;

constexpr std::array kTablesWithCreatedAt = {"customers",    "orders",   "order_items",
                                             "order_events", "payments", "redemptions"};
constexpr std::array kTablesWithUpdatedAt = {"customers", "orders"};

// Loaded rows are a millisecond apart, and the times repeat after a day.
std::string format_loaded_time(std::int64_t row_index) {
  return fmt::format("2020-01-01 {:02}:{:02}:{:02}.{:03}+00", row_index / 3'600'000 % 24,
                     row_index / 60'000 % 60, row_index / 1'000 % 60, row_index % 1'000);
}

void add_lookup_table(Workload& workload, const std::string& table, std::int64_t row_count) {
  workload.schema.push_back(
      fmt::format("CREATE TABLE {} (id integer PRIMARY KEY, name text NOT NULL)", table));
  workload.tables.push_back({.table_name = table,
                             .is_regional = false,
                             .row_count = row_count,
                             .format_row = [table](std::int64_t index, const Variables& /*row*/) {
                               return fmt::format("{0}\tEntry {0} of {1}\n", index, table);
                             }});
}

void add_table(Workload& workload, std::string_view table, KeyType key_type,
               std::string_view columns) {
  workload.schema.push_back(fmt::format(
      "CREATE TABLE {} (id {} PRIMARY KEY, {}, created_at timestamptz NOT NULL DEFAULT now())",
      table, key_type == KeyType::kSerial ? "bigserial" : "uuid DEFAULT gen_random_uuid()",
      columns));
  if (key_type == KeyType::kUuid) return;
  // Generated keys follow those of the loaded rows at any scale.
  workload.schema.push_back(
      fmt::format("ALTER SEQUENCE {}_id_seq RESTART WITH 1000000000000", table));
}

void add_tables(Workload& workload, KeyType parent_key_type, KeyType child_key_type) {
  const char* parent_sql_type = parent_key_type == KeyType::kSerial ? "bigint" : "uuid";
  add_lookup_table(workload, "countries", kCountryCount);
  add_lookup_table(workload, "products", kProductCount);
  add_lookup_table(workload, "statuses", kStatusCount);
  workload.schema.emplace_back(R"(CREATE TABLE promotions (
      id integer PRIMARY KEY, name text NOT NULL, redemption_count bigint NOT NULL,
      updated_at timestamptz NOT NULL))");
  add_table(workload, "customers", parent_key_type, R"(
      email text NOT NULL UNIQUE, name text NOT NULL, country_id integer NOT NULL,
      balance_cents bigint NOT NULL DEFAULT 0, order_count integer NOT NULL DEFAULT 0,
      login_count integer NOT NULL DEFAULT 0, preferences jsonb NOT NULL,
      updated_at timestamptz NOT NULL DEFAULT now())");
  add_table(workload, "orders", parent_key_type,
            fmt::format(R"(
      reference bigint NOT NULL UNIQUE, customer_id {} NOT NULL, country_id integer NOT NULL,
      status_id integer NOT NULL, total_cents bigint NOT NULL, version integer NOT NULL,
      details jsonb NOT NULL, updated_at timestamptz NOT NULL DEFAULT now())",
                        parent_sql_type));
  add_table(
      workload, "order_items", parent_key_type,
      fmt::format("order_id {} NOT NULL, product_id integer NOT NULL, amount_cents bigint NOT NULL",
                  parent_sql_type));
  add_table(workload, "order_events", child_key_type,
            fmt::format("order_id {} NOT NULL, status_id integer NOT NULL, payload jsonb NOT NULL",
                        parent_sql_type));
  add_table(workload, "payments", child_key_type,
            fmt::format(R"(
      reference bigint NOT NULL UNIQUE, customer_id {} NOT NULL, country_id integer NOT NULL,
      amount_cents bigint NOT NULL, details jsonb NOT NULL)",
                        parent_sql_type));
  add_table(
      workload, "redemptions", parent_key_type,
      fmt::format(
          "promotion_id integer NOT NULL, customer_id {} NOT NULL, amount_cents bigint NOT NULL",
          parent_sql_type));
}

void add_loaded_rows(Workload& workload, KeyType key_type) {
  const auto format_promotion = [](std::int64_t index, const Variables& /*row*/) {
    return fmt::format("{0}\tPromotion {0}\t0\t{1}\n", index, format_loaded_time(index));
  };
  const auto format_customer = [key_type](std::int64_t index, const Variables& row) {
    index += row.region_id * row.account_count;
    return fmt::format("{0}\t{1:x}@example.com\tCustomer {2}\t{3}\t0\t{4}\t0\t{5}\t{6}\t{6}\n",
                       format_loaded_key(key_type, index),
                       static_cast<std::uint64_t>(row.tracking_code), index, index % kCountryCount,
                       kLoadedOrdersPerCustomer, format_document(row), format_loaded_time(index));
  };
  const auto format_order = [key_type](std::int64_t index, const Variables& row) {
    index += row.region_id * row.account_count * kLoadedOrdersPerCustomer;
    return fmt::format("{0}\t{1}\t{2}\t{3}\t0\t0\t0\t{4}\t{5}\t{5}\n",
                       format_loaded_key(key_type, index), row.tracking_code,
                       format_loaded_key(key_type, index / kLoadedOrdersPerCustomer),
                       index % kCountryCount, format_document(row), format_loaded_time(index));
  };
  workload.tables.push_back({.table_name = "promotions",
                             .is_regional = false,
                             .row_count = kPromotionCount,
                             .format_row = format_promotion});
  workload.tables.push_back({.table_name = "customers",
                             .row_count_per_scale = kAccountsPerScale,
                             .format_row = format_customer});
  workload.tables.push_back({.table_name = "orders",
                             .row_count_per_scale = kAccountsPerScale * kLoadedOrdersPerCustomer,
                             .format_row = format_order});
}

void add_foreign_keys(Workload& workload) {
  const auto add_key = [&](std::string_view table, std::string_view column,
                           std::string_view parent) {
    workload.constraints.push_back(
        fmt::format("ALTER TABLE {} ADD FOREIGN KEY ({}) REFERENCES {}", table, column, parent));
  };
  const auto add_indexed_key = [&](std::string_view table, std::string_view column,
                                   std::string_view parent) {
    add_key(table, column, parent);
    workload.schema.push_back(
        fmt::format("CREATE INDEX {0}_by_{1} ON {0} ({1}, created_at)", table, column));
  };
  add_key("customers", "country_id", "countries");
  add_indexed_key("orders", "customer_id", "customers");
  add_key("orders", "country_id", "countries");
  add_key("orders", "status_id", "statuses");
  add_indexed_key("order_items", "order_id", "orders");
  add_key("order_items", "product_id", "products");
  add_indexed_key("order_events", "order_id", "orders");
  add_key("order_events", "status_id", "statuses");
  add_indexed_key("payments", "customer_id", "customers");
  add_key("payments", "country_id", "countries");
  add_indexed_key("redemptions", "promotion_id", "promotions");
  add_key("redemptions", "customer_id", "customers");
}

std::vector<Invariant> define_invariants() {
  return {{"balances equal payments per customer",
           kOnce,
           {"SELECT id, balance_cents FROM customers"},
           {"SELECT customer_id, amount_cents FROM payments"}},
          {"order counts equal orders per customer",
           kOnce,
           {"SELECT id, order_count FROM customers"},
           {"SELECT customer_id, count(*) FROM orders GROUP BY customer_id"}},
          {"totals equal items per order",
           kOnce,
           {"SELECT id, total_cents FROM orders WHERE total_cents <> 0"},
           {"SELECT order_id, amount_cents FROM order_items"}},
          {"versions equal events per order",
           kOnce,
           {"SELECT id, version FROM orders WHERE version <> 0"},
           {"SELECT order_id, 1 FROM order_events"}},
          {"redemption counts equal redemptions per promotion",
           kEachWriter,
           {"SELECT id, redemption_count FROM promotions"},
           {"SELECT promotion_id, count(*) FROM redemptions GROUP BY promotion_id"}}};
}

Workload define_workload(std::string description, KeyType parent_key_type, KeyType child_key_type) {
  Workload workload = {
      .description = std::move(description),
      .extends_freight = false,
      .classes = define_classes(parent_key_type),
      .commit_counts = {{"place_order", "SELECT count(*) FROM orders WHERE total_cents > 0"},
                        {"record_payment", "SELECT count(*) FROM payments"},
                        {"advance_order", "SELECT count(*) FROM order_events WHERE status_id > 0"},
                        {"redeem_promotion", "SELECT count(*) FROM redemptions"},
                        {"record_login", "SELECT sum(login_count) FROM customers"},
                        {"register_customer",
                         "SELECT count(*) FROM customers WHERE name = 'New customer'"}},
      .invariants = define_invariants()};
  add_tables(workload, parent_key_type, child_key_type);
  add_loaded_rows(workload, parent_key_type);
  add_foreign_keys(workload);
  for (const char* table : kTablesWithCreatedAt) {
    add_checked_index(workload, table, "created_at", "'2000-01-01'");
  }
  for (const char* table : kTablesWithUpdatedAt) {
    add_checked_index(workload, table, "updated_at", "'2000-01-01'");
  }
  return workload;
}

Workload define_index_removal(std::span<const char* const> tables, std::string_view column) {
  Workload workload = {.description = fmt::format("services without its indexes on {}", column),
                       .extends_freight = false};
  for (const char* table : tables) {
    workload.constraints.push_back(fmt::format("DROP INDEX {}_by_{}", table, column));
  }
  return workload;
}

Workload define_further_indexes() {
  return {
      .description = "services with an index on each of its foreign keys",
      .extends_freight = false,
      .constraints = {
          "CREATE INDEX ON customers (country_id)", "CREATE INDEX ON orders (country_id)",
          "CREATE INDEX ON orders (status_id, updated_at)",
          "CREATE INDEX ON order_items (product_id)", "CREATE INDEX ON order_events (status_id)",
          "CREATE INDEX ON payments (country_id)", "CREATE INDEX ON redemptions (customer_id)"}};
}

// Runs after the indexes of services exist, and before its foreign keys do.
Workload define_daily_partitions() {
  Workload workload = {
      .description = "services with items, events and redemptions in 90 daily partitions each",
      .extends_freight = false};
  for (const auto [table, parent_column] : {std::pair("order_items", "order_id"),
                                            {"order_events", "order_id"},
                                            {"redemptions", "promotion_id"}}) {
    workload.constraints.push_back(fmt::format(R"(DO $$ BEGIN
        ALTER TABLE {0} RENAME TO unpartitioned;
        ALTER SEQUENCE IF EXISTS {0}_id_seq OWNED BY NONE;
        CREATE TABLE {0} (LIKE unpartitioned INCLUDING DEFAULTS) PARTITION BY RANGE (created_at);
        DROP TABLE unpartitioned;
        ALTER TABLE {0} ADD PRIMARY KEY (id, created_at);
        CREATE INDEX {0}_by_{1} ON {0} ({1}, created_at);
        CREATE INDEX {0}_by_created_at ON {0} (created_at);
        FOR age IN -1..88 LOOP
          EXECUTE format('CREATE TABLE %I PARTITION OF {0} FOR VALUES FROM (%L) TO (%L)',
                         '{0}_' || to_char(current_date - age, 'YYYYMMDD'),
                         current_date - age, current_date - age + 1);
        END LOOP;
        CREATE TABLE {0}_later PARTITION OF {0} DEFAULT;
      END $$)",
                                               table, parent_column));
  }
  return workload;
}

}  // namespace

std::string format_loaded_key(KeyType key_type, std::int64_t row_index) {
  if (key_type == KeyType::kSerial) return std::to_string(row_index + 1);
  return fmt::format("{:016x}{:016x}", static_cast<std::uint64_t>(scramble_bits(row_index)),
                     row_index);
}

std::string format_document(const Variables& variables) {
  return fmt::format(R"({{"channel": "web", "locale": "en-GB", "trace_id": "{:016x}", )"
                     R"("tags": ["standard", "tier-{}"], "client": {{"version": {}}}}})",
                     static_cast<std::uint64_t>(variables.tracking_code), variables.status,
                     variables.hub_id);
}

}  // namespace services

std::map<std::string, Workload> define_services_features() {
  using enum services::KeyType;
  return {
      {"services", services::define_workload("a shop with serial and UUID keys", kSerial, kUuid)},
      {"services-serial",
       services::define_workload("services with only serial keys", kSerial, kSerial)},
      {"services-uuid", services::define_workload("services with only UUID keys", kUuid, kUuid)},
      {"no-created-at-indexes",
       services::define_index_removal(services::kTablesWithCreatedAt, "created_at")},
      {"no-updated-at-indexes",
       services::define_index_removal(services::kTablesWithUpdatedAt, "updated_at")},
      {"daily-partitions", services::define_daily_partitions()},
      {"more-indexes", services::define_further_indexes()}};
}

}  // namespace quorate::bench
