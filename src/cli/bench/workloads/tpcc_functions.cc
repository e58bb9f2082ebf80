#include <fmt/ranges.h>

#include "cli/bench/workloads/definitions.h"
#include "cli/bench/workloads/tpcc.h"

namespace quorate::bench {

namespace tpcc {
namespace {

// The steps are those of tpcc_transactions.cc. A STRICT query without a row rolls the call back.
constexpr ErrorCode kNoDataFound{pack_sqlstate("P0002")};

constexpr std::array kFunctions = {
    R"(CREATE FUNCTION new_order(w int, d int, c int, item_ids int[], supplier_ids int[],
                                 quantities int[]) RETURNS numeric LANGUAGE plpgsql AS $$
    DECLARE buyer record; order_id int; district_tax numeric; product record; supply record;
            total numeric := 0;
    BEGIN
      SELECT c_discount, c_last, c_credit, w_tax INTO buyer FROM customer, warehouse
      WHERE w_id = w AND c_w_id = w_id AND c_d_id = d AND c_id = c;
      ASSERT FOUND;
      UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = w AND d_id = d
      RETURNING d_next_o_id - 1, d_tax INTO order_id, district_tax;
      INSERT INTO orders (o_w_id, o_d_id, o_id, o_c_id, o_entry_d, o_ol_cnt, o_all_local)
      VALUES (w, d, order_id, c, CURRENT_TIMESTAMP, cardinality(item_ids),
              (w = ALL (supplier_ids))::int);
      INSERT INTO new_order (no_w_id, no_d_id, no_o_id) VALUES (w, d, order_id);
      FOR n IN 1..cardinality(item_ids) LOOP
        SELECT i_price, i_name, i_data INTO STRICT product FROM item WHERE i_id = item_ids[n];
        UPDATE stock SET s_ytd = s_ytd + quantities[n], s_order_cnt = s_order_cnt + 1,
          s_quantity = s_quantity - quantities[n] +
                       CASE WHEN s_quantity - quantities[n] >= 10 THEN 0 ELSE 91 END,
          s_remote_cnt = s_remote_cnt + (supplier_ids[n] <> w)::int
        WHERE s_w_id = supplier_ids[n] AND s_i_id = item_ids[n]
        RETURNING s_data, CASE d WHEN 1 THEN s_dist_01 WHEN 2 THEN s_dist_02 WHEN 3 THEN s_dist_03
          WHEN 4 THEN s_dist_04 WHEN 5 THEN s_dist_05 WHEN 6 THEN s_dist_06 WHEN 7 THEN s_dist_07
          WHEN 8 THEN s_dist_08 WHEN 9 THEN s_dist_09 ELSE s_dist_10 END AS info INTO supply;
        ASSERT FOUND;
        INSERT INTO order_line (ol_w_id, ol_d_id, ol_o_id, ol_number, ol_i_id, ol_supply_w_id,
                                ol_quantity, ol_amount, ol_dist_info)
        VALUES (w, d, order_id, n, item_ids[n], supplier_ids[n], quantities[n],
                product.i_price * quantities[n], supply.info);
        total := total + product.i_price * quantities[n];
      END LOOP;
      RETURN total * (1 - buyer.c_discount) * (1 + buyer.w_tax + district_tax);
    END $$)",
    R"(CREATE FUNCTION find_customer(w int, d int, last_name text) RETURNS int
    LANGUAGE plpgsql STABLE AS $$
    DECLARE ids int[] := ARRAY(SELECT c_id FROM customer
      WHERE c_w_id = w AND c_d_id = d AND c_last = last_name ORDER BY c_first);
    BEGIN RETURN ids[(cardinality(ids) + 1) / 2]; END $$)",
    R"(CREATE FUNCTION payment(w int, d int, cw int, cd int, c int, last_name text, amount numeric)
    RETURNS numeric LANGUAGE plpgsql AS $$
    DECLARE site record; area record; payer record;
    BEGIN
      UPDATE warehouse SET w_ytd = w_ytd + amount WHERE w_id = w
      RETURNING w_name, w_street_1, w_street_2, w_city, w_state, w_zip INTO site;
      UPDATE district SET d_ytd = d_ytd + amount WHERE d_w_id = w AND d_id = d
      RETURNING d_name, d_street_1, d_street_2, d_city, d_state, d_zip INTO area;
      IF c = 0 THEN c := find_customer(cw, cd, last_name); END IF;
      UPDATE customer SET c_balance = c_balance - amount, c_ytd_payment = c_ytd_payment + amount,
        c_payment_cnt = c_payment_cnt + 1 WHERE c_w_id = cw AND c_d_id = cd AND c_id = c
      RETURNING c_credit, c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state,
        c_zip, c_phone, c_since, c_credit_lim, c_discount, c_balance INTO payer;
      ASSERT FOUND;
      IF payer.c_credit = 'BC' THEN
        UPDATE customer SET c_data = left(concat_ws(', ', c, cd, cw, d, w, amount) || ' | ' ||
          c_data, 500) WHERE c_w_id = cw AND c_d_id = cd AND c_id = c;
      END IF;
      INSERT INTO history (h_c_id, h_c_d_id, h_c_w_id, h_d_id, h_w_id, h_amount, h_date, h_data)
      VALUES (c, cd, cw, d, w, amount, CURRENT_TIMESTAMP, site.w_name || '    ' || area.d_name);
      RETURN payer.c_balance;
    END $$)",
    R"(CREATE FUNCTION order_status(w int, d int, c int, last_name text) RETURNS int
    LANGUAGE plpgsql STABLE AS $$
    DECLARE latest record; line_count int;
    BEGIN
      IF c = 0 THEN c := find_customer(w, d, last_name); END IF;
      PERFORM c_balance, c_first, c_middle, c_last FROM customer
      WHERE c_w_id = w AND c_d_id = d AND c_id = c;
      SELECT o_id, o_ol_cnt, o_entry_d, o_carrier_id INTO latest FROM orders
      WHERE o_w_id = w AND o_d_id = d AND o_c_id = c ORDER BY o_id DESC LIMIT 1;
      PERFORM ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM order_line
      WHERE ol_w_id = w AND ol_d_id = d AND ol_o_id = latest.o_id;
      GET DIAGNOSTICS line_count = ROW_COUNT;
      ASSERT line_count = latest.o_ol_cnt;
      RETURN latest.o_id;
    END $$)",
    R"(CREATE FUNCTION delivery(w int, carrier_id int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE order_id int; c int; total numeric;
    BEGIN
      FOR d IN 1..10 LOOP
        SELECT no_o_id INTO STRICT order_id FROM new_order WHERE no_w_id = w AND no_d_id = d
        ORDER BY no_o_id LIMIT 1 FOR UPDATE;
        DELETE FROM new_order WHERE no_w_id = w AND no_d_id = d AND no_o_id = order_id;
        UPDATE orders SET o_carrier_id = carrier_id
        WHERE o_w_id = w AND o_d_id = d AND o_id = order_id RETURNING o_c_id INTO c;
        UPDATE order_line SET ol_delivery_d = CURRENT_TIMESTAMP
        WHERE ol_w_id = w AND ol_d_id = d AND ol_o_id = order_id;
        SELECT sum(ol_amount) INTO total FROM order_line
        WHERE ol_w_id = w AND ol_d_id = d AND ol_o_id = order_id;
        UPDATE customer SET c_balance = c_balance + total, c_delivery_cnt = c_delivery_cnt + 1
        WHERE c_w_id = w AND c_d_id = d AND c_id = c;
        ASSERT FOUND;
      END LOOP;
    END $$)",
    R"(CREATE FUNCTION stock_level(w int, d int, threshold int) RETURNS bigint
    LANGUAGE plpgsql STABLE AS $$
    DECLARE next_id int := d_next_o_id FROM district WHERE d_w_id = w AND d_id = d;
    BEGIN
      RETURN count(DISTINCT s_i_id) FROM order_line, stock
      WHERE ol_w_id = w AND ol_d_id = d AND ol_o_id < next_id AND ol_o_id >= next_id - 20
        AND s_w_id = w AND s_i_id = ol_i_id AND s_quantity < threshold;
    END $$)",
};

template <typename... Values>
Result<Completion> call_function(ProcedureSession& session, const char* sql,
                                 const Values&... values) {
  const Result<std::string> result = session.execute_with_parameters(sql, values...);
  if (result) return Completion::kCommit;
  if (result.error()->code == kNoDataFound) return Completion::kRollBack;
  return Failure(result.error());
}

// Returns an id, or in 60% of the calls 0 and a last name.
std::pair<std::int64_t, std::string> draw_customer(RandomValues& random) {
  if (random.draw_bernoulli(60)) return {0, random.draw_last_name(kRunLastNameOffset)};
  return {random.draw_customer_id(), ""};
}

Result<Completion> call_new_order(ProcedureSession& session, const Variables& variables) {
  RandomValues random(variables);
  const std::int64_t district_id = random.draw_district_id();
  const std::int64_t customer_id = random.draw_customer_id();
  const std::vector<OrderLine> lines = draw_order_lines(random, variables);
  const auto format_array = [&](std::int64_t OrderLine::* field) {
    std::vector<std::int64_t> values;
    std::ranges::transform(lines, std::back_inserter(values), field);
    return fmt::format("{{{}}}", fmt::join(values, ","));
  };
  return call_function(
      session, "SELECT new_order($1, $2, $3, $4, $5, $6)", get_warehouse_id(variables), district_id,
      customer_id, format_array(&OrderLine::item_id), format_array(&OrderLine::supply_warehouse_id),
      format_array(&OrderLine::quantity));
}

Result<Completion> call_payment(ProcedureSession& session, const Variables& variables) {
  RandomValues random(variables);
  const District district = {get_warehouse_id(variables), random.draw_district_id()};
  const District home = draw_customer_district(random, variables, district);
  const auto [customer_id, last_name] = draw_customer(random);
  return call_function(session, "SELECT payment($1, $2, $3, $4, $5, $6, $7)", district.warehouse_id,
                       district.id, home.warehouse_id, home.id, customer_id, last_name,
                       random.draw_amount(100, 500'000));
}

Result<Completion> call_order_status(ProcedureSession& session, const Variables& variables) {
  RandomValues random(variables);
  const auto [customer_id, last_name] = draw_customer(random);
  return call_function(session, "SELECT order_status($1, $2, $3, $4)", get_warehouse_id(variables),
                       random.draw_district_id(), customer_id, last_name);
}

Result<Completion> call_delivery(ProcedureSession& session, const Variables& variables) {
  return call_function(session, "SELECT delivery($1, $2)", get_warehouse_id(variables),
                       RandomValues(variables).draw_uniform(1, 10));
}

Result<Completion> call_stock_level(ProcedureSession& session, const Variables& variables) {
  return call_function(session, "SELECT stock_level($1, $2, $3)", get_warehouse_id(variables),
                       variables.client_index % kDistrictsPerWarehouse + 1,
                       RandomValues(variables).draw_uniform(10, 20));
}

}  // namespace
}  // namespace tpcc

Workload define_tpcc_functions() {
  Workload workload = define_tpcc();
  workload.description = "in place of tpcc: its tables, and a stored function for each transaction";
  workload.schema.insert(workload.schema.end(), tpcc::kFunctions.begin(), tpcc::kFunctions.end());
  const std::map<std::string, Procedure> procedures = {{kNewOrderClass, tpcc::call_new_order},
                                                       {"payment", tpcc::call_payment},
                                                       {"delivery", tpcc::call_delivery},
                                                       {"order_status", tpcc::call_order_status},
                                                       {"stock_level", tpcc::call_stock_level}};
  for (auto& [name, transaction] : workload.classes) {
    transaction.procedure = procedures.at(name);
    transaction.is_single_statement = true;
  }
  return workload;
}

}  // namespace quorate::bench
