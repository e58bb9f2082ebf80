#include "sql/context/prepared_statement.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/context/changed_result_type.h"
#include "sql/parser/preprocessor.h"
#include "sql/planner/planner.h"
#include "txn/conflict_error.h"

namespace quorate {

Result<std::shared_ptr<PreparedStatement>> PreparedStatement::create(
    // NOLINTNEXTLINE(performance-unnecessary-value-param): the check misses moves into make_shared.
    std::shared_ptr<ParsedStatement> statement, SessionContext& context) {
  if (const ast::Query* query = statement->find_parameterized_table_query()) {
    // This plan only gives the parameter types. Each execution plans the query again.
    const auto plan = TRY(plan_query(*query, context, statement->get_declared_types()));
    auto prepared = std::make_shared<PreparedStatement>(std::move(statement), nullptr);
    prepared->parameter_types_ = plan->parameter_types;
    return prepared;
  }
  std::shared_ptr<CachedPlan> plan;
  if (statement->has_plan()) plan = TRY(statement->get_plan(context, context.get_catalog()));
  std::weak_ptr<PreparedStatement>& latest = statement->latest_preparation;
  std::shared_ptr<PreparedStatement> prepared = latest.lock();
  if (!prepared || prepared->plan_ != plan) {
    prepared = std::make_shared<PreparedStatement>(std::move(statement), std::move(plan));
    latest = prepared;
  }
  return prepared;
}

PreparedStatement::PreparedStatement(std::shared_ptr<ParsedStatement> statement,
                                     std::shared_ptr<CachedPlan> plan)
    : parsed_(std::move(statement)),
      plan_(std::move(plan)),
      parameter_types_(plan_ ? plan_->plan->parameter_types : parsed_->get_declared_types()) {}

Result<std::shared_ptr<CachedPlan>> PreparedStatement::get_current_plan(SessionContext& context,
                                                                        bool may_change_columns) {
  if (plan_->catalog.get() == context.catalog &&
      plan_->search_path == context.get_session_search_path()) [[likely]] {
    return plan_;
  }
  // Planning again could give a literal such as 'today' another value.
  if (!plan_->is_shareable && plan_->search_path == context.get_session_search_path()) {
    if (auto reused = try_reuse_plan(*plan_, context.get_catalog()))
      return plan_ = std::move(reused);
  }
  // Planning can suspend, and another session can then replace plan_.
  const std::shared_ptr<const CachedPlan> old_cached_plan = plan_;
  const Plan& old_plan = *old_cached_plan->plan;
  std::shared_ptr<CachedPlan> plan =
      parsed_->get_plan(context, context.get_catalog()).value_or(nullptr);
  if (!old_plan.literal_casts.empty() || (plan && !plan->plan->literal_casts.empty())) {
    if (!plan) plan = TRY(parsed_->get_plan(context, context.get_catalog()));
    // The caller has converted the literals for old_plan.
    if (plan->plan->parameter_types != old_plan.parameter_types ||
        !std::ranges::equal(plan->plan->literal_casts, old_plan.literal_casts, {},
                            &plan::LiteralCast::source_index, &plan::LiteralCast::source_index)) {
      return make_conflict_error("a concurrent schema change");
    }
  } else if (!plan || plan->plan->parameter_types != old_plan.parameter_types) {
    plan = TRY(parsed_->create_plan(context, context.get_catalog(), old_plan.parameter_types));
  }
  if (!std::ranges::equal(plan->plan->columns, old_plan.columns,
                          [](const ResultColumn& left, const ResultColumn& right) {
                            return left.name == right.name && left.type == right.type;
                          })) {
    if (may_change_columns) return plan;
    return make_error(ErrorCode::kFeatureNotSupported, "{}", kChangedResultTypeMessage);
  }
  // Other sessions can hold this statement only if plan_ is shareable.
  if (plan->is_shareable || !plan_->is_shareable) plan_ = plan;
  return plan;
}

const std::shared_ptr<PreparedStatement>* PreparedStatementSet::find_statement(
    std::string_view name) const {
  if (name.empty()) return unnamed_ ? &unnamed_ : nullptr;
  const auto entry = named_->find(absl::string_view(name.data(), name.size()));
  return entry == named_->end() ? nullptr : &entry->second;
}

Result<std::shared_ptr<PreparedStatement>> PreparedStatementSet::get_statement(
    std::string_view name) const {
  if (const auto* statement = find_statement(name)) return *statement;
  return make_error(ErrorCode::kInvalidSqlStatementName,
                    R"(prepared statement "{}" does not exist)", name);
}

Result<void> PreparedStatementSet::add_statement(std::string_view name,
                                                 std::shared_ptr<PreparedStatement> statement,
                                                 std::string_view text) {
  if (name.empty()) {
    unnamed_ = std::move(statement);
    return {};
  }
  if (unacknowledged_names_.contains(std::string(name))) remove_statement(name);
  if (find_statement(name) != nullptr) {
    return make_error(ErrorCode::kDuplicatePreparedStatement,
                      R"(prepared statement "{}" already exists)", name);
  }
  TRY(reserve_memory(*statement, text));
  record_change(name, statement.get());
  get_unshared_map().emplace(name, std::move(statement));
  share_equal_map();
  return {};
}

Result<void> PreparedStatementSet::reserve_memory(PreparedStatement& statement,
                                                  std::string_view text) {
  constexpr std::size_t kMaxBytes = std::size_t{1} << 30U;
  constexpr std::size_t kBytesPerStatement = 2048;
  constexpr std::size_t kBytesPerToken = 256;
  if (statement.estimated_bytes == 0) {
    // The syntax tree and the plan each have a copy of a literal. Any one statement fits.
    statement.estimated_bytes = std::min(
        kBytesPerStatement + (TRY(count_tokens(text)) * kBytesPerToken) + (2 * text.size()),
        kMaxBytes / 4);
  }
  const std::shared_ptr<const std::string>& source = statement.get_parsed().get_source();
  reserved_bytes_ +=
      statement.estimated_bytes + (last_source_.lock() == source ? 0 : source->size());
  last_source_ = source;
  if (reserved_bytes_ <= kMaxBytes) return {};
  absl::flat_hash_set<const std::string*> sources = {source.get()};
  reserved_bytes_ = statement.estimated_bytes + source->size();
  for (const auto& [name, other] : *named_) {
    const std::string* const other_source = other->get_parsed().get_source().get();
    reserved_bytes_ +=
        other->estimated_bytes + (sources.insert(other_source).second ? other_source->size() : 0);
  }
  if (reserved_bytes_ <= kMaxBytes || named_->empty()) return {};
  return make_error(ErrorCode::kOutOfMemory,
                    "the prepared statements of the session would take more than {} MiB; "
                    "deallocate some",
                    kMaxBytes >> 20U);
}

void PreparedStatementSet::remove_statement(std::string_view name) {
  if (name.empty()) {
    unnamed_.reset();
  } else {
    record_change(name, nullptr);
    get_unshared_map().erase(std::string(name));
    unacknowledged_names_.erase(std::string(name));
  }
}

void PreparedStatementSet::remove_named_statements() {
  for (const auto& [name, statement] : *named_) {
    record_change(name, nullptr);
  }
  named_ = std::make_shared<Map>();
  unacknowledged_names_.clear();
}

void PreparedStatementSet::start_undo_log() {
  has_undo_log_ = true;
  initial_unnamed_ = unnamed_;
}

void PreparedStatementSet::end_undo_log() {
  has_undo_log_ = false;
  initial_unnamed_.reset();
  undo_log_.clear();
}

void PreparedStatementSet::record_change(std::string_view name,
                                         const PreparedStatement* definition) {
  if (!has_undo_log_) return;
  const auto [entry, is_first] = undo_log_.try_emplace(std::string(name));
  if (const auto* statement = is_first ? find_statement(name) : nullptr) {
    entry->second = {.statement = *statement,
                     .was_unacknowledged = unacknowledged_names_.contains(entry->first),
                     .source = (*statement)->get_parsed().get_source()};
  }
  if (definition == nullptr) return;
  const auto previous_source =
      std::exchange(entry->second.source, definition->get_parsed().get_source());
  entry->second.is_ambiguous |= previous_source && *previous_source != *entry->second.source;
}

void PreparedStatementSet::undo_changes() {
  unnamed_ = initial_unnamed_;
  for (auto& [name, entry] : std::exchange(undo_log_, {})) {
    get_unshared_map().erase(name);
    if (entry.statement) named_->emplace(name, std::move(entry.statement));
    if (entry.was_unacknowledged) unacknowledged_names_.insert(name);
  }
}

void PreparedStatementSet::mark_changes_unacknowledged() {
  for (auto& [name, entry] : std::exchange(undo_log_, {})) {
    if (entry.is_ambiguous) {
      get_unshared_map().erase(name);
    } else if (entry.statement) {
      get_unshared_map().emplace(name, std::move(entry.statement));
    }
    if (find_statement(name) != nullptr) unacknowledged_names_.insert(name);
  }
}

PreparedStatementSet::Map& PreparedStatementSet::get_unshared_map() {
  if (named_.use_count() > 1) named_ = std::make_shared<Map>(*named_);
  return *named_;
}

// The connections of a pool prepare the same statements. One map for all of them stays in the
// processor's cache.
void PreparedStatementSet::share_equal_map() {
  if (named_->size() >= shared_->statement_maps_by_size.size()) return;
  std::weak_ptr<Map>& latest = shared_->statement_maps_by_size[named_->size()];
  if (std::shared_ptr<Map> map = latest.lock(); map && *map == *named_) {
    named_ = std::move(map);
  } else {
    latest = named_;
  }
}

}  // namespace quorate
