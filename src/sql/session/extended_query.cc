#include "sql/session/extended_query.h"

#include <algorithm>
#include <map>
#include <optional>

#include "sql/session/batch.h"
#include "types/enum_type.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

// The effects of the statements, or portals, that the inspected steps will create.
class EffectMap {
 public:
  void set_effect(std::string_view name, StatementEffect effect) {
    (name.empty() ? unnamed_ : named_[name]) = effect;
  }

  [[nodiscard]] std::optional<StatementEffect> find_effect(std::string_view name) const {
    if (name.empty()) return unnamed_;
    const auto entry = named_.find(name);
    return entry == named_.end() ? std::nullopt : entry->second;
  }

 private:
  std::optional<StatementEffect> unnamed_;
  std::map<std::string_view, std::optional<StatementEffect>> named_;
};

bool is_copy_from(const ParsedStatement& statement) {
  const std::optional<ast::Statement>& syntax = statement.get_syntax();
  const auto* copy = syntax ? std::get_if<ast::CopyStatement>(&syntax->body) : nullptr;
  return copy != nullptr && copy->is_from;
}

bool is_unmodifying_query(const PreparedStatement& statement) {
  return statement.get_parsed().is_query() && is_computed_by_fetch(*statement.get_latest_plan());
}

class ExtendedQuery final : public Batch {
 public:
  ExtendedQuery(SessionState& session, std::span<const Request> requests, BatchEnd end)
      : Batch(session, requests.size(), end == BatchEnd::kSync),
        context_(session.context),
        sink_(session.context.sink),
        requests_(requests) {}

 private:
  StatementEffect inspect_step(std::size_t step_index, bool is_first) override {
    if (is_first) {
      statement_effects_ = portal_effects_ = {};
      has_inspected_prepare_ = false;
    }
    later_requests_ = requests_.subspan(step_index + 1);
    return std::visit([this](const auto& request) { return inspect_request(request); },
                      requests_[step_index]);
  }

  Result<void> execute_step(std::size_t step_index) override {
    TRY(sink_.flush_if_full());
    const auto* parse =
        step_index == 0 ? nullptr : std::get_if<ParseRequest>(&requests_[step_index - 1]);
    follows_unnamed_parse_ = parse != nullptr && parse->statement_name.empty();
    later_requests_ = requests_.subspan(step_index + 1);
    return std::visit([this](const auto& request) { return execute_request(request); },
                      requests_[step_index]);
  }

  // psycopg assumes that the Parse at the start of a pipeline succeeds.
  void prepare_first_statement(std::size_t begin) override {
    const auto* parse = std::get_if<ParseRequest>(&requests_[begin]);
    if (parse == nullptr) return;
    std::ignore = [&]() -> Result<void> {
      return session_.statements.add_statement(
          parse->statement_name,
          TRY(PreparedStatement::create(TRY(parse_statement(*parse)), context_)), parse->sql);
    }();
  }

  [[nodiscard]] bool replaces_unnamed_statement(std::size_t begin, std::size_t end) const override {
    return std::ranges::any_of(requests_.subspan(begin, end - begin), [](const Request& request) {
      const auto* parse = std::get_if<ParseRequest>(&request);
      return parse != nullptr && parse->statement_name.empty();
    });
  }

  // A one-shot transaction can wait for others before its first step is executed.
  void record_first_statement(std::string_view sql,
                              const ActivityTracker::SharedText& source = nullptr) {
    if (!session_.activity.is_active()) session_.activity.record_preparation(sql, source);
  }

  // A request that is going to fail, or that uses a portal which a re-execution could not
  // recreate, counts as kInteractive.

  StatementEffect inspect_request(const ParseRequest& request) {
    record_first_statement(request.sql);
    const Result<std::shared_ptr<ParsedStatement>> statement = parse_statement(request);
    if (!statement) return StatementEffect::kInteractive;
    statement_effects_.set_effect(request.statement_name, get_effect(**statement));
    return StatementEffect::kNone;
  }

  StatementEffect inspect_request(const BindRequest& request) {
    std::optional<StatementEffect> effect = statement_effects_.find_effect(request.statement_name);
    if (!effect) {
      const auto* statement = session_.statements.find_statement(request.statement_name);
      if (statement == nullptr) return StatementEffect::kInteractive;
      const ActivityTracker::SharedText& source = (*statement)->get_parsed().get_source();
      record_first_statement(*source, source);
      effect = get_effect(*(*statement)->share_parsed());
    }
    // A one-shot transaction commits ahead of its COMMIT, so the prediction has to be certain.
    if (has_inspected_prepare_ && !request.statement_name.empty()) {
      return StatementEffect::kInteractive;
    }
    portal_effects_.set_effect(request.portal_name, *effect);
    if (find_next_execute(request.portal_name) == nullptr) expect_further_query();
    return StatementEffect::kNone;
  }

  StatementEffect inspect_request(const ExecuteRequest& request) {
    const StatementEffect effect =
        portal_effects_.find_effect(request.portal_name).value_or(StatementEffect::kInteractive);
    has_inspected_prepare_ = has_inspected_prepare_ || effect == StatementEffect::kPrepare;
    return effect;
  }

  StatementEffect inspect_request(const CloseRequest& request) {
    const StatementEffect effect = inspect_request(DescribeRequest{request.target, request.name});
    if (request.target == RequestTarget::kPortal) {
      portal_effects_.set_effect(request.name, StatementEffect::kInteractive);
    }
    return effect;
  }

  StatementEffect inspect_request(const DescribeRequest& request) {
    return request.target == RequestTarget::kStatement || portal_effects_.find_effect(request.name)
               ? StatementEffect::kNone
               : StatementEffect::kInteractive;
  }

  Result<void> execute_request(const ParseRequest& request) {
    if (!is_reexecuting()) session_.activity.record_preparation(request.sql);
    TRY(locate_failure(prepare_statement(request), request.sql));
    sink_.add_acknowledgement(Acknowledgement::kParseComplete);
    return {};
  }

  Result<void> execute_request(const BindRequest& request) {
    std::shared_ptr<PreparedStatement> statement =
        TRY(session_.statements.get_statement(request.statement_name));
    TRY(session_.executor.check_allowed(statement->get_parsed()));
    const std::span<const Type> types = statement->get_parameter_types();
    if (request.parameters.size() != types.size()) {
      return make_error(
          ErrorCode::kProtocolViolation,
          R"(bind message supplies {} parameters, but prepared statement "{}" requires {})",
          request.parameters.size(), request.statement_name, types.size());
    }
    if (request.result_formats.size() > 1) {
      TRY(check_result_formats(request.result_formats,
                               session_.executor.describe_result(*statement)));
    }
    const std::shared_ptr<Portal> portal =
        TRY(session_.portals.create_portal(request.portal_name, std::move(statement)));
    // The previous unnamed portal can have been suspended.
    session_.transactions.resume_snapshot_renewal();
    portal->commits_at_sync = true;
    portal->creation_time = context_.evaluation.statement_timestamp;
    portal->result_formats.assign(request.result_formats.begin(), request.result_formats.end());
    if (Result<void> result = bind_parameters(request, types, *portal); !result) {
      session_.portals.close_portal(request.portal_name);
      return result;
    }
    const bool is_unprepared =
        follows_unnamed_parse_ && request.statement_name.empty() && !may_describe_statement_next();
    if (must_start_at_bind(*portal->statement, request.portal_name)) {
      TRY(locate_failure(start_at_bind(*portal, request.portal_name, is_unprepared),
                         *portal->statement->get_parsed().get_source()));
    } else if (const ExecuteRequest* execute = find_next_execute(request.portal_name);
               execute != nullptr && is_unprepared) {
      TRY(locate_failure(plan_unprepared_portal(*portal, *execute),
                         *portal->statement->get_parsed().get_source()));
    }
    sink_.add_acknowledgement(Acknowledgement::kBindComplete);
    return {};
  }

  // Its answer has the columns of the Parse, so the portal must keep them.
  [[nodiscard]] bool may_describe_statement_next() const {
    for (const Request& request : later_requests_) {
      const auto* describe = std::get_if<DescribeRequest>(&request);
      if (describe == nullptr) return false;
      if (describe->target == RequestTarget::kStatement) return true;
    }
    return later_requests_.empty();
  }

  Result<void> plan_unprepared_portal(Portal& portal, const ExecuteRequest& execute) {
    if (!can_suspend_query(portal, execute)) return plan_unprepared_query(portal);
    return session_.executor.try_defer_portal(portal, /*may_change_columns=*/true).map([](bool) {});
  }

  // Other statements can run while a named portal is suspended.
  [[nodiscard]] bool can_suspend_query(const Portal& portal, const ExecuteRequest& execute) const {
    return execute.row_limit > 0 && !execute.portal_name.empty() && !context_.is_one_shot() &&
           is_unmodifying_query(*portal.statement);
  }

  // Returns nullptr unless the next request other than a Describe executes that portal.
  [[nodiscard]] const ExecuteRequest* find_next_execute(std::string_view portal_name) const {
    const auto next = std::ranges::find_if_not(later_requests_, [](const Request& request) {
      return std::holds_alternative<DescribeRequest>(request);
    });
    const auto* execute =
        next == later_requests_.end() ? nullptr : std::get_if<ExecuteRequest>(&*next);
    return execute != nullptr && execute->portal_name == portal_name ? execute : nullptr;
  }

  // A query reads the state at its Bind, so it starts there unless its Execute follows directly.
  [[nodiscard]] bool must_start_at_bind(const PreparedStatement& statement,
                                        std::string_view portal_name) const {
    return find_next_execute(portal_name) == nullptr && is_unmodifying_query(statement);
  }

  Result<void> start_at_bind(Portal& portal, std::string_view portal_name,
                             bool may_change_columns) {
    const auto executes_portal = [&](const Request& request) {
      const auto* execute = std::get_if<ExecuteRequest>(&request);
      return execute != nullptr && execute->portal_name == portal_name;
    };
    // A one-shot transaction cannot hide its writes from a deferred query.
    const bool may_defer =
        !context_.is_one_shot() || std::ranges::none_of(later_requests_, executes_portal);
    if (may_defer && TRY(session_.executor.try_defer_portal(portal, may_change_columns))) return {};
    portal.starts_before_fetch = true;
    TRY(start_portal(portal));
    portal.rows.suspend_execution();
    return {};
  }

  Result<void> execute_request(const DescribeRequest& request) {
    StatementExecutor::Columns columns;
    FormatList formats;
    if (request.target == RequestTarget::kStatement) {
      const auto statement = TRY(session_.statements.get_statement(request.name));
      // The Bind of an unnamed statement can have planned it again, with other columns.
      if (request.name.empty() && statement->get_parsed().is_query()) {
        TRY(statement->get_current_plan(context_));
      }
      sink_.add_parameter_description(statement->get_parameter_types());
      columns = session_.executor.describe_result(*statement);
    } else {
      const std::shared_ptr<Portal> portal = TRY(session_.portals.get_portal(request.name));
      columns = portal->tag || portal->plan ? portal->columns
                                            : session_.executor.describe_result(*portal->statement);
      formats = portal->result_formats;
    }
    if (!columns) {
      sink_.add_acknowledgement(Acknowledgement::kNoData);
      return {};
    }
    TRY(check_result_formats(formats, columns));
    sink_.add_row_description(*columns, formats);
    return {};
  }

  Result<void> execute_request(const ExecuteRequest& request) {
    const std::shared_ptr<Portal> portal = TRY(session_.portals.get_portal(request.portal_name));
    const ParsedStatement& statement = portal->statement->get_parsed();
    if (!is_reexecuting()) {
      session_.activity.record_execution(*statement.get_source(), statement.get_source());
      TRY(session_.transactions.prepare_late_retry());
    }
    if (!portal->tag) {
      if (!portal->plan && can_suspend_query(*portal, request)) {
        TRY(session_.executor.check_allowed(statement));
        TRY(locate_failure(session_.executor.try_defer_portal(*portal).map([](bool) {}),
                           *statement.get_source()));
      }
      portal->starts_before_fetch = request.row_limit != 0 && !portal->snapshot &&
                                    context_.settings.get_values().waits_on_conflict &&
                                    is_unmodifying_query(*portal->statement);
      portal->is_started_by_fetch = true;
      TRY(locate_failure(start_portal(*portal), *statement.get_source()));
      // The Sync of this batch has arrived in copy-in mode, which ignores it.
      if (is_copy_from(statement)) keep_transaction_open();
    } else if (portal->columns) {
      TRY(session_.executor.check_allowed(statement));
      restart_timer_at_next_step();
    } else {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        R"(portal "{}" has already been executed)", request.portal_name);
    }
    TRY(check_result_formats(portal->result_formats, portal->columns));
    const std::uint64_t row_count = TRY(session_.executor.send_rows(*portal, request.row_limit));
    if (row_count > 0 && row_count == request.row_limit) {
      sink_.add_acknowledgement(Acknowledgement::kPortalSuspended);
    } else {
      session_.executor.send_completion(*portal->tag, row_count);
      if (!is_reexecuting()) {
        session_.activity.record_success(portal->statement->share_parsed(), *statement.get_source(),
                                         portal->tag->get_count(row_count));
      }
    }
    if (!later_requests_.empty()) session_.transactions.update_statement_timestamp();
    return {};
  }

  Result<void> execute_request(const CloseRequest& request) {
    if (request.target == RequestTarget::kStatement) {
      session_.statements.remove_statement(request.name);
    } else {
      session_.portals.close_portal(request.name);
    }
    sink_.add_acknowledgement(Acknowledgement::kCloseComplete);
    return {};
  }

  Result<std::shared_ptr<ParsedStatement>> parse_statement(const ParseRequest& request) {
    StatementCache& cache = context_.shared.statements;
    if (StatementCache::is_cacheable(request.sql)) {
      return cache.get_statement(request.sql, request.parameter_type_oids);
    }
    std::shared_ptr<ParsedStatement>& statement = large_statements_[&request];
    if (!statement) statement = TRY(cache.get_statement(request.sql, request.parameter_type_oids));
    return statement;
  }

  Result<void> prepare_statement(const ParseRequest& request) {
    if (request.statement_name.empty()) session_.statements.remove_statement("");
    std::shared_ptr<PreparedStatement> statement =
        TRY(session_.executor.prepare_statement(TRY(parse_statement(request))));
    record_described_relations(context_, *statement);
    return session_.statements.add_statement(request.statement_name, std::move(statement),
                                             request.sql);
  }

  Result<void> bind_parameters(const BindRequest& request, std::span<const Type> types,
                               Portal& portal) {
    portal.parameters.resize(types.size());
    for (std::size_t index = 0; index < types.size(); ++index) {
      const std::optional<std::string_view>& bytes = request.parameters[index];
      if (!bytes) continue;
      if (types[index].id == TypeId::kRegclass || types[index].id == TypeId::kRegtype ||
          is_user_type(types[index].id)) {
        // All rows among the parameters have the columns of one catalog.
        if (!portal.parameter_catalog) TRY(session_.transactions.refresh_catalog());
        if (is_record_type(get_scalar_type(types[index].id)))
          portal.parameter_catalog = context_.get_catalog();
      }
      Result<Value> value = get_format(request.parameter_formats, index) == ValueFormat::kText
                                ? parse_text(types[index], *bytes, context_.evaluation)
                                : parse_binary(types[index], *bytes, context_.evaluation);
      if (!value) {
        value.error()->context = fmt::format("parameter ${}", index + 1);
        return Failure(std::move(value.error()));
      }
      portal.parameters[index] = std::move(*value);
    }
    return {};
  }

  // Repeated after Bind, because the columns of FETCH and EXECUTE can change until they run.
  static Result<void> check_result_formats(FormatList formats,
                                           const StatementExecutor::Columns& columns) {
    if (!columns || formats.size() <= 1 || formats.size() == columns->size()) return {};
    return make_error(ErrorCode::kProtocolViolation,
                      "bind message has {} result formats but query has {} columns", formats.size(),
                      columns->size());
  }

  SessionContext& context_;
  ResultSink& sink_;
  std::span<const Request> requests_;
  // Those after the one that is being inspected or executed.
  std::span<const Request> later_requests_;
  EffectMap statement_effects_;
  EffectMap portal_effects_;
  // Saves parsing them again for the inspection and for each execution.
  std::map<const ParseRequest*, std::shared_ptr<ParsedStatement>> large_statements_;
  bool has_inspected_prepare_ = false;
  bool follows_unnamed_parse_ = false;
};

}  // namespace

Result<void> execute_extended_query(SessionState& session, std::span<const Request> requests,
                                    BatchEnd end) {
  return ExtendedQuery(session, requests, end).execute();
}

}  // namespace quorate
