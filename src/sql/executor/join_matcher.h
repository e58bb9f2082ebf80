#pragma once

#include "sql/evaluator/evaluator.h"
#include "sql/executor/frame.h"

namespace quorate::executor {

// The logic of each JoinKind, apart from the unmatched right rows of a full join.
class JoinMatcher {
 public:
  void restart() { is_scanning_right_ = false; }

  // Moves to the next result row. Of rows, advance_left moves to the next left row, load_candidate
  // moves to the next right row that can match it, and mark_match reports that this row did.
  template <typename Rows>
  Result<bool> advance(Frame& frame, const plan::Join& join, Rows& rows) {
    while (true) {
      if (!is_scanning_right_) {
        if (!TRY(rows.advance_left())) return false;
        has_match_ = false;
      }
      const bool is_match = TRY(load_next_match(frame, join, rows));
      is_scanning_right_ = is_match && !join.stops_at_first_match();
      if (is_match) {
        has_match_ = true;
        if (join.kind != plan::JoinKind::kAnti) return true;
      } else if (!has_match_ && join.kind != plan::JoinKind::kInner &&
                 join.kind != plan::JoinKind::kSemi) {
        frame.set_null(join.right_slots);
        return true;
      }
    }
  }

 private:
  template <typename Rows>
  static Result<bool> load_next_match(Frame& frame, const plan::Join& join, Rows& rows) {
    while (TRY(rows.load_candidate())) {
      if (!TRY(evaluate_conjuncts(frame, join.conjuncts))) continue;
      rows.mark_match();
      return true;
    }
    return false;
  }

  bool is_scanning_right_ = false;
  bool has_match_ = false;
};

}  // namespace quorate::executor
