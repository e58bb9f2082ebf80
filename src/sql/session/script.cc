#include "sql/session/script.h"

#include <algorithm>

#include "runtime/time_slice.h"
#include "sql/parser/preprocessor.h"

namespace quorate {

Result<Script> Script::parse_text(std::string_view text) {
  Script script(text);
  if (text.size() < 2 * kMinScriptPartBytes) {
    TRY(script.load_part({.text = text}));
    script.statement_count_ = script.loaded_statements_.size();
    return script;
  }
  for (const std::string_view part_text : TRY(split_script(text))) {
    script.parts_.push_back({part_text, script.statement_count_});
    TRY(script.add_part_offset(script.load_part(script.parts_.back())));
    script.statement_count_ += script.loaded_statements_.size();
    yield_if_slice_expired();
  }
  return script;
}

Result<std::shared_ptr<ParsedStatement>> Script::get_statement(std::size_t index) {
  if (index < loaded_part_.first_statement_index ||
      index >= loaded_part_.first_statement_index + loaded_statements_.size()) {
    TRY(load_part(
        *std::prev(std::ranges::upper_bound(parts_, index, {}, &Part::first_statement_index))));
  }
  return loaded_statements_[index - loaded_part_.first_statement_index];
}

Result<void> Script::add_part_offset(Result<void> result) const {
  if (!result && result.error()->position != 0) {
    result.error()->position += static_cast<int>(loaded_part_.text.data() - text_.data());
  }
  return result;
}

Result<void> Script::load_part(const Part& part) {
  loaded_part_ = part;
  loaded_statements_.clear();
  const auto source = std::make_shared<const std::string>(part.text);
  for (ast::Statement& syntax : TRY(parse_statements(part.text))) {
    loaded_statements_.push_back(std::make_shared<ParsedStatement>(source, std::move(syntax)));
  }
  if (loaded_statements_.empty()) {
    loaded_statements_.push_back(std::make_shared<ParsedStatement>(source, std::nullopt));
  }
  return {};
}

}  // namespace quorate
