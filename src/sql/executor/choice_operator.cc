#include <algorithm>
#include <cmath>

#include "sql/executor/operator.h"

namespace quorate::executor {
namespace {

// About that of one leaf of a secondary index. Estimates are too coarse to find a cheaper input.
constexpr double kNegligibleCost = 1500;
// The rows that a consumer is assumed to need if its limit is above a join or filter.
constexpr std::size_t kAssumedRowLimit = 32;
// The share of the cheapest input's cost that the trial of an ordered input may waste.
constexpr double kTrialShare = 0.5;

class ChoiceOperator final : public Operator {
 public:
  ChoiceOperator(OperatorParts parts, const plan::Choice& choice)
      : Operator(std::move(parts)), choice_(choice), estimates_(get_input_count()) {}

  Result<void> open() override {
    is_chosen_ = false;
    row_limit_.reset();
    return {};
  }

  void limit_rows(std::size_t row_count) override { row_limit_ = row_count; }

  Result<bool> advance() override {
    if (!std::exchange(is_chosen_, true)) {
      TRY(choose_input());
      TRY(get_input(input_index_).open());
      if (row_limit_) get_input(input_index_).limit_rows(*row_limit_);
    }
    return get_input(input_index_).advance();
  }

  Result<ScanEstimate> estimate_first_scan() override {
    std::ranges::fill(estimates_, std::nullopt);
    std::optional<ScanEstimate> best;
    // On the inner side of a join, the previous choice is usually cheap again.
    const std::size_t first_index = std::exchange(input_index_, 0);
    for (std::size_t offset = 0; offset < get_input_count(); ++offset) {
      const std::size_t index = (first_index + offset) % get_input_count();
      const ScanEstimate estimate = TRY(get_input(index).estimate_first_scan());
      // Another input evaluates the failing search key only if a row needs it.
      if (std::isinf(estimate.row_count)) continue;
      estimates_[index] = estimate;
      if (best && best->get_cost() <= estimate.get_cost()) continue;
      // A few rows of a small table can join most rows of a large one.
      if (best && choice_.has_different_first_tables &&
          TRY(estimate_selectivity(input_index_, *best)) <=
              TRY(estimate_selectivity(index, estimate))) {
        continue;
      }
      best = estimate;
      input_index_ = index;
      if (estimate.get_cost() <= kNegligibleCost) break;
    }
    return best.value_or(ScanEstimate());
  }

 private:
  void release_resources() override { input_index_ = 0; }

  Result<double> estimate_selectivity(std::size_t index, ScanEstimate estimate) {
    return estimate.row_count / TRY(get_input(index).estimate_first_table());
  }

  Result<void> choose_input() {
    const ScanEstimate cheapest = TRY(estimate_first_scan());
    if (std::ranges::count(choice_.ordered_input_indexes, input_index_) != 0) return {};
    for (const std::size_t index : choice_.ordered_input_indexes) {
      if (!TRY(reaches_limit_sooner(index, cheapest))) continue;
      input_index_ = index;
      break;
    }
    return {};
  }

  // The matching rows can all be at the far end of an ordered scan, so only a trial can tell.
  Result<bool> reaches_limit_sooner(std::size_t index, ScanEstimate cheapest) {
    const std::optional<ScanEstimate>& estimate = estimates_[index];
    if (!estimate) return false;
    const std::size_t row_limit = row_limit_.value_or(kAssumedRowLimit);
    const double max_row_count = kTrialShare * cheapest.get_cost() / estimate->row_cost;
    // The planner's guess is tried even if evenly spread matches would be too sparse.
    const double rows_per_match = index == 0 ? 1 : estimate->row_count / cheapest.row_count;
    if (static_cast<double>(row_limit) * rows_per_match > max_row_count) return false;
    Operator& input = get_input(index);
    TRY(input.open());
    input.truncate_first_scan(static_cast<std::size_t>(max_row_count));
    std::size_t row_count = 0;
    while (row_count < row_limit && TRY(input.advance())) {
      ++row_count;
    }
    input.close();
    return row_count == row_limit;
  }

  const plan::Choice& choice_;
  // For each input that the last estimate_first_scan has reached.
  std::vector<std::optional<ScanEstimate>> estimates_;
  std::optional<std::size_t> row_limit_;
  bool is_chosen_ = false;
  std::size_t input_index_ = 0;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Choice& choice) {
  return std::make_unique<ChoiceOperator>(std::move(parts), choice);
}

}  // namespace quorate::executor
