#include <limits>

#include "sql/executor/evaluator.h"
#include "sql/executor/operator.h"

namespace quorate::executor {
namespace {

using plan::JoinKind;

// The logic of each JoinKind. Candidates provides the right rows that can match a left row:
// find_candidates starts a sequence, load_candidate moves to its next row, and mark_match reports
// that this row matched.
template <typename Candidates>
class JoinOperator : public Operator {
 public:
  Result<void> open() override {
    is_scanning_right_ = false;
    return get_input().open();
  }

  Result<bool> advance() override {
    while (true) {
      if (!is_scanning_right_) {
        if (!TRY(get_input().advance())) return false;
        TRY(get_candidates().find_candidates());
        has_match_ = false;
      }
      const bool is_match = TRY(load_next_match());
      is_scanning_right_ =
          is_match && join_.kind != JoinKind::kSemi && join_.kind != JoinKind::kAnti;
      if (is_match) {
        has_match_ = true;
        if (join_.kind != JoinKind::kAnti) return true;
      } else if (!has_match_ && join_.kind != JoinKind::kInner && join_.kind != JoinKind::kSemi) {
        get_frame().set_null(join_.right_slots);
        return true;
      }
    }
  }

 private:
  friend Candidates;

  JoinOperator(OperatorParts parts, const plan::Join& join)
      : Operator(std::move(parts)), join_(join) {}

  Candidates& get_candidates() { return static_cast<Candidates&>(*this); }

  Result<bool> load_next_match() {
    while (TRY(get_candidates().load_candidate())) {
      if (!TRY(evaluate_conjuncts(get_frame(), join_.conjuncts))) continue;
      get_candidates().mark_match();
      return true;
    }
    return false;
  }

  const plan::Join& join_;
  bool is_scanning_right_ = false;
  bool has_match_ = false;
};

class NestedLoopJoin final : public JoinOperator<NestedLoopJoin> {
 public:
  NestedLoopJoin(OperatorParts parts, const plan::Join& join)
      : JoinOperator(std::move(parts), join) {}

  Result<void> find_candidates() { return get_input(1).open(); }
  Result<bool> load_candidate() { return get_input(1).advance(); }
  static void mark_match() {}
};

class HashJoin final : public JoinOperator<HashJoin> {
 public:
  HashJoin(OperatorParts parts, const plan::Join& join)
      : JoinOperator(std::move(parts), join),
        keys_(get_frame().memory, list_key_types(join)),
        rows_(get_frame().memory, join.right_slots.size()),
        reservation_(get_frame().memory),
        key_(join.keys.size()) {}

  Result<void> open() override {
    if (!join_.is_right_invariant || join_.kind == JoinKind::kFull) release_resources();
    is_left_exhausted_ = false;
    return JoinOperator::open();
  }

  Result<bool> advance() override {
    if (!is_left_exhausted_) {
      if (TRY(JoinOperator::advance())) return true;
      if (join_.kind != JoinKind::kFull) return false;
      is_left_exhausted_ = true;
      TRY(build_table());
      next_row_ = 0;
    }
    return load_unmatched_row();
  }

  Result<void> find_candidates() {
    TRY(build_table());
    TRY(evaluate_key(&plan::JoinKey::left));
    const std::optional<std::size_t> key_index = keys_.find_key(key_);
    next_row_ = key_index ? chains_[*key_index].first_row : kNoRow;
    return {};
  }

  Result<bool> load_candidate() {
    if (next_row_ == kNoRow) return false;
    current_row_ = std::exchange(next_row_, links_[next_row_].next_row);
    if (next_row_ != kNoRow) TRY(get_frame().check_for_interrupt());
    get_frame().store_slots(join_.right_slots, rows_.get_row(current_row_));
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

  static std::vector<TypeId> list_key_types(const plan::Join& join) {
    std::vector<TypeId> types;
    types.reserve(join.keys.size());
    for (const plan::JoinKey& key : join.keys) {
      types.push_back(key.type);
    }
    return types;
  }

  void release_resources() override {
    is_built_ = false;
    keys_.clear();
    rows_.clear();
    clear_and_trim(chains_);
    clear_and_trim(links_);
    reservation_.release_all();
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
      TRY(add_row(get_frame().load_slots(join_.right_slots, row)));
    }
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
    } else if (join_.kind != JoinKind::kFull) {
      return {};
    }
    links_.emplace_back();
    TRY(reservation_.add_bytes(sizeof(Chain) + sizeof(Link)));
    return rows_.append_row(row);
  }

  Result<bool> load_unmatched_row() {
    while (next_row_ < links_.size() && links_[next_row_].is_matched) {
      ++next_row_;
    }
    if (next_row_ == links_.size()) return false;
    TRY(get_frame().check_for_interrupt());
    get_frame().set_null(join_.left_slots);
    get_frame().store_slots(join_.right_slots, rows_.get_row(next_row_++));
    return true;
  }

  KeyTable keys_;
  RowBuffer rows_;
  // One for each of keys_, and one for each of rows_.
  std::vector<Chain> chains_;
  std::vector<Link> links_;
  MemoryReservation reservation_;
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
