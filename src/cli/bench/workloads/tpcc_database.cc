// The tables of TPC-C (clause 1.3), their initial rows (4.3.3) and consistency conditions (3.3.2).

#include <algorithm>
#include <numeric>

#include "cli/bench/workloads/definitions.h"
#include "cli/bench/workloads/tpcc.h"

namespace quorate::bench {
namespace tpcc {
namespace {

// Each customer starts with one order and one payment.
constexpr std::int64_t kCustomersPerWarehouse = kDistrictsPerWarehouse * kCustomersPerDistrict;
constexpr std::int64_t kDeliveredOrdersPerDistrict = 2'100;
constexpr std::string_view kLoadTime = "2026-01-01 00:00:00";
constexpr std::string_view kNull = "\\N";

std::string define_address_columns(std::string_view prefix) {
  return fmt::format(
      "{0}_street_1 varchar(20), {0}_street_2 varchar(20), {0}_city varchar(20), "
      "{0}_state char(2), {0}_zip char(9)",
      prefix);
}

std::vector<std::string> define_schema() {
  return {
      fmt::format(R"(CREATE TABLE warehouse (
           w_id integer PRIMARY KEY, w_name varchar(10), {}, w_tax numeric(4, 4),
           w_ytd numeric(14, 2)))",
                  define_address_columns("w")),
      fmt::format(R"(CREATE TABLE district (
           d_w_id integer, d_id integer, d_name varchar(10), {}, d_tax numeric(4, 4),
           d_ytd numeric(14, 2), d_next_o_id integer,
           PRIMARY KEY (d_w_id, d_id)))",
                  define_address_columns("d")),
      fmt::format(R"(CREATE TABLE customer (
           c_w_id integer, c_d_id integer, c_id integer, c_first varchar(16), c_middle char(2),
           c_last varchar(16), {}, c_phone char(16), c_since timestamp, c_credit char(2),
           c_credit_lim numeric(12, 2), c_discount numeric(4, 4), c_balance numeric(12, 2),
           c_ytd_payment numeric(12, 2), c_payment_cnt integer, c_delivery_cnt integer,
           c_data varchar(500),
           PRIMARY KEY (c_w_id, c_d_id, c_id)))",
                  define_address_columns("c")),
      "CREATE INDEX customer_by_name ON customer (c_w_id, c_d_id, c_last, c_first)",
      R"(CREATE TABLE history (
           h_c_w_id integer, h_c_d_id integer, h_c_id integer, h_w_id integer, h_d_id integer,
           h_date timestamp, h_amount numeric(6, 2), h_data varchar(24)))",
      R"(CREATE TABLE orders (
           o_w_id integer, o_d_id integer, o_id integer, o_c_id integer, o_entry_d timestamp,
           o_carrier_id integer, o_ol_cnt integer, o_all_local integer,
           PRIMARY KEY (o_w_id, o_d_id, o_id)))",
      "CREATE INDEX orders_by_customer ON orders (o_w_id, o_d_id, o_c_id, o_id)",
      R"(CREATE TABLE new_order (
           no_w_id integer, no_d_id integer, no_o_id integer,
           PRIMARY KEY (no_w_id, no_d_id, no_o_id)))",
      R"(CREATE TABLE order_line (
           ol_w_id integer, ol_d_id integer, ol_o_id integer, ol_number integer, ol_i_id integer,
           ol_supply_w_id integer, ol_delivery_d timestamp, ol_quantity integer,
           ol_amount numeric(6, 2), ol_dist_info char(24),
           PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number)))",
      R"(CREATE TABLE item (
           i_id integer PRIMARY KEY, i_im_id integer, i_name varchar(24), i_price numeric(5, 2),
           i_data varchar(50)))",
      R"(CREATE TABLE stock (
           s_w_id integer, s_i_id integer, s_quantity integer, s_ytd integer, s_order_cnt integer,
           s_remote_cnt integer, s_data varchar(50), s_dist_01 char(24), s_dist_02 char(24),
           s_dist_03 char(24), s_dist_04 char(24), s_dist_05 char(24), s_dist_06 char(24),
           s_dist_07 char(24), s_dist_08 char(24), s_dist_09 char(24), s_dist_10 char(24),
           PRIMARY KEY (s_w_id, s_i_id)))",
  };
}

std::string draw_address(RandomValues& random) {
  return fmt::format("{}\t{}\t{}\t{}\t{:04}11111", random.draw_letters(10, 20),
                     random.draw_letters(10, 20), random.draw_letters(10, 20),
                     random.draw_letters(2, 2), random.draw_uniform(0, 9'999));
}

std::string draw_item_data(RandomValues& random) {
  constexpr std::string_view kMarker = "ORIGINAL";
  std::string data = random.draw_letters(26, 50);
  if (random.draw_bernoulli(10)) {
    data.replace(random.draw_uniform(0, std::ssize(data) - std::ssize(kMarker)), kMarker.size(),
                 kMarker);
  }
  return data;
}

// The key of a customer or an order.
struct DistrictKey {
  DistrictKey(std::int64_t row_index, const Variables& row)
      : warehouse_id(get_warehouse_id(row)),
        district_id(row_index / kCustomersPerDistrict + 1),
        id(row_index % kCustomersPerDistrict + 1) {}

  [[nodiscard]] std::string format_columns() const {
    return fmt::format("{}\t{}\t{}", warehouse_id, district_id, id);
  }
  [[nodiscard]] bool is_delivered() const { return id <= kDeliveredOrdersPerDistrict; }

  std::int64_t warehouse_id;
  std::int64_t district_id;
  std::int64_t id;
};

std::int64_t get_ordering_customer_id(const DistrictKey& order) {
  static const std::vector<std::int64_t> kPermutation = [] {
    std::vector<std::int64_t> ids(kCustomersPerDistrict);
    std::iota(ids.begin(), ids.end(), 1);
    std::ranges::sort(ids, {}, scramble_bits);
    return ids;
  }();
  return kPermutation[(order.id + order.warehouse_id * kDistrictsPerWarehouse + order.district_id) %
                      kCustomersPerDistrict];
}

std::string format_item(std::int64_t index, const Variables& row) {
  RandomValues random(row);
  return fmt::format("{}\t{}\t{}\t{}\t{}\n", index + 1, random.draw_uniform(1, 10'000),
                     random.draw_letters(14, 24), random.draw_amount(100, 10'000),
                     draw_item_data(random));
}

std::string format_warehouse(std::int64_t /*index*/, const Variables& row) {
  RandomValues random(row);
  return fmt::format("{}\t{}\t{}\t0.{:04}\t300000.00\n", get_warehouse_id(row),
                     random.draw_letters(6, 10), draw_address(random),
                     random.draw_uniform(0, 2'000));
}

std::string format_district(std::int64_t index, const Variables& row) {
  RandomValues random(row);
  return fmt::format("{}\t{}\t{}\t{}\t0.{:04}\t30000.00\t{}\n", get_warehouse_id(row), index + 1,
                     random.draw_letters(6, 10), draw_address(random),
                     random.draw_uniform(0, 2'000), kCustomersPerDistrict + 1);
}

std::string format_stock(std::int64_t index, const Variables& row) {
  RandomValues random(row);
  std::string line = fmt::format("{}\t{}\t{}\t0\t0\t0\t{}", get_warehouse_id(row), index + 1,
                                 random.draw_uniform(10, 100), draw_item_data(random));
  for (int district_id = 1; district_id <= kDistrictsPerWarehouse; ++district_id) {
    line += '\t' + random.draw_letters(24, 24);
  }
  return line + '\n';
}

std::string format_customer(std::int64_t index, const Variables& row) {
  RandomValues random(row);
  const DistrictKey key(index, row);
  const std::string last_name = key.id <= kLastNameCount
                                    ? format_last_name(key.id - 1)
                                    : random.draw_last_name(kLoadLastNameOffset);
  return fmt::format(
      "{}\t{}\tOE\t{}\t{}\t{:08}{:08}\t{}\t{}\t50000.00\t0.{:04}\t-10.00\t10.00\t1\t0\t{}\n",
      key.format_columns(), random.draw_letters(8, 16), last_name, draw_address(random),
      random.draw_uniform(0, 99'999'999), random.draw_uniform(0, 99'999'999), kLoadTime,
      random.draw_bernoulli(10) ? "BC" : "GC", random.draw_uniform(0, 5'000),
      random.draw_letters(300, 500));
}

std::string format_history(std::int64_t index, const Variables& row) {
  const DistrictKey key(index, row);
  return fmt::format("{}\t{}\t{}\t{}\t10.00\t{}\n", key.format_columns(), key.warehouse_id,
                     key.district_id, kLoadTime, RandomValues(row).draw_letters(12, 24));
}

std::string format_order(std::int64_t index, const Variables& row) {
  RandomValues random(row);
  // format_order_lines gets the same variables, and also draws this first.
  const std::int64_t line_count = random.draw_line_count();
  const DistrictKey key(index, row);
  return fmt::format(
      "{}\t{}\t{}\t{}\t{}\t1\n", key.format_columns(), get_ordering_customer_id(key), kLoadTime,
      key.is_delivered() ? std::to_string(random.draw_uniform(1, 10)) : std::string(kNull),
      line_count);
}

std::string format_order_lines(std::int64_t index, const Variables& row) {
  RandomValues random(row);
  const std::int64_t line_count = random.draw_line_count();
  const DistrictKey key(index, row);
  std::string lines;
  for (std::int64_t number = 1; number <= line_count; ++number) {
    lines += fmt::format("{}\t{}\t{}\t{}\t{}\t5\t{}\t{}\n", key.format_columns(), number,
                         random.draw_uniform(1, kItemCount), key.warehouse_id,
                         key.is_delivered() ? kLoadTime : kNull,
                         key.is_delivered() ? "0.00" : random.draw_amount(1, 999'999),
                         random.draw_letters(24, 24));
  }
  return lines;
}

std::string format_new_order(std::int64_t index, const Variables& row) {
  const DistrictKey key(index, row);
  return key.is_delivered() ? "" : key.format_columns() + '\n';
}

std::vector<TableData> define_tables() {
  return {
      {.table_name = "item",
       .is_regional = false,
       .row_count = kItemCount,
       .format_row = format_item},
      {.table_name = "warehouse", .row_count = 1, .format_row = format_warehouse},
      {.table_name = "district",
       .row_count = kDistrictsPerWarehouse,
       .format_row = format_district},
      {.table_name = "stock", .row_count = kItemCount, .format_row = format_stock},
      {.table_name = "customer",
       .row_count = kCustomersPerWarehouse,
       .format_row = format_customer},
      {.table_name = "history",
       .row_count = kCustomersPerWarehouse,
       .format_row = format_history,
       .has_unique_key = false},
      {.table_name = "orders", .row_count = kCustomersPerWarehouse, .format_row = format_order},
      {.table_name = "order_line",
       .row_count = kCustomersPerWarehouse,
       .format_row = format_order_lines},
      {.table_name = "new_order",
       .row_count = kCustomersPerWarehouse,
       .format_row = format_new_order},
  };
}

std::vector<Invariant> define_invariants() {
  using enum InvariantScope;
  const std::string last_order_ids =
      "SELECT d_id, d_next_o_id - 1 FROM district WHERE d_w_id = :region_id + 1";
  return {
      {"condition 1: a warehouse's payments equal those of its districts",
       kEachWriter,
       {"SELECT w_id, w_ytd FROM warehouse"},
       {"SELECT d_w_id, sum(d_ytd) FROM district GROUP BY d_w_id"}},
      {"condition 2: a district's next order id follows its last order",
       kEachRegion,
       {last_order_ids},
       {"SELECT o_d_id, max(o_id) FROM orders WHERE o_w_id = :region_id + 1 GROUP BY o_d_id"}},
      {"condition 2: a district's next order id follows its last new order",
       kEachRegion,
       {last_order_ids},
       {"SELECT no_d_id, max(no_o_id) FROM new_order WHERE no_w_id = :region_id + 1 GROUP BY 1"}},
      {"condition 3: a district's new orders are consecutive",
       kEachRegion,
       {R"(SELECT no_d_id, max(no_o_id) - min(no_o_id) + 1 FROM new_order
           WHERE no_w_id = :region_id + 1 GROUP BY 1)"},
       {"SELECT no_d_id, count(*) FROM new_order WHERE no_w_id = :region_id + 1 GROUP BY 1"}},
      {"conditions 4 and 6: each order has its number of lines",
       kEachRegion,
       {"SELECT o_d_id, o_id, o_ol_cnt FROM orders WHERE o_w_id = :region_id + 1"},
       {R"(SELECT ol_d_id, ol_o_id, count(*) FROM order_line
           WHERE ol_w_id = :region_id + 1 GROUP BY 1, 2)"}},
      {"condition 5: the new orders are those without a carrier",
       kEachRegion,
       {"SELECT o_d_id, o_id, 1 FROM orders WHERE o_w_id = :region_id + 1 AND o_carrier_id IS "
        "NULL"},
       {"SELECT no_d_id, no_o_id, 1 FROM new_order WHERE no_w_id = :region_id + 1"}},
      {"condition 7: the undelivered lines are those of the orders without a carrier",
       kEachRegion,
       {R"(SELECT o_d_id, o_id, o_ol_cnt FROM orders
           WHERE o_w_id = :region_id + 1 AND o_carrier_id IS NULL)"},
       {R"(SELECT ol_d_id, ol_o_id, count(*) FROM order_line
           WHERE ol_w_id = :region_id + 1 AND ol_delivery_d IS NULL GROUP BY 1, 2)"}},
      // Condition 8 follows from conditions 1 and 9.
      {"conditions 8 and 9: a district's payments equal its history",
       kOnce,
       {"SELECT d_w_id, d_id, d_ytd FROM district"},
       {"SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY 1, 2"}},
      // This is the difference of conditions 10 and 12. Both sides omit the loaded total of 10.
      {"condition 10: a customer's payments equal its history",
       kOnce,
       {"SELECT c_w_id, c_d_id, c_id, c_ytd_payment FROM customer WHERE c_ytd_payment <> 10"},
       {R"(SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) FROM history
           GROUP BY 1, 2, 3 HAVING sum(h_amount) <> 10)"}},
      // The specification omits the deliveries, so its form holds only before the first.
      {"condition 11: a district's orders are new or delivered",
       kEachRegion,
       {"SELECT o_d_id, count(*) FROM orders WHERE o_w_id = :region_id + 1 GROUP BY 1"},
       {"SELECT no_d_id, count(*) FROM new_order WHERE no_w_id = :region_id + 1 GROUP BY 1",
        fmt::format(R"(SELECT c_d_id, {} + sum(c_delivery_cnt) FROM customer
                       WHERE c_w_id = :region_id + 1 GROUP BY 1)",
                    kDeliveredOrdersPerDistrict)}},
      {"condition 12: a customer's balance and payments equal its delivered lines",
       kEachRegion,
       {"SELECT c_d_id, c_id, c_balance + c_ytd_payment FROM customer WHERE c_w_id = :region_id + "
        "1"},
       {R"(SELECT o_d_id, o_c_id, sum(ol_amount)
           FROM orders JOIN order_line ON ol_d_id = o_d_id AND ol_o_id = o_id
           WHERE o_w_id = :region_id + 1 AND ol_w_id = :region_id + 1
             AND ol_delivery_d IS NOT NULL GROUP BY 1, 2)"}},
      // No condition of the specification detects a lost update of the stock.
      {"the quantity taken from a warehouse's stock equals the quantity ordered",
       kOnce,
       {"SELECT s_w_id, sum(s_ytd) FROM stock GROUP BY 1"},
       {fmt::format(
           "SELECT ol_supply_w_id, sum(ol_quantity) FROM order_line WHERE ol_o_id > {} GROUP BY 1",
           kCustomersPerDistrict)}},
  };
}

}  // namespace
}  // namespace tpcc

Workload define_tpcc() {
  return {.description = "the tables of TPC-C, with a warehouse for each region",
          .extends_freight = false,
          .schema = tpcc::define_schema(),
          .tables = tpcc::define_tables(),
          .classes = tpcc::define_classes(),
          .commit_counts = {{"new_order", "SELECT sum(d_next_o_id - 3001) FROM district"},
                            {"payment", "SELECT sum(c_payment_cnt - 1) FROM customer"},
                            {"delivery", "SELECT sum(c_delivery_cnt) / 10 FROM customer"}},
          .invariants = tpcc::define_invariants()};
}

Workload define_tpcc_foreign_keys() {
  return {
      .description = "the foreign keys of TPC-C, which its specification does not require",
      .extends_freight = false,
      .constraints = {
          "ALTER TABLE district ADD FOREIGN KEY (d_w_id) REFERENCES warehouse",
          "ALTER TABLE customer ADD FOREIGN KEY (c_w_id, c_d_id) REFERENCES district",
          "ALTER TABLE history ADD FOREIGN KEY (h_c_w_id, h_c_d_id, h_c_id) REFERENCES customer",
          "ALTER TABLE history ADD FOREIGN KEY (h_w_id, h_d_id) REFERENCES district",
          "ALTER TABLE orders ADD FOREIGN KEY (o_w_id, o_d_id, o_c_id) REFERENCES customer",
          "ALTER TABLE new_order ADD FOREIGN KEY (no_w_id, no_d_id, no_o_id) REFERENCES orders",
          "ALTER TABLE order_line ADD FOREIGN KEY (ol_w_id, ol_d_id, ol_o_id) REFERENCES orders",
          "ALTER TABLE order_line ADD FOREIGN KEY (ol_supply_w_id, ol_i_id) REFERENCES stock",
          "ALTER TABLE stock ADD FOREIGN KEY (s_w_id) REFERENCES warehouse",
          "ALTER TABLE stock ADD FOREIGN KEY (s_i_id) REFERENCES item"}};
}

}  // namespace quorate::bench
