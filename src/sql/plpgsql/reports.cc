#include "sql/plpgsql/reports.h"

#include <algorithm>
#include <set>

#include "base/raised_error.h"
#include "sql/parser/plpgsql_parser.h"

namespace quorate::plpgsql {
namespace {

std::string& select_text_field(ErrorFields& report, ReportField field) {
  switch (field) {
    case ReportField::kDetail:
      return report.detail;
    case ReportField::kHint:
      return report.hint;
    case ReportField::kColumnName:
      return report.column_name;
    case ReportField::kConstraintName:
      return report.constraint_name;
    case ReportField::kContext:
      return report.context;
    default:
      return report.message;
  }
}

// The grammar has checked that there is one argument for each placeholder.
Result<std::string> format_message(std::string_view format, std::span<const Sql> arguments,
                                   SqlRunner& sql, MemoryAccount& memory) {
  std::string message;
  for (; !format.empty(); format.remove_prefix(1)) {
    if (format.front() != '%' || format.starts_with("%%")) {
      if (format.front() == '%') format.remove_prefix(1);
      message += format.front();
      continue;
    }
    const std::string text = TRY(sql.evaluate_text(arguments.front())).value_or("<NULL>");
    TRY(memory.add_bytes(text.size()));
    message += text;
    arguments = arguments.subspan(1);
    if (message.size() > kMaxRowValueBytes) {
      return make_error(ErrorCode::kProgramLimitExceeded, "the message of RAISE exceeds {} bytes",
                        kMaxRowValueBytes);
    }
  }
  return message;
}

ErrorCode get_default_code(Raise::Level level) {
  if (level == Raise::Level::kException) return kRaiseException;
  return level == Raise::Level::kWarning ? ErrorCode::kWarning : ErrorCode::kSuccessfulCompletion;
}

}  // namespace

Result<ErrorFields> build_report(const Raise& raise, SqlRunner& sql, MemoryAccount& memory) {
  ErrorFields report{.code = raise.code};
  std::string condition_name = raise.condition_name;
  std::set<ReportField> fields;
  if (!condition_name.empty()) fields.insert(ReportField::kCode);
  if (raise.format) {
    fields.insert(ReportField::kMessage);
    report.message = TRY(format_message(*raise.format, raise.arguments, sql, memory));
  }
  for (const Raise::Option& option : raise.options) {
    std::optional<std::string> text = TRY(sql.evaluate_text(option.value));
    if (!text) return make_error(ErrorCode::kNullValueNotAllowed, "an option of RAISE is NULL");
    TRY(memory.add_bytes(text->size()));
    if (!fields.insert(option.field).second) {
      return make_error(ErrorCode::kSyntaxError, "an option of RAISE is specified twice");
    }
    if (option.field == ReportField::kCode) {
      report.code = TRY(parse_condition(*text));
      condition_name = std::move(*text);
    } else {
      select_text_field(report, option.field) = std::move(*text);
    }
  }
  if (report.code == ErrorCode::kSuccessfulCompletion) report.code = get_default_code(raise.level);
  if (!fields.contains(ReportField::kMessage)) {
    report.message = condition_name.empty() ? get_sqlstate(report.code) : condition_name;
  }
  if (raise.level == Raise::Level::kException) report.code = mark_as_raised(report.code);
  return report;
}

std::string get_report_field(ErrorFields report, ReportField field) {
  return field == ReportField::kCode ? get_sqlstate(get_reported_code(report.code))
                                     : select_text_field(report, field);
}

bool handles_error(const Handler& handler, ErrorCode code) {
  code = get_reported_code(code);
  const std::string class_code = get_sqlstate(code).substr(0, 2) + "000";
  return std::ranges::any_of(handler.conditions, [&](ErrorCode condition) {
    if (condition == ErrorCode::kSuccessfulCompletion)
      return code != kAssertFailure && code != ErrorCode::kQueryCanceled;
    return condition == code || get_sqlstate(condition) == class_code;
  });
}

}  // namespace quorate::plpgsql
