#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <functional>
#include <memory>

#include "sql/executor/frame.h"

namespace quorate::executor {

class Operator;

// What an operator is built from, besides its part of the plan.
struct OperatorParts {
  Frame& frame;
  absl::InlinedVector<std::unique_ptr<Operator>, 2> inputs;
};

struct ScanEstimate {
  // Infinite if evaluate_early gives no value for a search key.
  double row_count = 0;
  // 1 is the cost of a row that is read in index order.
  double row_cost = 1;

  [[nodiscard]] double get_cost() const { return row_count * row_cost; }
};

// The iterator of one plan node. A row is the current values of the slots that the node and its
// inputs write. An input can rely on those values while it is unfinished, so an operator may
// overwrite them only if it restores them, or opens the input again, before advancing it.
class Operator {
 public:
  explicit Operator(OperatorParts parts) : frame_(parts.frame), inputs_(std::move(parts.inputs)) {}
  Operator(const Operator&) = delete;
  Operator& operator=(const Operator&) = delete;
  virtual ~Operator() = default;

  // Starts or restarts. The slots of outer queries keep their values until the next open.
  virtual Result<void> open() { return get_input().open(); }

  // Moves to the first or next row. After it has returned false, open must be called first.
  virtual Result<bool> advance() = 0;

  // Promises, between open and advance, that at most row_count rows will be read.
  virtual void limit_rows(std::size_t /*row_count*/) {}

  // Skips up to row_count rows if that is faster than reading them, and returns how many. Must come
  // between open and advance.
  virtual Result<std::size_t> skip_rows(std::size_t /*row_count*/) { return 0; }

  // Permits omitting the rows for which is_unneeded, which reads only slot, returns true. Must come
  // before the first open.
  virtual void add_early_filter(Slot /*slot*/, const std::function<bool()>& /*is_unneeded*/) {}

  // The next three require that the chain of first inputs ends at a table scan.

  // Estimates what that scan would read if it were opened now. open must precede the next advance.
  virtual Result<ScanEstimate> estimate_first_scan() { return get_input().estimate_first_scan(); }

  // Like estimate_first_scan, for the rows of its whole index.
  virtual Result<double> estimate_first_table() { return get_input().estimate_first_table(); }

  // Until the next open, that scan ends after row_count rows, whether or not they pass its filter.
  virtual void truncate_first_scan(std::size_t row_count) {
    get_input().truncate_first_scan(row_count);
  }

  // Ends a run: frees cursors and buffered rows in the whole tree.
  void close() {
    release_resources();
    for (const std::unique_ptr<Operator>& input : inputs_) {
      input->close();
    }
  }

 protected:
  virtual void release_resources() {}

  [[nodiscard]] Frame& get_frame() const { return frame_; }
  [[nodiscard]] Operator& get_input(std::size_t index = 0) const { return *inputs_[index]; }
  [[nodiscard]] std::size_t get_input_count() const { return inputs_.size(); }

 private:
  Frame& frame_;
  absl::InlinedVector<std::unique_ptr<Operator>, 2> inputs_;
};

inline OperatorParts make_parts(Frame& frame, std::unique_ptr<Operator> input) {
  OperatorParts parts{.frame = frame};
  parts.inputs.push_back(std::move(input));
  return parts;
}

// frame and root must outlive the result.
std::unique_ptr<Operator> build_operator_tree(Frame& frame, const plan::Node& root);

// If root is a scan of a clustered index, or a Filter on one, returns one operator that decodes a
// column only for the rows that reach its first use. Otherwise returns nullptr.
std::unique_ptr<Operator> make_filtering_scan(Frame& frame, const plan::Node& root);

// One for each operation.
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::ValuesScan& scan);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::TableScan& scan);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::VirtualScan& scan);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::FunctionScan& scan);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::CommonTableScan& scan);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Filter& filter);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Project& project);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Join& join);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Aggregation& aggregation);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Distinct& distinct);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Window& window);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Sort& sort);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Limit& limit);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Append& append);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Choice& choice);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::SetOperation& operation);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::RecursiveUnion& operation);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::With& with);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Lock& lock);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::RowNumber& number);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Memoize& memoize);
std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Modify& modify);

}  // namespace quorate::executor
