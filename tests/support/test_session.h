#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/database.h"
#include "sql/session/session.h"

namespace quorate {

// Responses as text: "1|a|NULL" for a row, "INSERT 0 1" for a command tag, "ERROR 40001",
// "WARNING 25P01" and "NOTICE 00000" with their SQLSTATEs, and the protocol's names for
// acknowledgements. Descriptions are omitted.
using Transcript = std::vector<std::string>;

// A Session with a sink that records what a client would receive. It does not support COPY.
class TestSession final : private ResultSink {
 public:
  explicit TestSession(Database& database, std::vector<SettingValue> settings = {},
                       std::string user_name = "quorate");

  // Unlike the constructor, returns a failure. database must outlive the session.
  static Result<std::unique_ptr<TestSession>> connect(Database& database,
                                                      const SessionOptions& options);

  Transcript execute_query(std::string_view sql);
  Transcript execute_batch(const std::vector<Request>& requests, BatchEnd end = BatchEnd::kSync);

  // Both abort the test program if sql fails.
  void run_statements(std::string_view sql);
  Transcript select_rows(std::string_view sql);

  Session& get_session() { return *session_; }

  // The last failure, and the last descriptions.
  ErrorFields last_error;
  std::vector<ResultColumn> last_columns;
  std::vector<Type> last_parameter_types;
  // The number of rows that were added while output was not withheld.
  std::size_t streamed_row_count = 0;
  // Receives the responses so far, withheld ones included, after each statement.
  std::function<void(const Transcript&)> on_command_complete;

 private:
  TestSession() = default;

  void add_acknowledgement(Acknowledgement acknowledgement) override;
  void add_parameter_description(std::span<const Type> types) override;
  void add_row_description(std::span<const ResultColumn> columns, FormatList formats) override;
  Result<void> add_row(std::span<const Value> row, std::span<const ResultColumn> columns,
                       FormatList formats) override;
  void add_command_complete(std::string_view tag, std::optional<std::uint64_t> row_count) override;
  void add_notice(NoticeSeverity severity, const ErrorFields& notice) override;
  void begin_withholding() override;
  void discard_withheld_output() override;
  void end_withholding() override;
  CopyChannel& get_copy_channel() override;

  Transcript take_transcript(const Result<void>& result);

  Transcript transcript_;
  std::optional<std::size_t> withheld_from_;
  std::unique_ptr<Session> session_;
};

}  // namespace quorate
