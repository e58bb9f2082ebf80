#include "tests/sql/support/local_database.h"

#include "base/raised_error.h"
#include "types/wire_format.h"

namespace quorate {

// Keeps the responses to the last statement.
class LocalDatabase::Sink final : public ResultSink {
 public:
  void add_acknowledgement(Acknowledgement /*acknowledgement*/) override {}

  void add_parameter_description(std::span<const Type> types) override {
    PostgresResult::Row& row = current.rows.emplace_back();
    for (const Type type : types) {
      row.emplace_back(std::to_string(get_oid(type.id)));
    }
  }

  void add_row_description(std::span<const ResultColumn> columns, FormatList /*formats*/) override {
    for (const ResultColumn& column : columns) {
      current.columns.push_back({column.name, get_oid(column.type.id), column.type.typmod});
    }
  }

  Result<void> add_row(std::span<const Value> row, std::span<const ResultColumn> columns,
                       FormatList /*formats*/) override {
    PostgresResult::Row& texts = current.rows.emplace_back(row.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index].is_null()) continue;
      TRY(append_text(columns[index].type.id, row[index], *context, texts[index].emplace()));
    }
    return {};
  }

  void add_command_complete(std::string_view tag, std::optional<std::uint64_t> row_count) override {
    current.command_tag = row_count ? fmt::format("{} {}", tag, *row_count) : std::string(tag);
    completed = std::exchange(current, {});
  }

  void add_notice(NoticeSeverity /*severity*/, const ErrorFields& /*notice*/) override {}
  void begin_withholding() override {}
  void discard_withheld_output() override { current = {}; }
  void end_withholding() override {}
  CopyChannel& get_copy_channel() override {
    fail_check(__FILE__, __LINE__, "COPY needs a client");
  }

  const EvaluationContext* context = nullptr;
  PostgresResult current;
  std::optional<PostgresResult> completed;
};

LocalDatabase::LocalDatabase() : sink_(std::make_unique<Sink>()) {
  Result<std::unique_ptr<Session>> session = loop_.run_on_fiber([&] {
    return Session::create(database_, *sink_, {.user_name = "quorate", .database_name = "quorate"});
  });
  CHECK(session.has_value(), "{}", session.error()->message);
  session_ = std::move(*session);
  sink_->context = &session_->get_evaluation_context();
}

LocalDatabase::~LocalDatabase() = default;

PostgresResult LocalDatabase::execute(const std::string& sql) {
  return run_request([&] { return session_->execute_query(sql); });
}

PostgresResult LocalDatabase::describe(const std::string& sql) {
  const std::array<Request, 2> requests{ParseRequest{.sql = sql}, DescribeRequest{}};
  return run_request([&] { return session_->execute_batch(requests, BatchEnd::kSync); });
}

std::vector<std::string> LocalDatabase::query_column(const std::string& sql) {
  const PostgresResult result = execute(sql);
  CHECK(result.sqlstate.empty(), "{}: {}", sql, result.error_message);
  std::vector<std::string> values;
  values.reserve(result.rows.size());
  for (const PostgresResult::Row& row : result.rows) {
    values.push_back(row.at(0).value_or("NULL"));
  }
  return values;
}

PostgresResult LocalDatabase::run_request(absl::FunctionRef<Result<void>()> request) {
  const Result<void> outcome = loop_.run_on_fiber(request);
  PostgresResult result = std::exchange(sink_->current, {});
  std::optional<PostgresResult> completed = std::exchange(sink_->completed, {});
  if (!outcome) {
    return {.sqlstate = get_sqlstate(get_reported_code(outcome.error()->code)),
            .error_message = outcome.error()->message};
  }
  return completed ? std::move(*completed) : std::move(result);
}

}  // namespace quorate
