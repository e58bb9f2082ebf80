#include "sql/session/simple_query.h"

#include "sql/session/batch.h"
#include "sql/session/script.h"

namespace quorate {
namespace {

bool is_interrupt(ErrorCode code) {
  return code == ErrorCode::kQueryCanceled || code == ErrorCode::kAdminShutdown;
}

class SimpleQuery final : public Batch {
 public:
  // script is that of sql, and is absent if match has a template.
  SimpleQuery(SessionState& session, std::string_view sql, const TemplateMatch& match,
              std::size_t statement_count, std::optional<Script> script)
      : Batch(session, statement_count, /*ends_transaction=*/true),
        sql_(sql),
        match_(match),
        statement_count_(statement_count),
        script_(std::move(script)) {}

 private:
  StatementEffect inspect_step(std::size_t step_index, bool /*is_first*/) override {
    const Result<std::shared_ptr<ParsedStatement>> parsed = get_statement(step_index);
    return parsed ? get_effect(**parsed) : StatementEffect::kInteractive;
  }

  Result<void> execute_step(std::size_t step_index) override {
    Result<void> result = execute_statement(step_index);
    return script_ ? script_->add_part_offset(std::move(result)) : std::move(result);
  }

  Result<std::shared_ptr<ParsedStatement>> get_statement(std::size_t step_index) {
    if (match_.query_template) return match_.query_template->get_statements()[step_index];
    return get_own_statement(step_index);
  }

  Result<std::shared_ptr<ParsedStatement>> get_own_statement(std::size_t step_index) {
    if (!script_) script_ = TRY(Script::parse_text(sql_));
    return script_->get_statement(step_index);
  }

  Result<void> execute_statement(std::size_t step_index) {
    const std::shared_ptr<ParsedStatement> parsed = TRY(get_statement(step_index));
    if (step_index == 0) first_statement_ = parsed;
    TRY(session_.context.sink.flush_if_full());
    TRY(session_.executor.check_allowed(*parsed));
    if (parsed->has_plan()) TRY(session_.transactions.acquire_snapshot());
    const std::shared_ptr<Portal> portal =
        TRY(match_.query_template && parsed->has_plan() ? bind_template(step_index)
                                                        : bind_statement(parsed));
    TRY(plan_unprepared_query(*portal));
    TRY(start_portal(*portal));
    if (portal->columns) session_.context.sink.add_row_description(*portal->columns, {});
    const std::uint64_t row_count = TRY(session_.executor.send_rows(*portal, /*row_limit=*/0));
    // Clients take the last command tag as proof of the commit.
    if (step_index + 1 == statement_count_ && session_.transactions.is_interactive()) {
      TRY(commit_implicit_transaction());
    }
    session_.executor.send_completion(*portal->tag, row_count);
    if (!is_reexecuting()) {
      session_.activity.record_success(first_statement_, sql_, portal->tag->get_count(row_count));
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
            PreparedStatement::create(TRY(get_statement(step_index)), session_.context)) {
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
    return bind_statement(TRY(get_own_statement(step_index)));
  }

  std::string_view sql_;
  const TemplateMatch& match_;
  std::size_t statement_count_;
  // With a template, absent until a statement cannot use it.
  std::optional<Script> script_;
  std::shared_ptr<ParsedStatement> first_statement_;
};

Result<void> parse_and_execute(SessionState& session, std::string_view sql) {
  const TemplateMatch match = session.context.shared.query_templates.find_template(sql);
  std::optional<Script> script;
  if (!match.query_template) script = TRY(Script::parse_text(sql));
  const std::size_t statement_count =
      script ? script->get_statement_count() : match.query_template->get_statements().size();
  session.statements.remove_statement("");
  return SimpleQuery(session, sql, match, statement_count, std::move(script)).execute();
}

}  // namespace

Result<void> execute_simple_query(SessionState& session, std::string_view sql) {
  return locate_failure(parse_and_execute(session, sql), sql);
}

}  // namespace quorate
