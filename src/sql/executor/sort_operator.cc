#include <limits>

#include "sql/executor/operator.h"
#include "sql/executor/sorter.h"
#include "types/comparison.h"

namespace quorate::executor {
namespace {

bool is_sorted_after(const plan::SortKey& key, const Value& value, const Value& other) {
  if (value.is_null() != other.is_null()) return value.is_null() != key.order.nulls_first;
  const std::weak_ordering order = compare_values(key.column.type, value, other);
  return key.order.is_descending ? std::is_lt(order) : std::is_gt(order);
}

class SortOperator final : public Operator {
 public:
  SortOperator(OperatorParts parts, const plan::Sort& sort)
      : Operator(std::move(parts)), sort_(sort), sorter_(get_frame()) {
    if (sort.keys.empty()) return;
    get_input().add_early_filter(sort.keys[0].column.slot, [this] { return is_beyond_limit(); });
  }

  Result<void> open() override {
    release_resources();
    return get_input().open();
  }

  Result<bool> advance() override {
    if (!std::exchange(is_sorted_, true)) TRY(sort_.keys.empty() ? buffer_input() : read_input());
    if (!TRY(sorter_.advance())) return false;
    sorter_.store_slots(sort_.buffered_slots);
    return true;
  }

  void limit_rows(std::size_t row_count) override {
    row_limit_ = row_count;
    sorter_.set_row_limit(row_count);
  }

 private:
  void release_resources() override {
    sorter_.clear();
    is_sorted_ = false;
    rejected_key_.reset();
    row_limit_ = std::numeric_limits<std::size_t>::max();
  }

  [[nodiscard]] bool is_beyond_limit() const {
    const plan::SortKey& key = sort_.keys[0];
    return rejected_key_ &&
           is_sorted_after(key, get_frame().slots[key.column.slot], *rejected_key_);
  }

  Result<void> buffer_input() {
    while (TRY(get_input().advance())) {
      sorter_.add_key(TypeId::kInt8, Value::from_integer(0));
      sorter_.add_slots(sort_.buffered_slots);
      TRY(sorter_.finish_row());
    }
    return sorter_.sort_rows();
  }

  Result<void> read_input() {
    const Frame& frame = get_frame();
    const plan::Column& first_column = sort_.keys[0].column;
    const Value& first_key = frame.slots[first_column.slot];
    // The first key of the last row within row_limit_.
    std::optional<Value> last_key;
    for (std::size_t row_count = 1; TRY(get_input().advance()); ++row_count) {
      if (last_key && std::is_neq(compare_values(first_column.type, first_key, *last_key))) break;
      if (row_count == row_limit_ && sort_.is_first_key_ordered) last_key = first_key;
      if (is_beyond_limit()) continue;
      for (const plan::SortKey& key : sort_.keys) {
        sorter_.add_key(key.column.type, frame.slots[key.column.slot], key.order);
      }
      // An input in the order of the first key must still return the row that ends this loop.
      if (!sorter_.needs_row() && !sort_.is_first_key_ordered) rejected_key_ = first_key;
      sorter_.add_slots(sort_.buffered_slots);
      TRY(sorter_.finish_row());
    }
    return sorter_.sort_rows();
  }

  const plan::Sort& sort_;
  Sorter sorter_;
  bool is_sorted_ = false;
  std::size_t row_limit_ = 0;
  // The first key of a row that is beyond row_limit_. Testing it saves decoding and encoding rows.
  std::optional<Value> rejected_key_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Sort& sort) {
  return std::make_unique<SortOperator>(std::move(parts), sort);
}

}  // namespace quorate::executor
