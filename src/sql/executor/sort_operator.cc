#include "sql/executor/operator.h"
#include "sql/executor/sorter.h"

namespace quorate::executor {
namespace {

class SortOperator final : public Operator {
 public:
  SortOperator(OperatorParts parts, const plan::Sort& sort)
      : Operator(std::move(parts)),
        sort_(sort),
        sorter_(get_frame().memory, sort.buffered_slots.size()) {}

  Result<void> open() override {
    sorter_.clear();
    next_position_ = 0;
    return get_input().open();
  }

  Result<bool> advance() override {
    if (next_position_ == 0) TRY(read_input());
    if (next_position_ == sorter_.get_row_count()) return false;
    TRY(get_frame().check_for_interrupt());
    get_frame().store_slots(sort_.buffered_slots, sorter_.get_row(next_position_++));
    return true;
  }

  void limit_rows(std::size_t row_count) override { sorter_.set_row_limit(row_count); }

 private:
  void release_resources() override { sorter_.clear(); }

  Result<void> read_input() {
    Frame& frame = get_frame();
    std::vector<Value> row;
    while (TRY(get_input().advance())) {
      for (const plan::SortKey& key : sort_.keys) {
        sorter_.add_key(key.column.type, frame.slots[key.column.slot], key.order);
      }
      TRY(sorter_.add_row(frame.load_slots(sort_.buffered_slots, row)));
    }
    return sorter_.sort_rows(*frame.context->transaction);
  }

  const plan::Sort& sort_;
  Sorter sorter_;
  std::size_t next_position_ = 0;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Sort& sort) {
  return std::make_unique<SortOperator>(std::move(parts), sort);
}

}  // namespace quorate::executor
