#include "base/check.h"
#include "sql/executor/operator.h"
#include "sql/spill/row_store.h"

namespace quorate::executor {
namespace {

// Requires that the rows of an input that is no claim are read to their end before each restart, as
// an inner or left join does.
class MemoizeOperator final : public Operator {
 public:
  MemoizeOperator(OperatorParts parts, const plan::Memoize& memoize)
      : Operator(std::move(parts)),
        memoize_(memoize),
        key_columns_(memoize.keys),
        keys_(get_frame().memory, key_columns_.types),
        rows_(get_frame().memory, memoize.buffered_slots.size()) {}

  Result<void> open() override {
    CHECK(!is_reading_input_);
    const auto [key_index, is_new] =
        TRY(keys_.insert_key(get_frame().load_slots(key_columns_.slots, scratch_row_)));
    if (is_new) {
      TRY(get_input().open());
      is_reading_input_ = true;
      if (!memoize_.is_claim) return {};
      while (is_reading_input_) {
        TRY(store_next_row());
      }
    }
    next_row_index_ = key_index == 0 ? 0 : end_row_indexes_[key_index - 1];
    end_row_index_ = end_row_indexes_[key_index];
    return {};
  }

  Result<bool> advance() override {
    if (is_reading_input_) return store_next_row();
    if (next_row_index_ == end_row_index_) return false;
    TRY(get_frame().check_for_interrupt());
    get_frame().store_slots(memoize_.buffered_slots, TRY(rows_.read_row(next_row_index_++)));
    return true;
  }

 private:
  void release_resources() override {
    keys_.clear();
    rows_.clear();
    clear_and_trim(end_row_indexes_);
    scratch_row_.clear();
    is_reading_input_ = false;
  }

  Result<bool> store_next_row() {
    is_reading_input_ = TRY(get_input().advance());
    if (is_reading_input_) {
      TRY(rows_.append_row(get_frame().load_slots(memoize_.buffered_slots, scratch_row_)));
    } else {
      end_row_indexes_.push_back(rows_.get_row_count());
    }
    return is_reading_input_;
  }

  const plan::Memoize& memoize_;
  ColumnList key_columns_;
  KeyTable keys_;
  RowStore rows_;
  // For each of keys_, the end of its consecutive rows in rows_.
  std::vector<std::size_t> end_row_indexes_;
  bool is_reading_input_ = false;
  std::size_t next_row_index_ = 0;
  std::size_t end_row_index_ = 0;
  std::vector<Value> scratch_row_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Memoize& memoize) {
  return std::make_unique<MemoizeOperator>(std::move(parts), memoize);
}

}  // namespace quorate::executor
