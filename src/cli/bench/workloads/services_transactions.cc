// The transactions of the services workload. A row whose new value the client computes is read FOR
// UPDATE, so they are correct at READ COMMITTED.

#include <cmath>

#include "cli/bench/workloads/services.h"

namespace quorate::bench::services {
namespace {

// The input of one transaction.
struct Request {
  const Variables& variables;
  std::string customer_id;
  // One of the customer's loaded orders.
  std::string order_id;
  std::string document;
};

// Returns the index of a customer of the client's region. Rank k has a weight of about k^-skew.
std::int64_t choose_customer_index(const Variables& variables, double skew) {
  const auto bits = static_cast<std::uint64_t>(scramble_bits(variables.tracking_code));
  const double quantile = std::ldexp(static_cast<double>(bits), -64);
  // Inverts the integral of x^-skew from 0.5 to account_count + 0.5.
  const double power = 1 - skew;
  const double upper_bound = static_cast<double>(variables.account_count) + 0.5;
  const std::int64_t rank = std::llround(
      std::pow(std::lerp(std::pow(0.5, power), std::pow(upper_bound, power), quantile), 1 / power));
  return variables.region_id * variables.account_count +
         scatter_rank(rank, variables.account_count);
}

Result<std::string> read_customer_country(ProcedureSession& session, const Request& request) {
  return session.execute_with_parameters(
      "SELECT country_id, id, email, name, preferences, created_at FROM customers WHERE id = $1",
      request.customer_id);
}

Result<void> insert_order_event(ProcedureSession& session, const std::string& order_id,
                                std::int64_t status_id, const std::string& payload) {
  TRY(session.execute_with_parameters(
      "INSERT INTO order_events (order_id, status_id, payload) VALUES ($1, $2, $3) RETURNING id",
      order_id, status_id, payload));
  return {};
}

Result<void> place_order(ProcedureSession& session, const Request& request) {
  const Variables& variables = request.variables;
  const std::string country_id = TRY(read_customer_country(session, request));
  session.pause_for_application();
  const std::int64_t item_count = 1 + variables.status % 2;
  const std::string order_id = TRY(session.execute_with_parameters(
      "INSERT INTO orders (reference, customer_id, country_id, status_id, total_cents, version, "
      "details) VALUES ($1, $2, $3, 0, $4, 1, $5) RETURNING id, created_at",
      variables.tracking_code, request.customer_id, country_id, item_count * variables.amount_cents,
      request.document));
  for (std::int64_t index = 0; index < item_count; ++index) {
    TRY(session.execute_with_parameters(
        "INSERT INTO order_items (order_id, product_id, amount_cents) VALUES ($1, $2, $3) "
        "RETURNING id",
        order_id, (variables.amount_cents + index) % kProductCount, variables.amount_cents));
  }
  TRY(insert_order_event(session, order_id, 0, request.document));
  TRY(session.execute_with_parameters(
      "UPDATE customers SET order_count = order_count + 1, updated_at = now() WHERE id = $1",
      request.customer_id));
  return {};
}

Result<void> record_payment(ProcedureSession& session, const Request& request) {
  const Variables& variables = request.variables;
  const std::string balance_cents = TRY(session.execute_with_parameters(
      "SELECT balance_cents, id, email, name, preferences FROM customers WHERE id = $1 FOR UPDATE",
      request.customer_id));
  session.pause_for_application();
  TRY(session.execute_with_parameters(
      "INSERT INTO payments (reference, customer_id, country_id, amount_cents, details) "
      "VALUES ($1, $2, $3, $4, $5) RETURNING id, created_at",
      variables.tracking_code, request.customer_id, variables.amount_cents % kCountryCount,
      variables.amount_cents, request.document));
  const std::int64_t new_balance_cents = TRY(parse_integer(balance_cents)) + variables.amount_cents;
  TRY(session.execute_with_parameters(
      "UPDATE customers SET balance_cents = $1, updated_at = now() WHERE id = $2",
      new_balance_cents, request.customer_id));
  return {};
}

Result<void> advance_order(ProcedureSession& session, const Request& request) {
  const std::int64_t status_id = request.variables.status;
  const std::string version = TRY(session.execute_with_parameters(
      "SELECT version, id, customer_id, status_id, details FROM orders WHERE id = $1 FOR UPDATE",
      request.order_id));
  TRY(session.execute_with_parameters("SELECT name FROM statuses WHERE id = $1", status_id));
  session.pause_for_application();
  const std::int64_t new_version = TRY(parse_integer(version)) + 1;
  TRY(session.execute_with_parameters(
      "UPDATE orders SET status_id = $1, version = $2, details = $3, updated_at = now() "
      "WHERE id = $4",
      status_id, new_version, request.document, request.order_id));
  return insert_order_event(session, request.order_id, status_id, request.document);
}

Result<void> redeem_promotion(ProcedureSession& session, const Request& request) {
  const Variables& variables = request.variables;
  const std::int64_t promotion_id = variables.amount_cents % kPromotionCount;
  TRY(read_customer_country(session, request));
  const std::string redemption_count = TRY(session.execute_with_parameters(
      "SELECT redemption_count, id, name FROM promotions WHERE id = $1 FOR UPDATE", promotion_id));
  session.pause_for_application();
  const std::int64_t new_redemption_count = TRY(parse_integer(redemption_count)) + 1;
  TRY(session.execute_with_parameters(
      "UPDATE promotions SET redemption_count = $1, updated_at = now() WHERE id = $2",
      new_redemption_count, promotion_id));
  TRY(session.execute_with_parameters(
      "INSERT INTO redemptions (promotion_id, customer_id, amount_cents) VALUES ($1, $2, $3) "
      "RETURNING id",
      promotion_id, request.customer_id, variables.amount_cents));
  return {};
}

Result<void> record_login(ProcedureSession& session, const Request& request) {
  TRY(session.execute_with_parameters(
      "UPDATE customers SET login_count = login_count + 1, updated_at = now() WHERE id = $1",
      request.customer_id));
  return {};
}

Result<void> register_customer(ProcedureSession& session, const Request& request) {
  const auto code = static_cast<std::uint64_t>(request.variables.tracking_code);
  TRY(session.execute_with_parameters(
      "INSERT INTO customers (email, name, country_id, preferences) "
      "VALUES ($1, 'New customer', $2, $3) RETURNING id, created_at",
      fmt::format("{:x}@example.org", code), code % kCountryCount, request.document));
  return {};
}

// Returns no row if the index on (customer_id, created_at) lacks the customer's orders.
Result<void> read_last_order(ProcedureSession& session, const Request& request) {
  TRY(session.execute_with_parameters(
      "SELECT o.id, o.total_cents, o.details, s.name FROM orders o "
      "JOIN statuses s ON s.id = o.status_id WHERE o.customer_id = $1 "
      "ORDER BY o.created_at DESC LIMIT 1",
      request.customer_id));
  return {};
}

}  // namespace

std::map<std::string, TransactionClass> define_classes(KeyType parent_key_type) {
  const auto make_procedure = [&](Result<void> (*run_request)(ProcedureSession&, const Request&)) {
    return [=](ProcedureSession& session, const Variables& variables) -> Result<Completion> {
      const std::int64_t customer_index =
          choose_customer_index(variables, session.get_options().customer_skew);
      const std::int64_t order_index = customer_index * kLoadedOrdersPerCustomer +
                                       variables.amount_cents % kLoadedOrdersPerCustomer;
      const Request request = {.variables = variables,
                               .customer_id = format_loaded_key(parent_key_type, customer_index),
                               .order_id = format_loaded_key(parent_key_type, order_index),
                               .document = format_document(variables)};
      TRY(run_request(session, request));
      return Completion::kCommit;
    };
  };
  std::map<std::string, TransactionClass> classes = {
      {"place_order", {.procedure = make_procedure(place_order), .has_idempotency_key = true}},
      {"record_payment",
       {.procedure = make_procedure(record_payment), .has_idempotency_key = true}},
      {"advance_order", {.procedure = make_procedure(advance_order)}},
      {"redeem_promotion", {.procedure = make_procedure(redeem_promotion)}},
      {"record_login", {.procedure = make_procedure(record_login), .is_single_statement = true}},
      {"register_customer",
       {.procedure = make_procedure(register_customer),
        .is_single_statement = true,
        .has_idempotency_key = true}}};
  for (auto& [name, definition] : classes) {
    definition.commit_count_name = name;
  }
  classes["read_last_order"] = {.procedure = make_procedure(read_last_order),
                                .is_single_statement = true};
  return classes;
}

}  // namespace quorate::bench::services
