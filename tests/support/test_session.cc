#include "tests/support/test_session.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "base/check.h"
#include "base/raised_error.h"
#include "types/wire_format.h"

namespace quorate {

TestSession::TestSession(Database& database, std::vector<SettingValue> settings,
                         std::string user_name) {
  const ObjectId role_id = user_name == "quorate"
                               ? kSuperuserId
                               : database.find_role(user_name).value().value_or(RoleSchema()).id;
  auto session = Session::create(database, *this,
                                 {.user_name = std::move(user_name),
                                  .role_id = role_id,
                                  .database_name = "quorate",
                                  .settings = std::move(settings)});
  CHECK(session.has_value(), "{}", session.error()->message);
  session_ = std::move(*session);
}

Result<std::unique_ptr<TestSession>> TestSession::connect(Database& database,
                                                          const SessionOptions& options) {
  std::unique_ptr<TestSession> session(new TestSession());
  session->session_ = TRY(Session::create(database, *session, options));
  return session;
}

Transcript TestSession::execute_query(std::string_view sql) {
  return take_transcript(session_->execute_query(sql));
}

Transcript TestSession::execute_batch(const std::vector<Request>& requests, BatchEnd end) {
  return take_transcript(session_->execute_batch(requests, end));
}

void TestSession::run_statements(std::string_view sql) {
  select_rows(sql);
}

Transcript TestSession::select_rows(std::string_view sql) {
  const Result<void> result = session_->execute_query(sql);
  CHECK(result.has_value(), "{}: {}", sql, result.error()->message);
  transcript_.pop_back();
  return take_transcript(result);
}

void TestSession::add_acknowledgement(Acknowledgement acknowledgement) {
  constexpr std::array<std::string_view, 6> kNames = {
      "ParseComplete", "BindComplete", "CloseComplete", "NoData", "EmptyQuery", "PortalSuspended"};
  transcript_.emplace_back(kNames[static_cast<std::size_t>(acknowledgement)]);
}

void TestSession::add_parameter_description(std::span<const Type> types) {
  last_parameter_types.assign(types.begin(), types.end());
}

void TestSession::add_row_description(std::span<const ResultColumn> columns,
                                      FormatList /*formats*/) {
  last_columns.assign(columns.begin(), columns.end());
}

Result<void> TestSession::add_row(std::span<const Value> row, std::span<const ResultColumn> columns,
                                  FormatList /*formats*/) {
  std::vector<std::string> texts;
  for (const Value& value : row) {
    texts.push_back(value.is_null() ? "NULL"
                                    : format_value(columns[texts.size()].type.id, value,
                                                   session_->get_evaluation_context()));
  }
  transcript_.push_back(fmt::format("{}", fmt::join(texts, "|")));
  if (!withheld_from_) ++streamed_row_count;
  return {};
}

void TestSession::add_command_complete(std::string_view tag,
                                       std::optional<std::uint64_t> row_count) {
  transcript_.push_back(row_count ? fmt::format("{} {}", tag, *row_count) : std::string(tag));
  if (on_command_complete) on_command_complete(transcript_);
}

void TestSession::add_notice(NoticeSeverity severity, const ErrorFields& notice) {
  transcript_.push_back(fmt::format("{} {}",
                                    severity == NoticeSeverity::kNotice ? "NOTICE" : "WARNING",
                                    get_sqlstate(notice.code)));
}

void TestSession::begin_withholding() {
  CHECK(!withheld_from_);
  withheld_from_ = transcript_.size();
}

void TestSession::discard_withheld_output() {
  CHECK(withheld_from_);
  transcript_.resize(*withheld_from_);
}

void TestSession::end_withholding() {
  CHECK(withheld_from_);
  withheld_from_.reset();
}

CopyChannel& TestSession::get_copy_channel() {
  fail_check(__FILE__, __LINE__, "TestSession does not support COPY");
}

Transcript TestSession::take_transcript(const Result<void>& result) {
  CHECK(!withheld_from_);
  if (!result) {
    last_error = *result.error().operator->();
    last_error.code = get_reported_code(last_error.code);
    transcript_.push_back("ERROR " + get_sqlstate(last_error.code));
  }
  return std::exchange(transcript_, {});
}

}  // namespace quorate
