#include <limits>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/merge_join.h"
#include "sql/executor/operator.h"

namespace quorate::executor {
namespace {

using plan::JoinKind;

class NestedLoopJoin final : public Operator {
 public:
  NestedLoopJoin(OperatorParts parts, const plan::Join& join)
      : Operator(std::move(parts)), join_(join) {}

  Result<void> open() override {
    matcher_.restart();
    return get_input().open();
  }

  Result<bool> advance() override { return matcher_.advance(get_frame(), join_, *this); }

  Result<bool> advance_left() {
    if (!TRY(get_input().advance())) return false;
    TRY(get_input(1).open());
    return true;
  }

  Result<bool> load_candidate() { return get_input(1).advance(); }
  static void mark_match() {}

 private:
  const plan::Join& join_;
  JoinMatcher matcher_;
};

// Delegates to a MergeJoin if the right input does not fit in memory. A join without keys
// reads the right rows in sequence, and so continues with rows that have spilled.
class HashJoin final : public Operator {
 public:
  HashJoin(OperatorParts parts, const plan::Join& join)
      : Operator(std::move(parts)),
        join_(join),
        memory_(get_frame().memory.create_child()),
        keys_(memory_, list_key_types(join)),
        rows_(memory_, join.right_slots.size()),
        key_(join.keys.size()) {}

  Result<void> open() override {
    if (!join_.is_right_invariant || join_.kind == JoinKind::kFull || merge_join_) {
      release_resources();
    }
    is_left_exhausted_ = false;
    matcher_.restart();
    return get_input().open();
  }

  Result<bool> advance() override {
    if (!is_left_exhausted_) {
      if (TRY(matcher_.advance(get_frame(), join_, *this))) return true;
      is_left_exhausted_ = true;
      next_row_ = 0;
      if (join_.kind == JoinKind::kFull) TRY(build_table());
      if (merge_join_) TRY(merge_join_->sort_inputs());
    }
    if (merge_join_) return merge_join_->advance();
    return join_.kind == JoinKind::kFull ? load_unmatched_row() : false;
  }

  // Passes all rows to merge_join_, if there is one.
  Result<bool> advance_left() {
    while (TRY(get_input().advance())) {
      TRY(build_table());
      TRY(evaluate_key(&plan::JoinKey::left));
      if (merge_join_) {
        TRY(merge_join_->add_left_row(key_));
        continue;
      }
      const std::optional<std::size_t> key_index = keys_.find_key(key_);
      next_row_ = key_index ? chains_[*key_index].first_row : kNoRow;
      return true;
    }
    return false;
  }

  Result<bool> load_candidate() {
    if (next_row_ == kNoRow) return false;
    current_row_ = std::exchange(next_row_, links_[next_row_].next_row);
    if (next_row_ != kNoRow) TRY(get_frame().check_for_interrupt());
    get_frame().store_slots(join_.right_slots, TRY(rows_.read_row(current_row_)));
    return true;
  }

  void mark_match() { links_[current_row_].is_matched = true; }

 private:
  static constexpr std::uint32_t kNoRow = std::numeric_limits<std::uint32_t>::max();

  // The rows that have one key, in input order.
  struct Chain {
    std::uint32_t first_row;
    std::uint32_t last_row;
  };

  struct Link {
    std::uint32_t next_row = kNoRow;
    bool is_matched = false;
  };

  void release_resources() override {
    is_built_ = false;
    merge_join_.reset();
    clear_table();
  }

  void clear_table() {
    keys_.clear();
    rows_.clear();
    clear_and_trim(chains_);
    clear_and_trim(links_);
    memory_.release_all();
  }

  Result<void> evaluate_key(Expression plan::JoinKey::* side) {
    for (std::size_t index = 0; index < key_.size(); ++index) {
      TRY(evaluate_into(get_frame(), join_.keys[index].*side, key_[index]));
    }
    return {};
  }

  // Called only when a row is needed, so that an empty left input costs nothing.
  Result<void> build_table() {
    if (std::exchange(is_built_, true)) return {};
    TRY(get_input(1).open());
    std::vector<Value> row;
    while (TRY(get_input(1).advance())) {
      TRY(evaluate_key(&plan::JoinKey::right));
      if (has_null(key_) && join_.kind != JoinKind::kFull) continue;
      get_frame().load_slots(join_.right_slots, row);
      if (!merge_join_) {
        TRY(add_row(row));
        if (memory_.is_full() && !key_.empty()) TRY(start_merge_join());
      } else {
        TRY(has_null(key_) ? merge_join_->add_unmatchable_right_row(row)
                           : merge_join_->add_right_row(key_, row));
      }
    }
    return {};
  }

  Result<void> start_merge_join() {
    merge_join_ = std::make_unique<MergeJoin>(get_frame(), join_);
    for (std::size_t key_index = 0; key_index < chains_.size(); ++key_index) {
      for (std::uint32_t row_index = chains_[key_index].first_row; row_index != kNoRow;
           row_index = links_[row_index].next_row) {
        TRY(merge_join_->add_right_row(keys_.get_key(key_index), TRY(rows_.read_row(row_index))));
        links_[row_index].is_matched = true;
      }
    }
    for (std::size_t row_index = 0; row_index < links_.size(); ++row_index) {
      if (links_[row_index].is_matched) continue;
      TRY(merge_join_->add_unmatchable_right_row(TRY(rows_.read_row(row_index))));
    }
    clear_table();
    return {};
  }

  // A key with a NULL is in no chain, and so matches nothing.
  Result<void> add_row(Row row) {
    const auto row_index = static_cast<std::uint32_t>(links_.size());
    if (!has_null(key_)) {
      const KeyTable::Insertion key = TRY(keys_.insert_key(key_));
      if (key.is_new) {
        chains_.push_back({row_index, row_index});
      } else {
        links_[std::exchange(chains_[key.index].last_row, row_index)].next_row = row_index;
      }
    }
    links_.emplace_back();
    TRY(memory_.add_bytes(sizeof(Chain) + sizeof(Link)));
    return rows_.append_row(row);
  }

  Result<bool> load_unmatched_row() {
    while (next_row_ < links_.size() && links_[next_row_].is_matched) {
      ++next_row_;
    }
    if (next_row_ == links_.size()) return false;
    TRY(get_frame().check_for_interrupt());
    get_frame().set_null(join_.left_slots);
    get_frame().store_slots(join_.right_slots, TRY(rows_.read_row(next_row_++)));
    return true;
  }

  const plan::Join& join_;
  JoinMatcher matcher_;
  MemoryAccount memory_;
  KeyTable keys_;
  RowStore rows_;
  // One for each of keys_, and one for each of rows_.
  std::vector<Chain> chains_;
  std::vector<Link> links_;
  std::unique_ptr<MergeJoin> merge_join_;
  bool is_built_ = false;

  std::vector<Value> key_;
  std::uint32_t current_row_ = kNoRow;
  std::uint32_t next_row_ = kNoRow;
  bool is_left_exhausted_ = false;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Join& join) {
  if (join.is_hashed) return std::make_unique<HashJoin>(std::move(parts), join);
  return std::make_unique<NestedLoopJoin>(std::move(parts), join);
}

}  // namespace quorate::executor
