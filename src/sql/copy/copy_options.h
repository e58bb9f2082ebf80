#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/parser/copy_ast.h"
#include "types/value_format.h"

namespace quorate {

enum class CopyFormat : std::uint8_t { kText, kCsv, kBinary };

// kMatch also compares the header with the column names.
enum class HeaderMode : std::uint8_t { kAbsent, kPresent, kMatch };

// The argument of FORCE_QUOTE, FORCE_NOT_NULL or FORCE_NULL.
struct ColumnSelection {
  std::string option_name;
  bool is_all = false;
  std::vector<std::string> names;

  [[nodiscard]] bool is_empty() const { return !is_all && names.empty(); }

  // Returns whether each of column_names is selected. Fails if a selected name is not among them.
  [[nodiscard]] Result<std::vector<bool>> resolve(std::span<const std::string> column_names) const;
};

// Validated options, with the defaults of their format.
struct CopyOptions {
  CopyFormat format = CopyFormat::kText;
  char delimiter = '\t';
  std::string null_string = "\\N";
  HeaderMode header = HeaderMode::kAbsent;
  char quote = '"';
  char escape = '"';
  ColumnSelection force_quote;
  ColumnSelection force_not_null;
  ColumnSelection force_null;
  // The iconv name of the data's encoding, or empty for UTF-8.
  std::string encoding;

  [[nodiscard]] ValueFormat get_value_format() const {
    return format == CopyFormat::kBinary ? ValueFormat::kBinary : ValueFormat::kText;
  }
};

Result<CopyOptions> resolve_copy_options(const ast::CopyStatement& statement);

}  // namespace quorate
