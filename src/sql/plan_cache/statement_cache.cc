#include "sql/plan_cache/statement_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "sql/plan/traversal.h"
#include "sql/plan_cache/plan_properties.h"
#include "sql/planner/planner.h"

namespace quorate {
namespace {

// A full cache is emptied. Statements that sessions have prepared live on without it.
constexpr std::size_t kMaxCachedStatements = 4096;
constexpr std::size_t kMaxCachedBytes = std::size_t{4} << 20U;
constexpr std::size_t kMaxIdleExecutions = 32;
constexpr std::size_t kMaxSearchPathCount = 64;

// Spares planning ahead for a command that always writes. Only a plan shows that a query does not.
bool is_writing(const ast::Query& query) {
  return query.is_modification() || !query.locking.empty() ||
         std::ranges::any_of(query.with, [](const ast::CommonTableExpression& common_table) {
           return is_writing(*common_table.query);
         });
}

StatementEffect get_plan_effect(const CachedPlan& cached) {
  using enum StatementEffect;
  const Plan& plan = *cached.plan;
  if (plan.has_writing_call() && plan.explain_mode != ExplainMode::kPlan) return kWrite;
  if (cached.kind == StatementKind::kRead)
    return assigns_transaction_id(plan) ? kSideEffect : kRead;
  return cached.kind == StatementKind::kLocking || plan.is_modifying ? kWrite : kSideEffect;
}

StatementEffect classify_utility(const ast::UtilityStatement& statement) {
  using enum StatementEffect;
  return std::visit(Overloaded{
                        [](const ast::DdlStatement&) { return kWrite; },
                        [](const ast::SetInitialSetting&) { return kWrite; },
                        [](const ast::DoBlock&) { return kWrite; },
                        [](const ast::Notify&) { return kWrite; },
                        [](const ast::LockTables&) { return kWrite; },
                        [](const ast::Listen&) { return kNone; },
                        // Refined when the prepared statement is known.
                        [](const ast::Execute&) { return kWrite; },
                        [](const ast::BeginTransaction&) { return kBegin; },
                        // AND CHAIN fails outside a block, so nothing may be committed ahead of it.
                        [](const ast::EndTransaction& end) {
                          return end.commits && !end.chains ? kCommit : kInteractive;
                        },
                        [](const ast::SetSettings&) { return kSetting; },
                        [](const ast::ShowSetting&) { return kNone; },
                        [](const ast::Prepare&) { return kPrepare; },
                        [](const ast::Deallocate&) { return kNone; },
                        [](const ast::NoOperation&) { return kNone; },
                        [](const auto&) { return kInteractive; },
                    },
                    statement.body);
}

StatementEffect classify_statement(const ast::Statement& statement) {
  using enum StatementEffect;
  return std::visit(
      Overloaded{
          [](const ast::QueryPointer& query) { return is_writing(*query) ? kWrite : kRead; },
          [](const ast::Explain& explain) { return is_writing(*explain.query) ? kWrite : kRead; },
          [](const ast::CopyStatement&) { return kInteractive; },
          [](const ast::UtilityStatement& utility) { return classify_utility(utility); },
      },
      statement.body);
}

std::uint64_t compute_fingerprint(const Plan& plan) {
  std::uint64_t fingerprint = absl::HashOf(plan.is_writing);
  for (const RelationAccess& access : plan.accesses) {
    fingerprint = absl::HashOf(fingerprint, access.id, access.command);
  }
  for (const ResultColumn& column : plan.columns) {
    fingerprint = absl::HashOf(fingerprint, column.name);
  }
  return fingerprint;
}

Failure make_parameter_type_error(std::size_t index, std::uint32_t oid) {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "the type of parameter ${} (OID {}) is not supported", index + 1, oid);
}

// Adds the base type of each domain that a client has declared by its OID.
Result<std::vector<Type>> resolve_domains(const Catalog& catalog,
                                          std::span<const Type> declared_types) {
  std::vector<Type> types(declared_types.begin(), declared_types.end());
  for (Type& type : types) {
    if (type.id != TypeId::kUnknown || !type.is_domain()) continue;
    if (!catalog.find_type_by_oid(get_oid(type.domain)))
      return make_parameter_type_error(&type - types.data(), get_oid(type.domain));
    type = catalog.get_declared_type(type.domain);
  }
  return types;
}

Result<std::shared_ptr<ParsedStatement>> parse_statement(
    std::string_view sql, std::span<const std::uint32_t> parameter_type_oids) {
  std::vector<ast::Statement> statements = TRY(parse_statements(sql));
  if (statements.size() > 1) {
    return make_error(ErrorCode::kSyntaxError,
                      "cannot insert multiple commands into a prepared statement");
  }
  std::vector<Type> types;
  for (const std::uint32_t oid : parameter_type_oids) {
    const std::optional<TypeId> type = oid == 0 ? TypeId::kUnknown : find_type_by_oid(oid);
    if (const auto id = static_cast<TypeId>(oid); get_user_type_kind(id) == UserTypeKind::kDomain) {
      types.push_back({.id = TypeId::kUnknown, .domain = id});
    } else if (type &&
               (type == TypeId::kVoid || get_type_info(*type).category != TypeCategory::kPseudo)) {
      types.push_back({*type});
    } else {
      return make_parameter_type_error(types.size(), oid);
    }
  }
  std::optional<ast::Statement> syntax;
  if (!statements.empty()) syntax = std::move(statements.front());
  auto statement = std::make_shared<ParsedStatement>(std::make_shared<const std::string>(sql),
                                                     std::move(syntax), types);
  // Only planning resolves a domain.
  const auto domain = std::ranges::find_if(types, &Type::is_domain);
  if (domain == types.end() || statement->has_plan()) return statement;
  return make_parameter_type_error(domain - types.begin(), get_oid(domain->domain));
}

}  // namespace

StatementKind classify_plan(const Plan& plan) {
  // After a write, READ COMMITTED keeps the snapshot for as long as a scan is open.
  const bool is_writing = plan.is_writing || (plan.calls_volatile_routine && plan.uses_snapshot());
  if (!is_writing || plan.explain_mode == ExplainMode::kPlan) return StatementKind::kRead;
  bool has_lock = false;
  const auto find_lock = [&](const plan::Query& query) {
    plan::visit_nodes(query.root, [&](const plan::Node& node) {
      has_lock |= node.get_if<plan::Lock>() != nullptr;
    });
  };
  find_lock(plan.query);
  std::ranges::for_each(plan.subqueries, find_lock);
  std::ranges::for_each(plan.common_tables, find_lock, &plan::CommonTable::query);
  return has_lock ? StatementKind::kLocking : StatementKind::kWrite;
}

std::shared_ptr<CachedPlan> try_reuse_plan(const CachedPlan& plan,
                                           const std::shared_ptr<const Catalog>& catalog) {
  if (!catalog->shares_dependencies(*plan.catalog, *plan.dependencies)) return nullptr;
  // The executions are not kept, because they also depend on the foreign keys of other tables.
  return std::make_shared<CachedPlan>(CachedPlan{.catalog = catalog,
                                                 .plan = plan.plan,
                                                 .search_path = plan.search_path,
                                                 .dependencies = plan.dependencies,
                                                 .kind = plan.kind,
                                                 .fingerprint = plan.fingerprint,
                                                 .is_shareable = plan.is_shareable});
}

ExecutionLease::ExecutionLease(std::shared_ptr<CachedPlan> plan) : plan_(std::move(plan)) {
  if (plan_->idle_executions.empty()) {
    execution_ = std::make_unique<Execution>(plan_->plan);
  } else {
    execution_ = std::move(plan_->idle_executions.back());
    plan_->idle_executions.pop_back();
  }
}

ExecutionLease::~ExecutionLease() {
  execution_->close();
  if (plan_->idle_executions.size() < kMaxIdleExecutions) {
    plan_->idle_executions.push_back(std::move(execution_));
  }
}

ParsedStatement::ParsedStatement(std::shared_ptr<const std::string> source,
                                 std::optional<ast::Statement> syntax,
                                 std::vector<Type> declared_types)
    : source_(std::move(source)),
      syntax_(std::move(syntax)),
      declared_types_(std::move(declared_types)),
      effect_(syntax_ ? classify_statement(*syntax_) : StatementEffect::kNone) {}

// A replay executes only the queries, each with the settings that it first had. A statement is
// listed here if that reproduces its effect, or if it has none on the transaction's data.
bool ParsedStatement::is_replayable() const {
  if (!syntax_) return true;
  // The rows of a holdable cursor are sent after the commit, too late for a comparison.
  if (const auto* cursor = find_utility<ast::DeclareCursor>()) return !cursor->is_holdable;
  if (const auto* savepoint = find_utility<ast::SavepointCommand>()) {
    return savepoint->kind != ast::SavepointCommand::Kind::kRollBack;
  }
  // The statements of DO are recorded one by one. Equal results then imply an equal control flow.
  if (is_any_utility<ast::DoBlock, ast::Notify>()) return true;
  return has_plan() ||
         is_any_utility<ast::BeginTransaction, ast::EndTransaction, ast::SetSettings,
                        ast::ShowSetting, ast::Prepare, ast::Execute, ast::Deallocate, ast::Fetch,
                        ast::CloseCursor, ast::NoOperation, ast::Listen>();
}

bool ParsedStatement::has_plan() const {
  return syntax_ && (std::holds_alternative<ast::QueryPointer>(syntax_->body) ||
                     std::holds_alternative<ast::Explain>(syntax_->body) ||
                     find_utility<ast::DeclareCursor>() != nullptr);
}

bool ParsedStatement::is_call() const {
  const auto* query = syntax_ ? std::get_if<ast::QueryPointer>(&syntax_->body) : nullptr;
  const auto* select = query == nullptr ? nullptr : std::get_if<ast::Select>(&(*query)->body);
  if (select == nullptr || select->from.empty()) return false;
  const auto* function = std::get_if<ast::TableFunction>(&select->from.front().source);
  const auto* call =
      function == nullptr ? nullptr : std::get_if<ast::FunctionCall>(&function->calls.front().node);
  return call != nullptr && call->is_procedure;
}

const ast::Query* ParsedStatement::find_parameterized_table_query() const {
  const auto* statement = find_utility<ast::DdlStatement>();
  if (statement == nullptr || source_->find('$') == std::string::npos) return nullptr;
  const auto* creation = std::get_if<ast::CreateTableAs>(&statement->body);
  return creation == nullptr ? nullptr : creation->query.get();
}

Result<StatementEffect> ParsedStatement::resolve_effect(
    StatementContext& context, const std::shared_ptr<const Catalog>& catalog) {
  if (effect_ != StatementEffect::kRead) return effect_;
  // The change count does not identify temporary objects.
  if (catalog->has_temporary_objects()) return get_plan_effect(*TRY(get_plan(context, catalog)));
  SearchPath search_path = context.get_session_search_path();
  if (!resolved_effect_ || resolved_effect_->catalog_change_count != catalog->get_change_count() ||
      resolved_effect_->search_path != search_path) [[unlikely]] {
    const StatementEffect effect = get_plan_effect(*TRY(get_plan(context, catalog)));
    resolved_effect_ = ResolvedEffect{catalog->get_change_count(), std::move(search_path), effect};
  }
  return resolved_effect_->effect;
}

Result<std::shared_ptr<CachedPlan>> ParsedStatement::get_plan(
    StatementContext& context, const std::shared_ptr<const Catalog>& catalog) {
  if (const SearchPath search_path = context.get_session_search_path();
      !plan_ || plan_->search_path != search_path) [[unlikely]] {
    if (other_plans_.size() == kMaxSearchPathCount) other_plans_.clear();
    if (plan_) other_plans_[plan_->search_path] = plan_;
    const auto entry = other_plans_.extract(search_path);
    plan_ = entry ? entry.mapped() : nullptr;
  }
  if (plan_ && plan_->catalog == catalog) return plan_;
  std::shared_ptr<CachedPlan> plan = plan_ ? try_reuse_plan(*plan_, catalog) : nullptr;
  if (!plan) plan = TRY(create_plan(context, catalog, declared_types_));
  if (plan->is_shareable) plan_ = plan;
  return plan;
}

Result<std::shared_ptr<CachedPlan>> ParsedStatement::create_plan(
    StatementContext& context, const std::shared_ptr<const Catalog>& catalog,
    std::span<const Type> declared_types) const {
  const auto dependencies = std::make_shared<CatalogDependencies>();
  auto cached =
      std::make_shared<CachedPlan>(CachedPlan{.catalog = catalog,
                                              .search_path = context.get_session_search_path(),
                                              .dependencies = dependencies});
  const Catalog traced_catalog = catalog->trace_lookups(*dependencies);
  const absl::Cleanup restore_catalog =
      [&context, original = std::exchange(context.catalog, &traced_catalog)] {
        context.catalog = original;
      };
  const std::vector<Type> parameter_types = TRY(resolve_domains(traced_catalog, declared_types));
  const std::uint64_t input_count = context.evaluation.session_dependent_input_count;
  if (const auto* explain = std::get_if<ast::Explain>(&syntax_->body)) {
    cached->plan = TRY(plan_explain(*explain, context, parameter_types));
  } else {
    const auto* cursor = find_utility<ast::DeclareCursor>();
    const ast::QueryPointer& query =
        cursor == nullptr ? std::get<ast::QueryPointer>(syntax_->body) : cursor->query;
    cached->plan = TRY(plan_query(*query, context, parameter_types));
  }
  cached->kind = classify_plan(*cached->plan);
  cached->fingerprint = compute_fingerprint(*cached->plan);
  cached->is_shareable = context.evaluation.session_dependent_input_count == input_count;
  return cached;
}

bool StatementCache::is_cacheable(std::string_view sql) {
  return sql.size() <= kMaxCachedBytes / 16;
}

Result<std::shared_ptr<ParsedStatement>> StatementCache::get_statement(
    std::string_view sql, std::span<const std::uint32_t> parameter_type_oids) {
  if (!is_cacheable(sql)) return parse_statement(sql, parameter_type_oids);
  key_.clear();
  encode_to(key_, parameter_type_oids);
  key_.append(sql);
  if (const auto entry = statements_.find(key_); entry != statements_.end()) return entry->second;

  // Parsing can suspend, and other sessions then overwrite key_.
  std::string key = key_;
  std::shared_ptr<ParsedStatement> statement = TRY(parse_statement(sql, parameter_type_oids));
  if (statements_.size() == kMaxCachedStatements || total_key_bytes_ > kMaxCachedBytes) {
    statements_.clear();
    total_key_bytes_ = 0;
  }
  total_key_bytes_ += key.size();
  statements_.emplace(std::move(key), statement);
  return statement;
}

}  // namespace quorate
