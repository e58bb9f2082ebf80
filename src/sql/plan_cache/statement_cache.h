#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/parser/parser.h"

namespace quorate {

// What a statement means for the choice between one-shot and interactive execution.
enum class StatementEffect : std::uint8_t {
  // Needs no snapshot, and can be re-executed.
  kNone,
  // Like kNone, but can give a name to another prepared statement.
  kPrepare,
  // Can change the options of a transaction that has no snapshot yet.
  kSetting,
  kBegin,
  kCommit,
  kRead,
  // Needs current data, as setval does, but writes no row that it could lose to a rival.
  kSideEffect,
  // Changes or locks rows.
  kWrite,
  // Cannot be part of a one-shot transaction.
  kInteractive,
};

// A plan with the catalog that it points into, and its executions that are not in use.
struct CachedPlan {
  std::shared_ptr<const Catalog> catalog;
  std::shared_ptr<const Plan> plan;
  SearchPath search_path;
  // What planning has read of catalog.
  std::shared_ptr<const CatalogDependencies> dependencies;
  StatementKind kind = StatementKind::kRead;
  // Equal for statements that differ only in their literals.
  std::uint64_t fingerprint = 0;
  std::vector<std::unique_ptr<Execution>> idle_executions;
  // False if a literal, such as 'today', has the value that it had for one session at one time.
  bool is_shareable = true;
};

StatementKind classify_plan(const Plan& plan);

// Returns plan for catalog, or nullptr if anything that its planning has read differs there.
std::shared_ptr<CachedPlan> try_reuse_plan(const CachedPlan& plan,
                                           const std::shared_ptr<const Catalog>& catalog);

// Borrows an execution of a plan, and closes it on destruction.
class ExecutionLease {
 public:
  explicit ExecutionLease(std::shared_ptr<CachedPlan> plan);
  ExecutionLease(const ExecutionLease&) = delete;
  ExecutionLease& operator=(const ExecutionLease&) = delete;
  ~ExecutionLease();

  Execution* operator->() const { return execution_.get(); }
  [[nodiscard]] const Plan& get_plan() const { return *plan_->plan; }

 private:
  std::shared_ptr<CachedPlan> plan_;
  std::unique_ptr<Execution> execution_;
};

class PreparedStatement;
struct StatementEntry;

// One statement and its most recent plan. Sessions share it.
class ParsedStatement {
 public:
  // source is the text that the positions of syntax refer to. Without syntax, the statement is
  // empty. declared_types can be incomplete or contain the unknown type.
  ParsedStatement(std::shared_ptr<const std::string> source, std::optional<ast::Statement> syntax,
                  std::vector<Type> declared_types = {});

  [[nodiscard]] const std::shared_ptr<const std::string>& get_source() const { return source_; }
  // Returns the part of the source that has the statement.
  [[nodiscard]] std::string_view get_text() const {
    return syntax_ ? std::string_view(*source_).substr(syntax_->offset, syntax_->length) : "";
  }
  [[nodiscard]] const std::vector<Type>& get_declared_types() const { return declared_types_; }
  // Returns what the syntax shows. resolve_effect can replace kRead.
  [[nodiscard]] StatementEffect get_effect() const { return effect_; }
  [[nodiscard]] const std::optional<ast::Statement>& get_syntax() const { return syntax_; }

  // Returns the body if it is the given alternative of ast::UtilityStatement, or nullptr.
  template <typename Body>
  [[nodiscard]] const Body* find_utility() const {
    const auto* utility = syntax_ ? std::get_if<ast::UtilityStatement>(&syntax_->body) : nullptr;
    return utility == nullptr ? nullptr : std::get_if<Body>(&utility->body);
  }

  template <typename... Bodies>
  [[nodiscard]] bool is_any_utility() const {
    return ((find_utility<Bodies>() != nullptr) || ...);
  }

  // Returns whether a transaction can be replayed after this statement has succeeded.
  [[nodiscard]] bool is_replayable() const;

  [[nodiscard]] bool is_query() const {
    return syntax_ && std::holds_alternative<ast::QueryPointer>(syntax_->body);
  }

  // True for queries, EXPLAIN and DECLARE CURSOR.
  [[nodiscard]] bool has_plan() const;
  // A CALL is a query.
  [[nodiscard]] bool is_call() const;

  // Returns the query of a CREATE TABLE AS that might have parameters, or nullptr.
  [[nodiscard]] const ast::Query* find_parameterized_table_query() const;

  // Both require has_plan, and that catalog is the owner of context.catalog. Neither suspends.
  Result<std::shared_ptr<CachedPlan>> get_plan(StatementContext& context,
                                               const std::shared_ptr<const Catalog>& catalog);
  Result<std::shared_ptr<CachedPlan>> create_plan(StatementContext& context,
                                                  const std::shared_ptr<const Catalog>& catalog,
                                                  std::span<const Type> declared_types) const;

  // Returns the effect of the plan for catalog, which includes those of views and functions.
  Result<StatementEffect> resolve_effect(StatementContext& context,
                                         const std::shared_ptr<const Catalog>& catalog);

  // For PreparedStatement::create.
  std::weak_ptr<PreparedStatement> latest_preparation;
  // For StatementRecorder::record_execution.
  std::shared_ptr<StatementEntry> statistics;

 private:
  struct ResolvedEffect {
    std::uint64_t catalog_change_count;
    SearchPath search_path;
    StatementEffect effect;
  };

  std::shared_ptr<const std::string> source_;
  std::optional<ast::Statement> syntax_;
  std::vector<Type> declared_types_;
  StatementEffect effect_;
  // Also kept for a plan that is not shareable.
  std::optional<ResolvedEffect> resolved_effect_;
  std::shared_ptr<CachedPlan> plan_;
  // The most recent plans for other search paths than that of plan_.
  absl::flat_hash_map<SearchPath, std::shared_ptr<CachedPlan>> other_plans_;
};

// The statements that the sessions of one writer have prepared, by text and parameter types.
class StatementCache {
 public:
  [[nodiscard]] static bool is_cacheable(std::string_view sql);

  // sql has at most one statement. A type OID of 0 leaves the type to inference.
  Result<std::shared_ptr<ParsedStatement>> get_statement(
      std::string_view sql, std::span<const std::uint32_t> parameter_type_oids);

 private:
  absl::flat_hash_map<std::string, std::shared_ptr<ParsedStatement>> statements_;
  std::size_t total_key_bytes_ = 0;
  std::string key_;
};

}  // namespace quorate
