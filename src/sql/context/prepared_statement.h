#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/context/session_context.h"

namespace quorate {

// A statement whose parameter and result types are fixed. The sessions that prepare a statement
// with the same plan share one.
class PreparedStatement {
 public:
  // Plans statement with the catalog of context, if it has a plan.
  static Result<std::shared_ptr<PreparedStatement>> create(
      std::shared_ptr<ParsedStatement> statement, SessionContext& context);

  // Use create.
  PreparedStatement(std::shared_ptr<ParsedStatement> statement, std::shared_ptr<CachedPlan> plan);

  [[nodiscard]] const ParsedStatement& get_parsed() const { return *parsed_; }
  [[nodiscard]] const std::shared_ptr<ParsedStatement>& share_parsed() const { return parsed_; }
  [[nodiscard]] std::span<const Type> get_parameter_types() const { return parameter_types_; }

  // Requires has_plan. Every later plan has the same parameter types and result columns.
  [[nodiscard]] std::shared_ptr<const Plan> get_latest_plan() const { return plan_->plan; }

  // Returns the plan for the catalog of context. Requires has_plan. A plan with other result
  // columns is an error unless may_change_columns is set, and never becomes the latest plan.
  Result<std::shared_ptr<CachedPlan>> get_current_plan(SessionContext& context,
                                                       bool may_change_columns = false);

  // For PreparedStatementSet: the estimated size without the source, or 0 before it has a name.
  std::size_t estimated_bytes = 0;

 private:
  std::shared_ptr<ParsedStatement> parsed_;
  // Any session can replace it.
  std::shared_ptr<CachedPlan> plan_;
  std::vector<Type> parameter_types_;
};

// The prepared statements of a session.
class PreparedStatementSet {
 public:
  explicit PreparedStatementSet(SharedState& shared) : shared_(&shared) {}

  // The empty name is the unnamed statement. Returns nullptr if there is no such statement.
  [[nodiscard]] const std::shared_ptr<PreparedStatement>* find_statement(
      std::string_view name) const;

  // Fails with kInvalidSqlStatementName.
  [[nodiscard]] Result<std::shared_ptr<PreparedStatement>> get_statement(
      std::string_view name) const;

  // Replaces the unnamed statement, and fails with kDuplicatePreparedStatement for another. text is
  // its definition. Fails with kOutOfMemory if the named statements would be too large.
  Result<void> add_statement(std::string_view name, std::shared_ptr<PreparedStatement> statement,
                             std::string_view text);

  void remove_statement(std::string_view name);
  void remove_named_statements();

  // Between these calls, changes can be undone, as the re-execution of a transaction requires.
  void start_undo_log();
  void end_undo_log();
  void undo_changes();
  // Call instead if the client receives no response for the changes, and so can assume either
  // state. It may use their statements or prepare them again. A name that has had two meanings is
  // removed.
  void mark_changes_unacknowledged();

 private:
  using Map = PreparedStatementMap;

  struct UndoEntry {
    // Null if there was none.
    std::shared_ptr<PreparedStatement> statement;
    bool was_unacknowledged = false;
    // The text of the latest definition, and whether an earlier one had another.
    std::shared_ptr<const std::string> source;
    bool is_ambiguous = false;
  };

  // definition is null for a removal.
  void record_change(std::string_view name, const PreparedStatement* definition);
  Result<void> reserve_memory(PreparedStatement& statement, std::string_view text);
  Map& get_unshared_map();
  void share_equal_map();

  SharedState* shared_;
  std::shared_ptr<PreparedStatement> unnamed_;
  std::shared_ptr<Map> named_ = std::make_shared<Map>();
  std::set<std::string> unacknowledged_names_;
  // An upper bound for the size of named_, which is recomputed when it exceeds the limit.
  std::size_t reserved_bytes_ = 0;
  // The source that reserved_bytes_ has last counted. The statements of a script share one.
  std::weak_ptr<const std::string> last_source_;

  bool has_undo_log_ = false;
  std::shared_ptr<PreparedStatement> initial_unnamed_;
  std::map<std::string, UndoEntry> undo_log_;
};

}  // namespace quorate
