#include "tests/simulation/sql/sql_history.h"

#include "tests/simulation/workload/version_order.h"

namespace quorate::simulation {
namespace {

Result<void> check_receipt(const SqlHistory& history, const SqlTransactionRecord& transaction,
                           bool has_receipt) {
  if (has_receipt && transaction.outcome == SqlTransactionRecord::Outcome::kNotCommitted) {
    return make_violation("transaction {} failed or was rolled back, but is present",
                          transaction.id);
  }
  if (!has_receipt && transaction.outcome == SqlTransactionRecord::Outcome::kCommitted) {
    return make_violation("transaction {} was acknowledged, but is absent", transaction.id);
  }
  if (!has_receipt && history.observed_ids.contains(transaction.id)) {
    return make_violation("transaction {} was read, but is absent", transaction.id);
  }
  return {};
}

// A name sorts after its prefixes, so one pass completes each cascade.
void apply_cascades(Quantities& quantities) {
  for (auto& [name, number] : quantities) {
    const std::size_t separator = name.rfind('/');
    if (separator == std::string::npos) continue;
    const auto parent = quantities.find(name.substr(0, separator));
    if (parent != quantities.end() && parent->second == 0) number = 0;
  }
}

}  // namespace

void add_quantity(Quantities& quantities, std::string_view row) {
  const std::size_t separator = row.find('|');
  if (separator == std::string_view::npos) return;
  quantities[std::string(row.substr(0, separator))] +=
      std::stoll(std::string(row.substr(separator + 1)));
}

Result<void> check_sql_history(const SqlHistory& history, const SqlFinalState& state) {
  Quantities expected;
  for (const SqlTransactionRecord& transaction : history.transactions) {
    const bool has_receipt = state.receipts.contains(transaction.id);
    TRY(check_receipt(history, transaction, has_receipt));
    if (!has_receipt) continue;
    for (const auto& [name, change] : transaction.changes) {
      expected[name] += change;
    }
  }
  apply_cascades(expected);
  Quantities actual = state.quantities;
  for (const auto& [name, number] : actual) {
    expected.try_emplace(name);
  }
  for (const auto& [name, number] : expected) {
    if (actual[name] != number) {
      return make_violation("{} is {}, but the committed changes add up to {}", name, actual[name],
                            number);
    }
  }
  return {};
}

}  // namespace quorate::simulation
