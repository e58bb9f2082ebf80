#include "sql/copy/copy_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <string_view>
#include <utility>

#include "sql/copy/transcoder.h"

namespace quorate {
namespace {

// The options that each format accepts are a prefix of this list.
constexpr std::array<std::string_view, 11> kOptionNames = {
    "format", "freeze", "encoding",    "delimiter",      "null",      "header",
    "quote",  "escape", "force_quote", "force_not_null", "force_null"};
constexpr std::size_t kBinaryOptionCount = 3;
constexpr std::size_t kTextOptionCount = 6;

// In the text format, a backslash before one of these would not denote the character itself.
constexpr std::string_view kEscapeSequenceCharacters = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

Failure make_option_error(ErrorCode code, const ast::CopyOption& option, std::string_view problem) {
  Failure failure = make_error(code, "COPY option \"{}\" {}", option.name, problem);
  failure.value()->position = option.position;
  return failure;
}

Result<std::string> get_string(const ast::CopyOption& option) {
  if (!option.value) return make_option_error(ErrorCode::kSyntaxError, option, "requires a value");
  return *option.value;
}

Result<char> get_character(const ast::CopyOption& option) {
  const std::string value = TRY(get_string(option));
  if (value.size() != 1) {
    return make_option_error(ErrorCode::kFeatureNotSupported, option,
                             "must be a single one-byte character");
  }
  if (value[0] == '\n' || value[0] == '\r') {
    return make_option_error(ErrorCode::kInvalidParameterValue, option,
                             "cannot be newline or carriage return");
  }
  return value[0];
}

Result<bool> get_boolean(const ast::CopyOption& option) {
  const std::string value = absl::AsciiStrToLower(option.value.value_or("true"));
  if (option.column_names.empty()) {
    if (value == "true" || value == "on" || value == "1") return true;
    if (value == "false" || value == "off" || value == "0") return false;
  }
  return make_option_error(ErrorCode::kSyntaxError, option, "requires a Boolean value");
}

Result<CopyFormat> get_copy_format(const ast::CopyOption& option) {
  const std::string name = TRY(get_string(option));
  if (name == "text") return CopyFormat::kText;
  if (name == "csv") return CopyFormat::kCsv;
  if (name == "binary") return CopyFormat::kBinary;
  return make_option_error(ErrorCode::kInvalidParameterValue, option,
                           fmt::format("must be text, csv or binary, not \"{}\"", name));
}

Result<void> require_direction(const ast::CopyOption& option, bool is_from, bool must_be_from) {
  if (is_from == must_be_from) return {};
  return make_option_error(
      ErrorCode::kFeatureNotSupported, option,
      is_from ? "is available only in COPY TO" : "is available only in COPY FROM");
}

Result<HeaderMode> get_header_mode(const ast::CopyOption& option, bool is_from) {
  if (absl::AsciiStrToLower(option.value.value_or("")) != "match") {
    return TRY(get_boolean(option)) ? HeaderMode::kPresent : HeaderMode::kAbsent;
  }
  if (is_from) return HeaderMode::kMatch;
  return make_option_error(ErrorCode::kFeatureNotSupported, option, "cannot be MATCH in COPY TO");
}

Result<ColumnSelection> get_selection(const ast::CopyOption& option, bool is_from) {
  const bool is_force_quote = option.name == "force_quote";
  TRY(require_direction(option, is_from, !is_force_quote));
  ColumnSelection selection{.option_name = absl::AsciiStrToUpper(option.name),
                            .is_all = is_force_quote && option.value == "*",
                            .names = option.column_names};
  if (selection.is_empty()) {
    return make_option_error(ErrorCode::kInvalidParameterValue, option,
                             "requires a list of column names");
  }
  return selection;
}

Result<void> apply_option(const ast::CopyOption& option, bool is_from, CopyOptions& options) {
  const std::string& name = option.name;
  if (name == "freeze") {
    TRY(get_boolean(option));  // Rows carry no visibility information that could be frozen.
  } else if (name == "encoding") {
    options.encoding = TRY(resolve_encoding_name(TRY(get_string(option))));
  } else if (name == "delimiter") {
    options.delimiter = TRY(get_character(option));
  } else if (name == "null") {
    options.null_string = TRY(get_string(option));
  } else if (name == "header") {
    options.header = TRY(get_header_mode(option, is_from));
  } else if (name == "quote") {
    options.quote = TRY(get_character(option));
  } else if (name == "escape") {
    options.escape = TRY(get_character(option));
  } else if (name == "force_quote") {
    options.force_quote = TRY(get_selection(option, is_from));
  } else if (name == "force_not_null") {
    options.force_not_null = TRY(get_selection(option, is_from));
  } else if (name == "force_null") {
    options.force_null = TRY(get_selection(option, is_from));
  }
  return {};
}

Result<void> check_availability(const ast::CopyOption& option, CopyFormat format) {
  const auto index =
      static_cast<std::size_t>(std::ranges::find(kOptionNames, option.name) - kOptionNames.begin());
  if (index == kOptionNames.size()) {
    return make_option_error(ErrorCode::kSyntaxError, option, "is not recognized");
  }
  if (index >= kTextOptionCount && format != CopyFormat::kCsv) {
    return make_option_error(ErrorCode::kFeatureNotSupported, option,
                             "is available only in CSV format");
  }
  if (index >= kBinaryOptionCount && format == CopyFormat::kBinary) {
    if (option.name == "header" && !get_boolean(option).value_or(true)) return {};
    return make_option_error(
        option.name == "header" ? ErrorCode::kFeatureNotSupported : ErrorCode::kSyntaxError, option,
        "is not available in binary format");
  }
  return {};
}

Result<void> check_consistency(const CopyOptions& options) {
  const bool is_csv = options.format == CopyFormat::kCsv;
  if (options.null_string.find_first_of("\r\n") != std::string::npos) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "COPY null string cannot contain newline or carriage return");
  }
  if (!is_csv && kEscapeSequenceCharacters.find(options.delimiter) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "COPY delimiter cannot be \"{}\" in text format", options.delimiter);
  }
  if (is_csv && options.delimiter == options.quote) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "COPY delimiter and quote must be different");
  }
  if (options.null_string.find(options.delimiter) != std::string::npos ||
      (is_csv && options.null_string.find(options.quote) != std::string::npos)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "COPY null string \"{}\" must not contain the delimiter or the quote",
                      options.null_string);
  }
  return {};
}

}  // namespace

Result<std::vector<bool>> ColumnSelection::resolve(
    std::span<const std::string> column_names) const {
  std::vector<bool> is_selected(column_names.size(), is_all);
  for (const std::string& name : names) {
    const auto column = std::ranges::find(column_names, name);
    if (column == column_names.end()) {
      return make_error(ErrorCode::kInvalidColumnReference,
                        "{} column \"{}\" not referenced by COPY", option_name, name);
    }
    is_selected[static_cast<std::size_t>(column - column_names.begin())] = true;
  }
  return is_selected;
}

Result<CopyOptions> resolve_copy_options(const ast::CopyStatement& statement) {
  std::map<std::string_view, const ast::CopyOption*> options_by_name;
  for (const ast::CopyOption& option : statement.options) {
    if (!options_by_name.emplace(option.name, &option).second) {
      return make_option_error(ErrorCode::kSyntaxError, option, "is specified more than once");
    }
  }

  CopyOptions options;
  if (options_by_name.contains("format")) {
    options.format = TRY(get_copy_format(*options_by_name["format"]));
  }
  if (options.format == CopyFormat::kCsv) {
    options.delimiter = ',';
    options.null_string.clear();
  }
  for (const ast::CopyOption& option : statement.options) {
    TRY(check_availability(option, options.format));
    TRY(apply_option(option, statement.is_from, options));
  }
  if (!options_by_name.contains("escape")) options.escape = options.quote;
  TRY(check_consistency(options));
  return options;
}

}  // namespace quorate
