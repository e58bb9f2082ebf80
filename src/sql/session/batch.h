#pragma once

#include <cstddef>
#include <string_view>

#include "sql/session/session_state.h"

namespace quorate {

// Everything that a client sent before it started to wait: the statements of a simple query, or
// the requests of the extended protocol up to Sync or Flush. Each of them is a step.
class Batch {
 public:
  // ends_transaction says that an implicit transaction commits after the last step.
  Batch(SessionState& session, std::size_t step_count, bool ends_transaction)
      : session_(session), step_count_(step_count), ends_transaction_(ends_transaction) {}
  virtual ~Batch() = default;

  // Executes the steps up to the first failure. Each writing or serializable transaction that lies
  // wholly within the batch, apart from leading statements that need no snapshot, runs one-shot.
  Result<void> execute();

 protected:
  // Predicts the effect of a step that has not been executed. Calls come in runs of consecutive
  // steps, from the next one to be executed; is_first marks the start of a run.
  virtual StatementEffect inspect_step(std::size_t step_index, bool is_first) = 0;

  virtual Result<void> execute_step(std::size_t step_index) = 0;

  // Called if the one-shot transaction from step begin on has failed before its first execution.
  virtual void prepare_first_statement(std::size_t /*begin*/) {}
  [[nodiscard]] virtual bool replaces_unnamed_statement(std::size_t /*begin*/,
                                                        std::size_t /*end*/) const {
    return false;
  }

  StatementEffect get_effect(ParsedStatement& statement);

  // Declares that the inspected step may start a query, although its effect is kNone.
  void expect_further_query() { has_further_query_ = true; }

  // Call for an unnamed portal that starts next, and whose columns the client does not know yet. A
  // schema change since its preparation may then change them.
  Result<void> plan_unprepared_query(Portal& portal);

  // The statement timeout covers the steps up to the one that executes the statement.
  void restart_timer_at_next_step() { ++statement_index_; }

  Result<void> start_portal(Portal& portal);

  // Does nothing inside a transaction block, or if the batch does not end its transaction.
  // Continues execute_one_shot after ExecutionState::needs_statement_snapshots.
  Result<void> repeat_interactively(std::size_t begin, std::size_t end);
  Result<void> commit_implicit_transaction();

  // Leaves an implicit transaction open after the last step.
  void keep_transaction_open() { ends_transaction_ = false; }

  [[nodiscard]] bool is_reexecuting() const { return is_reexecuting_; }

  SessionState& session_;

 private:
  // Steps that are executed in the same way.
  struct Segment {
    std::size_t end = 0;
    bool is_one_shot = false;
    // The segment is one statement, which is a whole implicit transaction.
    bool is_standalone = false;
    // The segment is a whole implicit transaction whose plans show no write. With several
    // queries, they show no side effect either.
    bool has_only_queries = false;
  };

  void start_statement_timer();
  Segment find_segment(std::size_t begin);
  // Both return the strongest of kRead, kSideEffect and kWrite among the plans of their steps.
  StatementEffect inspect_plans(std::size_t begin, std::size_t end);
  StatementEffect inspect_implicit_transaction(std::size_t begin, std::size_t query_count);
  Result<void> execute_steps(std::size_t begin, std::size_t end);
  Result<void> execute_one_shot(std::size_t begin, std::size_t end);

  std::size_t step_count_;
  bool ends_transaction_;
  bool is_standalone_ = false;
  bool is_reexecuting_ = false;
  std::size_t statement_index_ = 0;
  // The timer has been started for this many statements. A re-execution does not repeat that.
  std::size_t timed_statement_count_ = 0;
  bool has_further_query_ = false;
  // Set during inspect_plans.
  bool inspects_plans_ = false;
  // An inspected step is a PREPARE, so the target of a later EXECUTE is unknown.
  bool may_redefine_statements_ = false;
};

// Converts the position of a failure from bytes to characters of sql.
Result<void> locate_failure(Result<void> result, std::string_view sql);

}  // namespace quorate
