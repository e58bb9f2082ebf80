#include "sql/evaluator/evaluator.h"
#include "sql/executor/join_matcher.h"
#include "sql/executor/join_table.h"
#include "sql/executor/operator.h"
#include "sql/executor/partitioner.h"
#include "sql/executor/sorter.h"

namespace quorate::executor {
namespace {

using plan::JoinKind;

class NestedLoopJoin final : public Operator {
 public:
  NestedLoopJoin(OperatorParts parts, const plan::Join& join)
      : Operator(std::move(parts)), join_(join) {}

  Result<void> open() override {
    matcher_.restart();
    if (join_.closes_right_input) get_input(1).close();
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

std::vector<TypeId> list_key_types(const plan::Join& join) {
  std::vector<TypeId> types(join.keys.size());
  std::ranges::transform(join.keys, types.begin(), &plan::JoinKey::type);
  return types;
}

// Joins in batches, of which the first is the two inputs. If the right rows of a batch do not fit
// in memory, both of its sides are partitioned into further batches. Rows that all have one key, or
// none, are not partitioned: they are read in sequence, and so can spill within the table.
class HashJoin final : public Operator {
 public:
  HashJoin(OperatorParts parts, const plan::Join& join)
      : Operator(std::move(parts)),
        join_(join),
        key_types_(list_key_types(join)),
        table_(get_frame().memory, key_types_, join.right_slots.size()),
        key_(join.keys.size()) {}

  Result<void> open() override {
    if (!join_.is_right_invariant || join_.kind == JoinKind::kFull || batch_) release_resources();
    restart_batch();
    left_position_ = 0;
    return get_input().open();
  }

  Result<bool> advance() override {
    if (!batch_) {
      if (TRY(advance_in_batch())) return true;
      if (!batch_) return false;
      if (join_.is_ordered) TRY(sort_results());
    }
    if (!sorted_results_) return advance_in_partitions();
    if (!TRY(sorted_results_->advance())) return false;
    sorted_results_->store_slots(join_.left_slots);
    sorted_results_->store_slots(join_.right_slots);
    return true;
  }

  Result<bool> advance_left() {
    if (!TRY(read_left_row())) return false;
    is_searching_ = !is_built_ && !batch_ && TRY(is_search_cheaper());
    if (is_searching_) {
      search_cost_ += kCostPerSearch;
      TRY(get_input(2).open());
      return true;
    }
    // The table is built only when a row needs it, so that an empty left input costs nothing.
    if (!is_built_) TRY(build_table());
    if (!right_partitions_.empty()) {
      TRY(split_batch(/*has_left_row=*/true));
      return false;
    }
    next_row_ = table_.find_first_row(key_);
    return true;
  }

  Result<bool> load_candidate() {
    if (is_searching_) return advance_search();
    if (next_row_ == kNoRow) return false;
    current_row_ = std::exchange(next_row_, table_.get_next_row(next_row_));
    if (next_row_ != kNoRow) TRY(get_frame().check_for_interrupt());
    get_frame().store_slots(join_.right_slots, TRY(table_.read_row(current_row_)));
    return true;
  }

  void mark_match() {
    if (join_.kind == JoinKind::kFull) table_.mark_match(current_row_);
  }

 private:
  static constexpr std::uint32_t kNoRow = JoinTable::kNoRow;
  // In the unit of ScanEstimate.
  static constexpr double kCostPerSearch = 4;
  static constexpr double kBuildCostPerRow = 2;
  // A short statement would not recover the cost of an estimate.
  static constexpr double kMinBuildCost = 2000;

  struct Batch {
    // Each row ends with its position in the left input.
    Partition left;
    Partition right;
    // Of the Partitioner that would split it.
    unsigned level = 0;
  };

  void release_resources() override {
    clear_table();
    batch_.reset();
    pending_batches_.clear();
    right_partitions_.clear();
    sorted_results_.reset();
    search_cost_ = 0;
    build_cost_.reset();
  }

  void clear_table() {
    is_built_ = false;
    table_.clear();
  }

  void restart_batch() {
    is_left_exhausted_ = false;
    matcher_.restart();
  }

  Result<bool> is_search_cheaper() {
    if (get_input_count() < 3) return false;
    if (search_cost_ < kMinBuildCost) return true;
    if (!build_cost_) {
      const ScanEstimate scan = TRY(get_input(1).estimate_first_scan());
      build_cost_ = scan.get_cost() + (kBuildCostPerRow * scan.row_count);
    }
    return search_cost_ < *build_cost_;
  }

  Result<bool> advance_search() {
    const double initial_cost = get_frame().scan_cost;
    Result<bool> has_row = get_input(2).advance();
    search_cost_ += get_frame().scan_cost - initial_cost;
    return has_row;
  }

  Result<bool> advance_in_batch() {
    if (!is_left_exhausted_) {
      if (TRY(matcher_.advance(get_frame(), join_, *this))) return true;
      is_left_exhausted_ = true;
      next_row_ = 0;
      if (join_.kind == JoinKind::kFull && !is_built_) TRY(build_table());
      if (!right_partitions_.empty()) TRY(split_batch(/*has_left_row=*/false));
    }
    return join_.kind == JoinKind::kFull ? load_unmatched_row() : false;
  }

  Result<bool> advance_in_partitions() {
    while (!TRY(advance_in_batch())) {
      clear_table();
      if (pending_batches_.empty()) return false;
      *batch_ = std::move(pending_batches_.back());
      pending_batches_.pop_back();
      restart_batch();
    }
    return true;
  }

  Result<void> sort_results() {
    sorted_results_ = std::make_unique<Sorter>(get_frame());
    while (TRY(advance_in_partitions())) {
      sorted_results_->add_key(TypeId::kInt8, Value::from_integer(left_position_));
      sorted_results_->add_slots(join_.left_slots);
      sorted_results_->add_slots(join_.right_slots);
      TRY(sorted_results_->finish_row());
    }
    return sorted_results_->sort_rows();
  }

  Result<void> evaluate_key(Expression plan::JoinKey::* side, std::span<Value> key) const {
    for (std::size_t index = 0; index < key.size(); ++index) {
      TRY(evaluate_into(get_frame(), join_.keys[index].*side, key[index]));
    }
    return {};
  }

  // Writes the slots, key_ and left_position_.
  Result<bool> read_left_row() {
    if (!batch_) {
      if (!TRY(get_input().advance())) return false;
      ++left_position_;
      TRY(evaluate_key(&plan::JoinKey::left, key_));
      return true;
    }
    TRY(get_frame().check_for_interrupt());
    row_.resize(join_.left_slots.size() + 1);
    if (!TRY(batch_->left.read_row(key_, row_))) return false;
    get_frame().store_slots(join_.left_slots, row_);
    left_position_ = row_.back().get_integer();
    return true;
  }

  // Writes key and row_.
  Result<bool> read_right_row(std::span<Value> key) {
    if (batch_) {
      TRY(get_frame().check_for_interrupt());
      row_.resize(join_.right_slots.size());
      return batch_->right.read_row(key, row_);
    }
    if (!TRY(get_input(1).advance())) return false;
    TRY(evaluate_key(&plan::JoinKey::right, key));
    get_frame().load_slots(join_.right_slots, row_);
    return true;
  }

  [[nodiscard]] std::unique_ptr<Partitioner> create_partitioner() const {
    return std::make_unique<Partitioner>(get_frame().memory, key_types_,
                                         batch_ ? batch_->level : 0);
  }

  // Fills either table_ or right_partitions_.
  Result<void> build_table() {
    is_built_ = true;
    if (!batch_) TRY(get_input(1).open());
    const bool is_divisible = batch_ ? batch_->right.is_divisible() : !key_.empty();
    std::unique_ptr<Partitioner> partitioner;
    const auto add_row = [&](Row key, Row row) {
      return partitioner ? partitioner->add_row(key, row) : table_.add_row(key, row);
    };
    for (std::vector<Value> key(key_.size()); TRY(read_right_row(key));) {
      if (has_null(key) && join_.kind != JoinKind::kFull) continue;
      TRY(add_row(key, row_));
      if (!partitioner && is_divisible && table_.is_full()) {
        partitioner = create_partitioner();
        TRY(table_.drain_rows(add_row));
      }
    }
    if (partitioner) right_partitions_ = TRY(partitioner->finish_partitions());
    return {};
  }

  // Partitions the left rows, from the current one on, and pairs them with right_partitions_.
  Result<void> split_batch(bool has_left_row) {
    const std::unique_ptr<Partitioner> partitioner = create_partitioner();
    while (has_left_row) {
      get_frame().load_slots(join_.left_slots, row_);
      row_.push_back(Value::from_integer(left_position_));
      TRY(partitioner->add_row(key_, row_));
      has_left_row = TRY(read_left_row());
    }
    std::vector<Partition> left_partitions = TRY(partitioner->finish_partitions());
    if (!batch_) batch_ = std::make_unique<Batch>();
    for (std::size_t index = 0; index < left_partitions.size(); ++index) {
      pending_batches_.push_back({std::move(left_partitions[index]),
                                  std::move(right_partitions_[index]), batch_->level + 1});
    }
    right_partitions_.clear();
    return {};
  }

  Result<bool> load_unmatched_row() {
    next_row_ = table_.find_unmatched_row(next_row_);
    if (next_row_ == kNoRow) return false;
    TRY(get_frame().check_for_interrupt());
    get_frame().set_null(join_.left_slots);
    get_frame().store_slots(join_.right_slots, TRY(table_.read_row(next_row_++)));
    return true;
  }

  const plan::Join& join_;
  std::vector<TypeId> key_types_;
  JoinMatcher matcher_;
  JoinTable table_;
  bool is_built_ = false;
  double search_cost_ = 0;
  std::optional<double> build_cost_;

  // Of the current left row.
  bool is_searching_ = false;
  std::vector<Value> key_;
  std::int64_t left_position_ = 0;
  std::uint32_t current_row_ = kNoRow;
  std::uint32_t next_row_ = kNoRow;
  bool is_left_exhausted_ = false;

  // Null until the inputs have been partitioned.
  std::unique_ptr<Batch> batch_;
  std::vector<Batch> pending_batches_;
  // Of the current batch, until its left rows have been partitioned too.
  std::vector<Partition> right_partitions_;
  // For Join::is_ordered, the result of all partitions by left_position_.
  std::unique_ptr<Sorter> sorted_results_;
  std::vector<Value> row_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Join& join) {
  if (join.is_hashed) return std::make_unique<HashJoin>(std::move(parts), join);
  return std::make_unique<NestedLoopJoin>(std::move(parts), join);
}

}  // namespace quorate::executor
