#include "sql/executor/operator.h"

namespace quorate::executor {
namespace {

// Measures its input for EXPLAIN ANALYZE.
class CountingOperator final : public Operator {
 public:
  CountingOperator(OperatorParts parts, const plan::Node& node)
      : Operator(std::move(parts)), node_(node) {}

  Result<void> open() override {
    statistics_ = &(*get_frame().statistics)[&node_];
    ++statistics_->start_count;
    return get_input().open();
  }

  Result<bool> advance() override {
    if (!TRY(get_input().advance())) return false;
    ++statistics_->row_count;
    return true;
  }

  void limit_rows(std::size_t row_count) override { get_input().limit_rows(row_count); }

 private:
  const plan::Node& node_;
  NodeStatistics* statistics_ = nullptr;
};

}  // namespace

std::unique_ptr<Operator> build_operator_tree(Frame& frame, const plan::Node& root) {
  // EXPLAIN ANALYZE counts the rows between a scan and its filter.
  if (!frame.statistics) {
    if (std::unique_ptr<Operator> scan = make_filtering_scan(frame, root)) return scan;
  }
  OperatorParts parts{.frame = frame};
  for (const plan::Node& input : root.inputs) {
    parts.inputs.push_back(build_operator_tree(frame, input));
  }
  std::unique_ptr<Operator> result =
      std::visit([&](const auto& operation) { return make_operator(std::move(parts), operation); },
                 root.get_operation());
  if (!frame.statistics) return result;
  return std::make_unique<CountingOperator>(make_parts(frame, std::move(result)), root);
}

}  // namespace quorate::executor
