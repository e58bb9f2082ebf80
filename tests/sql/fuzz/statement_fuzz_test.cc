// No statement, however invalid, may reach a CHECK, crash or report an internal error. The inputs
// derive from the scripts, and from statement_kinds.sql for what no script has.
// --gtest_random_seed=N selects other mutations.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "sql/session/database.h"
#include "sql/session/session.h"
#include "tests/sql/fuzz/encoding_sink.h"
#include "tests/sql/fuzz/statement_mutator.h"
#include "tests/sql/support/script.h"
#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/memory_temporary_storage.h"

namespace quorate {
namespace {

constexpr int kMutantsPerStatement = 10;
constexpr int kMaxInterruptChecksPerStatement = 5000;
constexpr const char* kStatementKindsName = "statement_kinds";

// Prints the current input if the process aborts or faults during the object's life.
class CrashReporter {
 public:
  CrashReporter()
      : abort_handler_(std::signal(SIGABRT, report_signal)),
        fault_handler_(std::signal(SIGSEGV, report_signal)) {}
  CrashReporter(const CrashReporter&) = delete;
  CrashReporter& operator=(const CrashReporter&) = delete;
  ~CrashReporter() {
    std::signal(SIGABRT, abort_handler_);
    std::signal(SIGSEGV, fault_handler_);
  }

  static inline std::string input;

 private:
  static void report_signal(int signal_number) {
    [[maybe_unused]] const ssize_t written_bytes = write(STDERR_FILENO, input.data(), input.size());
    _exit(128 + signal_number);
  }

  sighandler_t abort_handler_;
  sighandler_t fault_handler_;
};

class StatementFuzzTest : public testing::TestWithParam<std::string> {
 protected:
  StatementFuzzTest() {
    // A mutation can make a query endless.
    writer_.on_interrupt_check = [this] {
      if (session_ && ++interrupt_check_count_ > kMaxInterruptChecksPerStatement) {
        session_->interrupt(Error({.code = ErrorCode::kQueryCanceled}));
      }
    };
  }

  // Executes the script, and before each statement calls try_variants with its tokens.
  void fuzz_script(absl::FunctionRef<void(const Tokens&)> try_variants) {
    const std::vector<ScriptStatement> script =
        read_script(GetParam() == kStatementKindsName ? QUORATE_SOURCE_DIRECTORY
                        "/tests/sql/fuzz/statement_kinds.sql"
                                                      : get_script_path(GetParam()));
    for (const ScriptStatement& statement : script) {
      mutator_.add_example(split_tokens(statement.sql));
    }
    loop_.run_on_fiber([&] {
      session_ = Session::create(database_, sink_,
                                 {.user_name = "quorate",
                                  .superuser_name = "quorate",
                                  .database_name = "quorate",
                                  .settings = {{"statement_timeout", "1s"}}})
                     .value();
      for (const ScriptStatement& statement : script) {
        try_variants(split_tokens(statement.sql));
        execute_simple_query(statement.sql);
      }
    });
  }

  // Usually undoes sql, so that the rest of the script still finds its tables.
  void try_statement(const std::string& sql) {
    const bool is_undone = mutator_.choose_index(30) != 0;
    const bool is_idle = session_->get_transaction_status() == TransactionStatus::kIdle;
    if (is_undone) execute_simple_query(is_idle ? "BEGIN" : "SAVEPOINT fuzz");
    const bool is_simple = sql.find('$') == std::string::npos && mutator_.choose_index(2) == 0;
    ++attempt_count_;
    if (is_simple ? execute_simple_query(sql) : execute_extended_query(sql)) ++success_count_;
    if (is_undone) execute_simple_query(is_idle ? "ROLLBACK" : "ROLLBACK TO fuzz; RELEASE fuzz");
  }

  StatementMutator mutator_{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))};
  int attempt_count_ = 0;
  int success_count_ = 0;

 private:
  // Returns whether request succeeds.
  bool run_request(const std::string& description, absl::FunctionRef<Result<void>()> request) {
    CrashReporter::input = "input: " + description + "\n";
    interrupt_check_count_ = 0;
    const Result<void> result = request();
    if (!result && get_sqlstate(result.error()->code).starts_with("XX")) {
      ADD_FAILURE() << description << "\n" << result.error()->message;
    }
    return result.has_value();
  }

  bool execute_simple_query(const std::string& sql) {
    return run_request(sql, [&] { return session_->execute_query(sql); });
  }

  bool execute_batch(const std::string& description, const std::vector<Request>& requests) {
    return run_request(description,
                       [&] { return session_->execute_batch(requests, BatchEnd::kSync); });
  }

  bool execute_extended_query(const std::string& sql) {
    const std::span<const TypeInfo> types = get_all_types();
    std::vector<std::uint32_t> oids;
    if (mutator_.choose_index(4) == 0)
      oids.push_back(get_oid(types[mutator_.choose_index(types.size())].id));
    std::string description = fmt::format("{} -- types: {}", sql, fmt::join(oids, ", "));
    if (!execute_batch(description, {ParseRequest{.sql = sql, .parameter_type_oids = oids},
                                     DescribeRequest{}})) {
      return false;
    }
    const std::array formats = {mutator_.choose_index(8) == 0 ? ValueFormat::kBinary
                                                              : ValueFormat::kText};
    description += formats[0] == ValueFormat::kBinary ? "; binary values:" : "; values:";
    std::vector<std::optional<std::string_view>> parameters(sink_.parameter_count);
    for (std::optional<std::string_view>& parameter : parameters) {
      if (mutator_.choose_index(5) != 0) parameter = mutator_.choose_value_text();
      description += fmt::format(" <{}>", parameter.value_or("NULL"));
    }
    return execute_batch(description,
                         {BindRequest{.parameter_formats = formats, .parameters = parameters},
                          DescribeRequest{.target = RequestTarget::kPortal},
                          ExecuteRequest{.row_limit = mutator_.choose_index(2) * 3}});
  }

  CrashReporter crash_reporter_;
  ManualEventLoop loop_;
  TestWriter writer_;
  MemoryTemporaryStorage temporary_storage_;
  Database database_{loop_, writer_, &temporary_storage_};
  EncodingSink sink_;
  std::unique_ptr<Session> session_;
  int interrupt_check_count_ = 0;
};

TEST_P(StatementFuzzTest, SurvivesAParameterInEveryPosition) {
  fuzz_script([this](const Tokens& statement) {
    for (std::size_t index = 0; index < statement.size(); ++index) {
      Tokens variant = statement;
      variant[index] = "$1";
      try_statement(join_tokens(variant));
    }
  });
}

TEST_P(StatementFuzzTest, SurvivesMutations) {
  fuzz_script([this](const Tokens& statement) {
    for (int count = 0; count < kMutantsPerStatement; ++count) {
      try_statement(join_tokens(mutator_.mutate_statement(statement)));
    }
  });
  // Statements that fail early would show little.
  EXPECT_GT(success_count_, attempt_count_ / 100);
}

std::vector<std::string> list_corpus_names() {
  std::vector<std::string> names = list_script_names();
  names.emplace_back(kStatementKindsName);
  return names;
}

INSTANTIATE_TEST_SUITE_P(Corpus, StatementFuzzTest, testing::ValuesIn(list_corpus_names()),
                         [](const auto& script) { return script.param; });

}  // namespace
}  // namespace quorate
