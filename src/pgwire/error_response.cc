#include "pgwire/error_response.h"

#include <array>
#include <string>
#include <string_view>

#include "base/raised_error.h"
#include "sql/catalog/object_names.h"
#include "sql/context/changed_result_type.h"

namespace quorate::pgwire {
namespace {

constexpr std::array<std::string_view, 7> kSeverityNames = {"DEBUG",   "LOG",   "INFO", "NOTICE",
                                                            "WARNING", "ERROR", "FATAL"};

void append_field(char code, std::string_view value, std::string& output) {
  if (value.empty()) return;
  output.push_back(code);
  append_string(value, output);
}

}  // namespace

void add_report(MessageWriter& writer, Severity severity, const ErrorFields& report) {
  const BackendType type =
      severity < Severity::kError ? BackendType::kNoticeResponse : BackendType::kErrorResponse;
  const std::string_view severity_name = kSeverityNames.at(static_cast<std::size_t>(severity));
  writer.add_message(type, [&](std::string& output) {
    append_field('S', severity_name, output);
    append_field('V', severity_name, output);
    append_field('C', get_sqlstate(get_reported_code(report.code)), output);
    append_field('M', report.message, output);
    append_field('D', report.detail, output);
    append_field('H', report.hint, output);
    if (report.position > 0) append_field('P', std::to_string(report.position), output);
    append_field('W', report.context, output);
    // table_name is qualified, and quoted as in SQL.
    if (const auto names = split_identifiers(report.table_name, '.'); names && names->size() == 2) {
      append_field('s', names->front(), output);
      append_field('t', names->back(), output);
    }
    append_field('c', report.column_name, output);
    append_field('n', report.constraint_name, output);
    if (report.message == kChangedResultTypeMessage) {
      append_field('R', kChangedResultTypeRoutine, output);
    }
    output.push_back('\0');
  });
}

}  // namespace quorate::pgwire
