// The five transactions of TPC-C (clauses 2.4 to 2.8), with a statement for each step of their
// profiles. A row whose new value the client computes is read FOR UPDATE, so they are correct at
// READ COMMITTED too.

#include <algorithm>

#include "cli/bench/workloads/tpcc.h"

namespace quorate::bench::tpcc {
namespace {

using client::Row;
using client::Rows;

// Returns another warehouse with a probability of remote_percent, if there is one.
std::int64_t draw_warehouse_id(RandomValues& random, const Variables& variables,
                               int remote_percent) {
  const std::int64_t count = variables.region_count;
  if (count == 1 || !random.draw_bernoulli(remote_percent)) return get_warehouse_id(variables);
  return (variables.region_id + random.draw_uniform(1, count - 1)) % count + 1;
}

Result<Completion> add_order_line(ProcedureSession& session, District district,
                                  const std::string& order_id, int line_number,
                                  const OrderLine& line) {
  const Rows items = TRY(
      session.query_rows("SELECT i_price, i_name, i_data FROM item WHERE i_id = {}", line.item_id));
  if (items.size() != (line.item_id <= kItemCount ? 1 : 0)) {
    return make_error(ErrorCode::kInternalError, "item {} has {} rows", line.item_id, items.size());
  }
  if (items.empty()) return Completion::kRollBack;

  const Row stock = TRY(session.execute_on_row(
      "SELECT s_quantity, s_dist_{:02}, s_data FROM stock WHERE s_w_id = {} AND s_i_id = {} "
      "FOR UPDATE",
      district.id, line.supply_warehouse_id, line.item_id));
  const std::int64_t remaining_quantity = TRY(parse_integer(stock[0])) - line.quantity;
  TRY(session.execute_on_row(
      "UPDATE stock SET s_quantity = {}, s_ytd = s_ytd + {}, s_order_cnt = s_order_cnt + 1, "
      "s_remote_cnt = s_remote_cnt + {:d} WHERE s_w_id = {} AND s_i_id = {}",
      remaining_quantity >= 10 ? remaining_quantity : remaining_quantity + 91, line.quantity,
      line.supply_warehouse_id != district.warehouse_id, line.supply_warehouse_id, line.item_id));

  std::string price_cents = items[0][0];
  std::erase(price_cents, '.');
  const std::int64_t amount_cents = TRY(parse_integer(price_cents)) * line.quantity;
  TRY(session.execute_on_row(
      "INSERT INTO order_line (ol_w_id, ol_d_id, ol_o_id, ol_number, ol_i_id, ol_supply_w_id, "
      "ol_quantity, ol_amount, ol_dist_info) VALUES ({}, {}, {}, {}, {}, {}, {}, {}.{:02}, '{}')",
      district.warehouse_id, district.id, order_id, line_number, line.item_id,
      line.supply_warehouse_id, line.quantity, amount_cents / 100, amount_cents % 100, stock[1]));
  return Completion::kCommit;
}

Result<Completion> run_new_order(ProcedureSession& session, const Variables& variables) {
  RandomValues random(variables);
  const District district = {get_warehouse_id(variables), random.draw_district_id()};
  const std::int64_t customer_id = random.draw_customer_id();
  const std::vector<OrderLine> lines = draw_order_lines(random, variables);
  const bool is_local = std::ranges::all_of(lines, [&](const OrderLine& line) {
    return line.supply_warehouse_id == district.warehouse_id;
  });

  TRY(
      session.execute_on_row("SELECT c_discount, c_last, c_credit, w_tax FROM customer, warehouse "
                             "WHERE w_id = {} AND c_w_id = w_id AND c_d_id = {} AND c_id = {}",
                             district.warehouse_id, district.id, customer_id));
  const std::string order_id = TRY(session.execute_on_row(
      "SELECT d_next_o_id, d_tax FROM district WHERE d_w_id = {} AND d_id = {} FOR UPDATE",
      district.warehouse_id, district.id))[0];
  const std::int64_t next_order_id = TRY(parse_integer(order_id)) + 1;
  TRY(session.execute_on_row("UPDATE district SET d_next_o_id = {} WHERE d_w_id = {} AND d_id = {}",
                             next_order_id, district.warehouse_id, district.id));
  TRY(session.execute_on_row(
      "INSERT INTO orders (o_w_id, o_d_id, o_id, o_c_id, o_entry_d, o_ol_cnt, o_all_local) "
      "VALUES ({}, {}, {}, {}, CURRENT_TIMESTAMP, {}, {:d})",
      district.warehouse_id, district.id, order_id, customer_id, lines.size(), is_local));
  TRY(session.execute_on_row(
      "INSERT INTO new_order (no_w_id, no_d_id, no_o_id) VALUES ({}, {}, {})",
      district.warehouse_id, district.id, order_id));
  for (int line_number = 0; const OrderLine& line : lines) {
    const Completion completion =
        TRY(add_order_line(session, district, order_id, ++line_number, line));
    if (completion == Completion::kRollBack) return completion;
  }
  return Completion::kCommit;
}

// Returns the id of a customer, which in 60% of the calls is the median of those with one last
// name.
Result<std::int64_t> select_customer(ProcedureSession& session, RandomValues& random,
                                     District district) {
  if (!random.draw_bernoulli(60)) return random.draw_customer_id();
  const std::string last_name = random.draw_last_name(kRunLastNameOffset);
  const Rows customers = TRY(session.query_rows(
      "SELECT c_id FROM customer WHERE c_w_id = {} AND c_d_id = {} AND c_last = '{}' "
      "ORDER BY c_first",
      district.warehouse_id, district.id, last_name));
  if (customers.empty()) {
    return make_error(ErrorCode::kInternalError, "no customer has the last name {}", last_name);
  }
  return parse_integer(customers[(customers.size() - 1) / 2][0]);
}

Result<Completion> run_payment(ProcedureSession& session, const Variables& variables) {
  constexpr std::size_t kMaxCustomerDataLength = 500;
  RandomValues random(variables);
  const District district = {get_warehouse_id(variables), random.draw_district_id()};
  const District customer_district = draw_customer_district(random, variables, district);
  const std::string amount = random.draw_amount(100, 500'000);

  TRY(session.execute_on_row("UPDATE warehouse SET w_ytd = w_ytd + {} WHERE w_id = {}", amount,
                             district.warehouse_id));
  const std::string warehouse_name = TRY(session.execute_on_row(
      "SELECT w_name, w_street_1, w_street_2, w_city, w_state, w_zip FROM warehouse "
      "WHERE w_id = {}",
      district.warehouse_id))[0];
  TRY(session.execute_on_row(
      "UPDATE district SET d_ytd = d_ytd + {} WHERE d_w_id = {} AND d_id = {}", amount,
      district.warehouse_id, district.id));
  const std::string district_name = TRY(session.execute_on_row(
      "SELECT d_name, d_street_1, d_street_2, d_city, d_state, d_zip FROM district "
      "WHERE d_w_id = {} AND d_id = {}",
      district.warehouse_id, district.id))[0];

  const std::int64_t customer_id = TRY(select_customer(session, random, customer_district));
  const std::string condition =
      fmt::format("c_w_id = {} AND c_d_id = {} AND c_id = {}", customer_district.warehouse_id,
                  customer_district.id, customer_id);
  const std::string credit = TRY(session.execute_on_row(
      "SELECT c_credit, c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state, "
      "c_zip, c_phone, c_since, c_credit_lim, c_discount, c_balance FROM customer "
      "WHERE {} FOR UPDATE",
      condition))[0];
  const std::string payment =
      fmt::format("{}, {}, {}, {}, {}, {}", customer_id, customer_district.id,
                  customer_district.warehouse_id, district.id, district.warehouse_id, amount);
  std::string data_assignment;
  if (credit == "BC") {
    const Row data = TRY(session.execute_on_row("SELECT c_data FROM customer WHERE {}", condition));
    data_assignment =
        fmt::format(", c_data = '{:.{}}'", payment + " | " + data[0], kMaxCustomerDataLength);
  }
  TRY(session.execute_on_row(
      "UPDATE customer SET c_balance = c_balance - {0}, c_ytd_payment = c_ytd_payment + {0}, "
      "c_payment_cnt = c_payment_cnt + 1{1} WHERE {2}",
      amount, data_assignment, condition));
  TRY(session.execute_on_row(
      "INSERT INTO history (h_c_id, h_c_d_id, h_c_w_id, h_d_id, h_w_id, h_amount, h_date, h_data) "
      "VALUES ({}, CURRENT_TIMESTAMP, '{}    {}')",
      payment, warehouse_name, district_name));
  return Completion::kCommit;
}

Result<Completion> run_order_status(ProcedureSession& session, const Variables& variables) {
  RandomValues random(variables);
  const District district = {get_warehouse_id(variables), random.draw_district_id()};
  const std::int64_t customer_id = TRY(select_customer(session, random, district));
  TRY(
      session.execute_on_row("SELECT c_balance, c_first, c_middle, c_last FROM customer "
                             "WHERE c_w_id = {} AND c_d_id = {} AND c_id = {}",
                             district.warehouse_id, district.id, customer_id));
  const Row order = TRY(session.execute_on_row(
      "SELECT o_id, o_ol_cnt, o_entry_d, o_carrier_id FROM orders "
      "WHERE o_w_id = {} AND o_d_id = {} AND o_c_id = {} ORDER BY o_id DESC LIMIT 1",
      district.warehouse_id, district.id, customer_id));
  const std::int64_t line_count = TRY(parse_integer(order[1]));
  TRY(session.execute_on_rows(
      fmt::format("SELECT ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d "
                  "FROM order_line WHERE ol_w_id = {} AND ol_d_id = {} AND ol_o_id = {}",
                  district.warehouse_id, district.id, order[0]),
      line_count));
  return Completion::kCommit;
}

Result<void> deliver_order(ProcedureSession& session, District district,
                           const std::string& order_id, std::int64_t carrier_id) {
  const std::string order_condition = fmt::format("o_w_id = {} AND o_d_id = {} AND o_id = {}",
                                                  district.warehouse_id, district.id, order_id);
  const std::string line_condition = fmt::format("ol_w_id = {} AND ol_d_id = {} AND ol_o_id = {}",
                                                 district.warehouse_id, district.id, order_id);
  TRY(session.execute_on_row(
      "DELETE FROM new_order WHERE no_w_id = {} AND no_d_id = {} AND no_o_id = {}",
      district.warehouse_id, district.id, order_id));
  const Row order =
      TRY(session.execute_on_row("SELECT o_c_id, o_ol_cnt FROM orders WHERE {}", order_condition));
  const std::int64_t line_count = TRY(parse_integer(order[1]));
  TRY(session.execute_on_row("UPDATE orders SET o_carrier_id = {} WHERE {}", carrier_id,
                             order_condition));
  TRY(session.execute_on_rows(
      "UPDATE order_line SET ol_delivery_d = CURRENT_TIMESTAMP WHERE " + line_condition,
      line_count));
  const Row total =
      TRY(session.execute_on_row("SELECT sum(ol_amount) FROM order_line WHERE {}", line_condition));
  TRY(session.execute_on_row(
      "UPDATE customer SET c_balance = c_balance + {}, c_delivery_cnt = c_delivery_cnt + 1 "
      "WHERE c_w_id = {} AND c_d_id = {} AND c_id = {}",
      total[0], district.warehouse_id, district.id, order[0]));
  return {};
}

Result<Completion> run_delivery(ProcedureSession& session, const Variables& variables) {
  const std::int64_t carrier_id = RandomValues(variables).draw_uniform(1, 10);
  for (District district = {get_warehouse_id(variables), 1}; district.id <= kDistrictsPerWarehouse;
       ++district.id) {
    const Rows orders =
        TRY(session.query_rows("SELECT no_o_id FROM new_order WHERE no_w_id = {} AND no_d_id = {} "
                               "ORDER BY no_o_id LIMIT 1 FOR UPDATE",
                               district.warehouse_id, district.id));
    // The specification skips such a district, but its mix creates orders faster than it delivers
    // them. With other weights, a rollback lets `check` count ten orders for each commit.
    if (orders.empty()) return Completion::kRollBack;
    TRY(deliver_order(session, district, orders[0][0], carrier_id));
  }
  return Completion::kCommit;
}

Result<Completion> run_stock_level(ProcedureSession& session, const Variables& variables) {
  const District district = {get_warehouse_id(variables),
                             variables.client_index % kDistrictsPerWarehouse + 1};
  const Row next_order =
      TRY(session.execute_on_row("SELECT d_next_o_id FROM district WHERE d_w_id = {} AND d_id = {}",
                                 district.warehouse_id, district.id));
  TRY(session.execute_on_row(
      "SELECT count(DISTINCT s_i_id) FROM order_line, stock "
      "WHERE ol_w_id = {0} AND ol_d_id = {1} AND ol_o_id < {2} AND ol_o_id >= {2} - 20 "
      "AND s_w_id = {0} AND s_i_id = ol_i_id AND s_quantity < {3}",
      district.warehouse_id, district.id, next_order[0],
      RandomValues(variables).draw_uniform(10, 20)));
  return Completion::kCommit;
}

}  // namespace

std::vector<OrderLine> draw_order_lines(RandomValues& random, const Variables& variables) {
  std::vector<OrderLine> lines(random.draw_line_count());
  for (OrderLine& line : lines) {
    line = {random.draw_item_id(), draw_warehouse_id(random, variables, 1),
            random.draw_uniform(1, 10)};
  }
  // A common order of the stock rows avoids deadlocks on a server that locks them.
  std::ranges::sort(lines);
  if (random.draw_bernoulli(1)) lines.back().item_id = kItemCount + 1;
  return lines;
}

District draw_customer_district(RandomValues& random, const Variables& variables,
                                District district) {
  const std::int64_t warehouse_id = draw_warehouse_id(random, variables, 15);
  return {warehouse_id,
          warehouse_id == district.warehouse_id ? district.id : random.draw_district_id()};
}

std::map<std::string, TransactionClass> define_classes() {
  return {{kNewOrderClass, {.procedure = run_new_order, .commit_count_name = "new_order"}},
          {"payment", {.procedure = run_payment, .commit_count_name = "payment"}},
          {"delivery", {.procedure = run_delivery, .commit_count_name = "delivery"}},
          {"order_status", {.procedure = run_order_status}},
          {"stock_level", {.procedure = run_stock_level}}};
}

}  // namespace quorate::bench::tpcc
