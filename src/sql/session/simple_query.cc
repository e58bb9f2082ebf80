#include "sql/session/simple_query.h"

#include "sql/session/batch.h"

namespace quorate {
namespace {

using StatementList = std::vector<std::shared_ptr<ParsedStatement>>;

class SimpleQuery final : public Batch {
 public:
  SimpleQuery(SessionState& session, const StatementList& statements)
      : Batch(session, statements.size(), /*ends_transaction=*/true), statements_(statements) {}

 private:
  StatementEffect inspect_step(std::size_t step_index, bool /*is_first*/) override {
    return get_effect(*statements_[step_index]);
  }

  Result<void> execute_step(std::size_t step_index) override {
    const std::shared_ptr<ParsedStatement>& parsed = statements_[step_index];
    TRY(session_.executor.check_allowed(*parsed));
    if (parsed->has_plan()) TRY(session_.transactions.acquire_snapshot());
    std::shared_ptr<PreparedStatement> statement = TRY(session_.executor.prepare_statement(parsed));
    if (!statement->get_parameter_types().empty()) {
      return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}",
                        statement->get_parameter_types().size());
    }
    const std::shared_ptr<Portal> portal =
        TRY(session_.portals.create_portal("", std::move(statement)));
    TRY(start_portal(*portal));
    if (portal->columns) session_.context.sink.add_row_description(*portal->columns, {});
    const std::uint64_t row_count = TRY(session_.executor.send_rows(*portal, /*row_limit=*/0));
    // Clients take the last command tag as proof of the commit.
    if (step_index + 1 == statements_.size() && session_.transactions.is_interactive()) {
      TRY(commit_implicit_transaction());
    }
    session_.executor.send_completion(*portal->tag, row_count);
    return {};
  }

  const StatementList& statements_;
};

Result<void> parse_and_execute(SessionState& session, std::string_view sql) {
  // The text usually contains literals, so it would only displace others from the statement cache.
  const auto source = std::make_shared<const std::string>(sql);
  StatementList statements;
  for (ast::Statement& syntax : TRY(parse_statements(sql))) {
    statements.push_back(std::make_shared<ParsedStatement>(source, std::move(syntax)));
  }
  if (statements.empty()) {
    statements.push_back(std::make_shared<ParsedStatement>(source, std::nullopt));
  }
  session.statements.remove_statement("");
  return SimpleQuery(session, statements).execute();
}

}  // namespace

Result<void> execute_simple_query(SessionState& session, std::string_view sql) {
  return locate_failure(parse_and_execute(session, sql), sql);
}

}  // namespace quorate
