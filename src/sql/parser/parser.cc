#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>

#include <cstdlib>

#include "runtime/background.h"
#include "runtime/execution_context.h"
#include "runtime/fiber.h"
#include "sql/parser/convert.h"
#include "sql/parser/convert_routine.h"
#include "sql/parser/preprocessor.h"

namespace quorate {
namespace {

// The syntax tree of this much text takes a few milliseconds to destroy.
constexpr std::size_t kMinSlowlyDestroyedBytes = std::size_t{1} << 20U;

// To locate an error, the grammar descends a chain such as 1+1+... without a limit on the depth.
// A level takes one frame, and at least one token.
constexpr std::size_t kStackBytesPerToken = 64;
constexpr std::size_t kMaxTokenCountOnCurrentStack = 16'384;
constexpr std::size_t kConversionStackBytes = std::size_t{8} << 20U;

Result<ast::Explain> convert_explain(const ExplainStmt& statement) {
  ast::Explain explain;
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    const std::string_view name = option->defname;
    const bool has_word = option->arg != nullptr && get_tag(option->arg) == T_String;
    const std::string_view word = has_word ? get_string(option->arg) : "";
    if (name == "analyze") {
      explain.is_analyze = TRY(convert_boolean_option(*option));
    } else if (name == "format" && (word == "text" || word == "json")) {
      explain.is_json = word == "json";
    } else if (name == "format" || TRY(convert_boolean_option(*option))) {
      return make_unsupported_error(fmt::format("EXPLAIN option \"{}\"", name), option->location);
    }
  }
  explain.query = TRY(convert_query(statement.query));
  return explain;
}

Result<ast::DoBlock> convert_do_block(const DoStmt& statement) {
  std::optional<std::string> body;
  std::optional<std::string> language;
  for (const DefElem* option : get_elements<DefElem>(statement.args)) {
    std::optional<std::string>& value = std::string_view(option->defname) == "as" ? body : language;
    if (value) return make_syntax_error("conflicting or redundant options", option->location);
    value = get_string(option->arg);
  }
  if (!body) return make_syntax_error("no inline code specified");
  if (language && language != "plpgsql") {
    return make_unsupported_error(fmt::format(R"(language "{}")", *language));
  }
  return ast::DoBlock{std::move(*body)};
}

Result<ast::Statement> convert_statement(const RawStmt& raw, std::string_view text) {
  ast::Statement statement;
  statement.offset = raw.stmt_location;
  // The length of a final statement without a semicolon is reported as 0.
  statement.length = raw.stmt_len == 0 ? text.size() - statement.offset : raw.stmt_len;
  const bool is_select_into =
      get_tag(raw.stmt) == T_SelectStmt && cast_node<SelectStmt>(raw.stmt).intoClause != nullptr;
  switch (is_select_into ? T_CreateTableAsStmt : get_tag(raw.stmt)) {
    case T_SelectStmt:
    case T_InsertStmt:
    case T_UpdateStmt:
    case T_DeleteStmt:
    case T_MergeStmt:
      statement.body = TRY(convert_query(raw.stmt));
      break;
    case T_ExplainStmt:
      statement.body = TRY(convert_explain(cast_node<ExplainStmt>(raw.stmt)));
      break;
    case T_CallStmt:
      statement.body = TRY(convert_call(cast_node<CallStmt>(raw.stmt)));
      break;
    case T_DoStmt:
      statement.body = ast::UtilityStatement{TRY(convert_do_block(cast_node<DoStmt>(raw.stmt)))};
      break;
    case T_CopyStmt:
      statement.body = TRY(convert_copy(cast_node<CopyStmt>(raw.stmt)));
      break;
    default:
      statement.body =
          TRY(convert_utility_statement(raw.stmt, text.substr(statement.offset, statement.length)));
  }
  return statement;
}

// libpg_query reports positions in characters, and ErrorFields holds them in bytes.
int get_byte_position(std::string_view text, int character_position) {
  if (character_position <= 0) return 0;
  int position = 0;
  for (const char byte : text) {
    ++position;
    const bool is_continuation = (static_cast<std::uint8_t>(byte) & 0xC0U) == 0x80U;
    if (!is_continuation && --character_position == 0) return position;
  }
  return position + 1;
}

Failure convert_error(const PgQueryError& error, std::string_view text) {
  // The library drops the SQLSTATE, so it is derived from the message.
  const std::string_view message = error.message;
  ErrorCode code = ErrorCode::kSyntaxError;
  if (message.starts_with("memory exhausted")) {
    code = ErrorCode::kStatementTooComplex;
  } else if (message.starts_with("out of memory")) {
    code = ErrorCode::kOutOfMemory;
  } else if (message.starts_with("invalid byte sequence")) {
    code = ErrorCode::kCharacterNotInRepertoire;
  }
  return Failure(Error({.code = code,
                        .message = std::string(message),
                        .position = get_byte_position(text, error.cursorpos)}));
}

Result<std::vector<ast::Statement>> parse_preprocessed_text(const PreprocessedText& preprocessed,
                                                            std::string_view text) {
  // The memory context is per thread, so nothing below may suspend the fiber.
  MemoryContext context = pg_query_enter_memory_context();
  const PgQueryInternalParsetreeAndError parsed = pg_query_raw_parse(preprocessed.text.c_str());
  const absl::Cleanup cleanup = [&] {
    if (parsed.error != nullptr) pg_query_free_error(parsed.error);
    std::free(parsed.stderr_buffer);  // NOLINT(cppcoreguidelines-no-malloc)
    pg_query_exit_memory_context(context);
  };
  if (parsed.error != nullptr) return convert_error(*parsed.error, text);

  std::vector<ast::Statement> statements;
  for (const RawStmt* raw : get_elements<RawStmt>(parsed.tree)) {
    statements.push_back(TRY(convert_statement(*raw, text)));
  }
  return statements;
}

Result<std::vector<ast::Statement>> parse_on_current_thread(std::string_view text) {
  const PreprocessedText preprocessed = TRY(preprocess_text(text));
  if (preprocessed.token_count <= kMaxTokenCountOnCurrentStack) {
    return parse_preprocessed_text(preprocessed, text);
  }
  Result<std::vector<ast::Statement>> statements;
  call_on_new_stack(kConversionStackBytes + (preprocessed.token_count * kStackBytesPerToken),
                    [&] { statements = parse_preprocessed_text(preprocessed, text); });
  return statements;
}

}  // namespace

Result<std::vector<ast::Statement>> parse_statements(std::string_view text) {
  Result<std::vector<ast::Statement>> statements;
  call_in_background_if(text.size() > kMaxForegroundTextBytes,
                        [&] { statements = parse_on_current_thread(text); });
  if (!statements || text.size() < kMinSlowlyDestroyedBytes || find_current_loop() == nullptr)
    return statements;
  for (ast::Statement& statement : *statements) {
    auto* query = std::get_if<ast::QueryPointer>(&statement.body);
    if (query != nullptr && statement.length >= kMinSlowlyDestroyedBytes) {
      *query = destroy_in_background(*find_current_loop(), std::move(*query));
    }
  }
  return statements;
}

Result<std::vector<std::string_view>> split_script(std::string_view text) {
  Result<PreprocessedText> preprocessed;
  call_in_background_if(text.size() > kMaxForegroundTextBytes,
                        [&] { preprocessed = preprocess_text(text); });
  const std::vector<std::size_t> boundaries = TRY(std::move(preprocessed)).part_boundaries;
  std::vector<std::string_view> parts;
  std::size_t start = 0;
  for (const std::size_t boundary : boundaries) {
    parts.push_back(text.substr(start, boundary - start));
    start = boundary;
  }
  parts.push_back(text.substr(start));
  return parts;
}

Result<ast::QueryPointer> parse_query(std::string_view text) {
  const std::vector<ast::Statement> statements = TRY(parse_statements(text));
  if (statements.size() != 1 || !std::holds_alternative<ast::QueryPointer>(statements[0].body)) {
    return make_syntax_error("expected exactly one query");
  }
  return std::get<ast::QueryPointer>(statements[0].body);
}

Result<ast::Expression> parse_expression(std::string_view text) {
  const ast::QueryPointer query = TRY(parse_query(fmt::format("VALUES ({}\n)", text)));
  const auto* values = std::get_if<ast::Values>(&query->body);
  if (values == nullptr || values->rows.size() != 1 || values->rows[0].size() != 1 ||
      query->has_result_clauses()) {
    return make_syntax_error("expected exactly one expression");
  }
  return values->rows[0][0];
}

}  // namespace quorate
