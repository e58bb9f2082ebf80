#pragma once

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "sql/plan_cache/query_template.h"

namespace quorate {

// The statements of a simple query. Syntax trees take over 100 times the memory of their text, so
// only one part of a long text is parsed at a time.
class Script {
 public:
  // Fails if any statement does not parse. A text without statements has one empty statement. text
  // must outlive the result.
  static Result<Script> parse_text(std::string_view text);

  [[nodiscard]] std::size_t get_statement_count() const { return statement_count_; }

  // Can suspend.
  Result<std::shared_ptr<ParsedStatement>> get_statement(std::size_t index);

  // If result is an error of the latest statement that get_statement has returned, makes its
  // position refer to the whole text.
  [[nodiscard]] Result<void> add_part_offset(Result<void> result) const;

 private:
  struct Part {
    std::string_view text;
    std::size_t first_statement_index = 0;
  };

  explicit Script(std::string_view text) : text_(text) {}

  Result<void> load_part(const Part& part);

  std::string_view text_;
  std::size_t statement_count_ = 0;
  // Empty for a short text.
  std::vector<Part> parts_;
  Part loaded_part_;
  StatementList loaded_statements_;
};

}  // namespace quorate
