#include "sql/session/simple_query.h"

#include "runtime/time_slice.h"
#include "sql/session/batch.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxRetainedPlanCount = 1024;

Result<StatementList> parse_query_text(std::string_view sql) {
  const auto source = std::make_shared<const std::string>(sql);
  StatementList statements;
  for (ast::Statement& syntax : TRY(parse_statements(sql))) {
    statements.push_back(std::make_shared<ParsedStatement>(source, std::move(syntax)));
  }
  if (statements.empty()) {
    statements.push_back(std::make_shared<ParsedStatement>(source, std::nullopt));
  }
  return statements;
}

bool is_interrupt(ErrorCode code) {
  return code == ErrorCode::kQueryCanceled || code == ErrorCode::kAdminShutdown;
}

class SimpleQuery final : public Batch {
 public:
  // statements are those of the template of match if it has one, and otherwise those of sql.
  SimpleQuery(SessionState& session, std::string_view sql, const TemplateMatch& match,
              const StatementList& statements)
      : Batch(session, statements.size(), /*ends_transaction=*/true),
        sql_(sql),
        match_(match),
        statements_(statements) {}

 private:
  StatementEffect inspect_step(std::size_t step_index, bool /*is_first*/) override {
    return get_effect(*statements_[step_index]);
  }

  Result<void> execute_step(std::size_t step_index) override {
    const std::shared_ptr<ParsedStatement>& parsed = statements_[step_index];
    TRY(session_.context.sink.flush_if_full());
    TRY(session_.executor.check_allowed(*parsed));
    if (parsed->has_plan()) TRY(session_.transactions.acquire_snapshot());
    const std::shared_ptr<Portal> portal =
        TRY(match_.query_template && parsed->has_plan() ? bind_template(step_index)
                                                        : bind_statement(parsed));
    TRY(plan_unprepared_query(*portal));
    TRY(start_portal(*portal));
    // The plans of a long script would take far more memory than its text.
    if (statements_.size() > kMaxRetainedPlanCount)
      portal->statement->share_parsed()->release_plan();
    if (portal->columns) session_.context.sink.add_row_description(*portal->columns, {});
    const std::uint64_t row_count = TRY(session_.executor.send_rows(*portal, /*row_limit=*/0));
    // Clients take the last command tag as proof of the commit.
    if (step_index + 1 == statements_.size() && session_.transactions.is_interactive()) {
      TRY(commit_implicit_transaction());
    }
    session_.executor.send_completion(*portal->tag, row_count);
    if (!is_reexecuting()) {
      session_.activity.record_success(statements_.front(), sql_,
                                       portal->tag->get_count(row_count));
    }
    return {};
  }

  Result<std::shared_ptr<Portal>> bind_statement(const std::shared_ptr<ParsedStatement>& parsed) {
    std::shared_ptr<PreparedStatement> statement = TRY(session_.executor.prepare_statement(parsed));
    if (!statement->get_parameter_types().empty()) {
      return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                        statement->get_parameter_types().size());
    }
    return session_.portals.create_portal("", std::move(statement));
  }

  Result<std::shared_ptr<Portal>> bind_template(std::size_t step_index) {
    TRY(session_.transactions.refresh_catalog());
    if (const auto statement =
            PreparedStatement::create(statements_[step_index], session_.context)) {
      std::shared_ptr<Portal> portal = TRY(session_.portals.create_portal("", *statement));
      if (match_.query_template->bind_literals(step_index, *(*statement)->get_latest_plan(),
                                               match_.literals, session_.context.evaluation,
                                               portal->parameters)) {
        return portal;
      }
    } else if (is_interrupt(statement.error()->code)) {
      return Failure(statement.error());
    }
    // Only the statement's own text gives the first of several errors, and its position.
    if (own_statements_.empty()) own_statements_ = TRY(parse_query_text(sql_));
    return bind_statement(own_statements_[step_index]);
  }

  std::string_view sql_;
  const TemplateMatch& match_;
  const StatementList& statements_;
  // Those of sql_, once a statement could not use the template.
  StatementList own_statements_;
};

Result<void> parse_and_execute(SessionState& session, std::string_view sql) {
  const TemplateMatch match = session.context.shared.query_templates.find_template(sql);
  StatementList statements;
  if (!match.query_template) statements = TRY(parse_query_text(sql));
  session.statements.remove_statement("");
  Result<void> result =
      SimpleQuery(session, sql, match,
                  match.query_template ? match.query_template->get_statements() : statements)
          .execute();
  for (; !statements.empty(); statements.pop_back()) {
    yield_if_slice_expired();
  }
  return result;
}

}  // namespace

Result<void> execute_simple_query(SessionState& session, std::string_view sql) {
  return locate_failure(parse_and_execute(session, sql), sql);
}

}  // namespace quorate
