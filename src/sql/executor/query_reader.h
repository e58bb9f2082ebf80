#pragma once

#include <memory>
#include <vector>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/operator.h"

namespace quorate::executor {

// Reads the result rows of a query.
class QueryReader {
 public:
  QueryReader(Frame& frame, const plan::Query& query)
      : frame_(frame), query_(query), root_(build_operator_tree(frame, query.root)) {}

  Result<void> open() {
    is_exhausted_ = false;
    return root_->open();
  }

  // Returns false at the end, and on every later call until the next open.
  Result<bool> advance() {
    is_exhausted_ = is_exhausted_ || !TRY(root_->advance());
    if (is_exhausted_) return false;
    TRY(evaluate_row(frame_, query_.outputs, row_));
    return true;
  }

  [[nodiscard]] Row get_row() const { return row_; }

  void close() {
    is_exhausted_ = true;
    row_.clear();
    root_->close();
  }

 private:
  Frame& frame_;
  const plan::Query& query_;
  std::unique_ptr<Operator> root_;
  std::vector<Value> row_;
  bool is_exhausted_ = true;
};

}  // namespace quorate::executor
