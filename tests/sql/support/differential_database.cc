#include "tests/sql/support/differential_database.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMaxPrintedLineCount = 30;

// The OIDs of user types differ between the two databases.
std::string format_type_oid(std::uint64_t oid) {
  return oid >= kFirstUserObjectId ? "user type" : std::to_string(oid);
}

PostgresResult format_parameter_oids(PostgresResult description) {
  for (PostgresResult::Row& row : description.rows) {
    for (std::optional<std::string>& oid : row) {
      oid = format_type_oid(std::stoul(oid.value_or("0")));
    }
  }
  return description;
}

bool has_outer_order(std::string_view sql) {
  int depth = 0;
  for (; !sql.empty(); sql.remove_prefix(1)) {
    if (sql.front() == '(') ++depth;
    if (sql.front() == ')') --depth;
    if (depth == 0 && sql.starts_with("ORDER BY")) return true;
  }
  return false;
}

// Returns the parts of result that must match, one to a line.
std::vector<std::string> list_lines(const PostgresResult& result, bool is_ordered) {
  if (!result.sqlstate.empty()) return {"ERROR " + result.sqlstate};
  std::vector<std::string> lines;
  for (const PostgresResult::Row& row : result.rows) {
    std::string& line = lines.emplace_back();
    for (const std::optional<std::string>& value : row) {
      line += value ? fmt::format("'{}' ", *value) : "NULL ";
    }
  }
  if (!is_ordered) std::ranges::sort(lines);
  std::string header = result.command_tag;
  for (const PostgresResult::Column& column : result.columns) {
    header +=
        fmt::format(" {}:{}({})", column.name, format_type_oid(column.type_oid), column.typmod);
  }
  lines.insert(lines.begin(), header);
  return lines;
}

// The counterpart of LocalDatabase::describe.
PostgresResult describe_statement(const PostgresConnection& connection, const std::string& sql) {
  using ResultPointer = std::unique_ptr<PGresult, decltype(&PQclear)>;
  const ResultPointer prepared(PQprepare(connection.get_handle(), "", sql.c_str(), 0, nullptr),
                               PQclear);
  if (const char* sqlstate = PQresultErrorField(prepared.get(), PG_DIAG_SQLSTATE)) {
    return {.sqlstate = sqlstate, .error_message = PQresultErrorMessage(prepared.get())};
  }
  const ResultPointer owner(PQdescribePrepared(connection.get_handle(), ""), PQclear);
  const PGresult* description = owner.get();
  PostgresResult result{.rows = {{}}};
  for (int index = 0; index < PQnparams(description); ++index) {
    result.rows[0].emplace_back(std::to_string(PQparamtype(description, index)));
  }
  for (int index = 0; index < PQnfields(description); ++index) {
    result.columns.push_back(
        {PQfname(description, index), PQftype(description, index), PQfmod(description, index)});
  }
  return result;
}

testing::AssertionResult compare_results(const std::string& sql, const PostgresResult& actual,
                                         const PostgresResult& expected) {
  const bool is_ordered = has_outer_order(sql);
  const std::vector<std::string> actual_lines = list_lines(actual, is_ordered);
  const std::vector<std::string> expected_lines = list_lines(expected, is_ordered);
  if (actual_lines == expected_lines) return testing::AssertionSuccess();
  const auto format_lines = [](std::span<const std::string> lines) {
    return fmt::to_string(
        fmt::join(lines.first(std::min(lines.size(), kMaxPrintedLineCount)), "\n  "));
  };
  return testing::AssertionFailure()
         << fmt::format("{}\nactual:\n  {} {}\nexpected:\n  {} {}", sql, format_lines(actual_lines),
                        actual.error_message, format_lines(expected_lines), expected.error_message);
}

}  // namespace

DifferentialDatabase::DifferentialDatabase() : reference_(PostgresServer::get_shared().connect()) {
  const PostgresResult reset =
      reference_.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET jit = off");
  CHECK(reset.sqlstate.empty(), "{}", reset.error_message);
}

testing::AssertionResult DifferentialDatabase::compare_execution(const std::string& sql) {
  expected_ = reference_.execute(sql);
  return compare_results(sql, local_.execute(sql), expected_);
}

testing::AssertionResult DifferentialDatabase::compare_description(const std::string& sql) {
  expected_ = describe_statement(reference_, sql);
  return compare_results(sql, format_parameter_oids(local_.describe(sql)),
                         format_parameter_oids(expected_));
}

}  // namespace quorate
