#include "sql/parser/keywords.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <span>
#include <vector>

#include "base/check.h"
#include "runtime/background.h"
#include "sql/parser/preprocessor.h"
#include "types/functions/string_formatting.h"

namespace quorate {
namespace {

struct Token {
  PgQuery__Token kind;
  std::string_view text;
};

// Omits comments.
std::vector<Token> scan_tokens(std::string_view statement) {
  const Result<PreprocessedText> preprocessed = preprocess_text(statement);
  CHECK(preprocessed.has_value());
  const PgQueryScanResult scan = pg_query_scan(preprocessed->text.c_str());
  CHECK(scan.error == nullptr);
  PgQuery__ScanResult* result = pg_query__scan_result__unpack(
      nullptr, scan.pbuf.len, reinterpret_cast<const std::uint8_t*>(scan.pbuf.data));
  std::vector<Token> tokens;
  for (const PgQuery__ScanToken* token : std::span(result->tokens, result->n_tokens)) {
    tokens.push_back({token->token, statement.substr(token->start, token->end - token->start)});
  }
  pg_query__scan_result__free_unpacked(result, nullptr);
  pg_query_free_scan_result(scan);
  return tokens;
}

}  // namespace

SplitText split_at_as_keyword(std::string_view statement) {
  const std::vector<Token> tokens = scan_tokens(statement);
  SplitText split;
  for (std::size_t index = 1; index + 1 < tokens.size(); ++index) {
    // After a dot, a keyword is a name.
    if (tokens[index - 1].text == ".") continue;
    if (tokens[index].kind == PG_QUERY__TOKEN__RECURSIVE &&
        tokens[index + 1].kind == PG_QUERY__TOKEN__VIEW) {
      split.has_recursive_keyword = true;
    } else if (tokens[index].kind == PG_QUERY__TOKEN__AS) {
      split.remainder = statement.substr(tokens[index + 1].text.data() - statement.data());
      break;
    }
  }
  return split;
}

std::string quote_string_literal(std::string_view value) {
  return "'" + absl::StrReplaceAll(std::string(value), {{"'", "''"}}) + "'";
}

std::string replace_string_tokens(std::string_view statement,
                                  const std::map<int, std::string>& replacements) {
  std::string result;
  std::size_t copied_size = 0;
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  const auto get_offset = [&](std::size_t index) -> std::size_t {
    return index < tokens.size() ? tokens[index].text.data() - statement.data() : statement.size();
  };
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const auto& [kind, text] = tokens[index];
    const auto replacement = replacements.find(static_cast<int>(get_offset(index)) + 1);
    const bool is_unicode = kind == PG_QUERY__TOKEN__USCONST;
    if ((kind != PG_QUERY__TOKEN__SCONST && !is_unicode) || replacement == replacements.end())
      continue;
    result += statement.substr(copied_size, get_offset(index) - copied_size);
    result += replacement->second;
    copied_size = get_offset(index) + text.size();
    if (is_unicode) {
      // The scanner does not report the end of this token, and a UESCAPE clause belongs to it.
      const bool has_escape =
          index + 1 < tokens.size() && tokens[index + 1].kind == PG_QUERY__TOKEN__UESCAPE;
      copied_size = get_offset(index + (has_escape ? 3 : 1));
      result += ' ';
    }
  }
  return result.append(statement.substr(copied_size));
}

std::string replace_string_literals(std::string_view statement,
                                    const std::map<int, std::string>& values) {
  std::map<int, std::string> replacements;
  for (const auto& [position, value] : values) {
    replacements.emplace(position, quote_string_literal(value));
  }
  return replace_string_tokens(statement, replacements);
}

std::map<int, std::string_view> find_multiline_escape_strings(std::string_view statement) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  std::map<int, std::string_view> literals;
  for (const auto& [kind, text] : tokens) {
    if (kind == PG_QUERY__TOKEN__SCONST && absl::ascii_tolower(text.front()) == 'e' &&
        text.find('\n') != std::string_view::npos) {
      literals.emplace(static_cast<int>(text.data() - statement.data()) + 1, text);
    }
  }
  return literals;
}

std::string qualify_names(std::string_view statement,
                          const std::map<int, std::string>& namespace_names) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  std::string result;
  std::size_t copied_size = 0;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const auto offset = static_cast<int>(tokens[index].text.data() - statement.data());
    const bool is_qualifier = index + 1 < tokens.size() && tokens[index + 1].text == ".";
    const auto entry = namespace_names.find(offset + 1);
    if (is_qualifier || entry == namespace_names.end()) continue;
    result.append(statement.substr(copied_size, offset - copied_size));
    // A quoted name can follow a keyword without a space.
    if (!result.empty() && absl::ascii_isalpha(result.back())) result += ' ';
    result.append(quote_identifier(entry->second)).append(".");
    copied_size = offset;
  }
  return result.append(statement.substr(copied_size));
}

std::string replace_column_references(std::string_view statement,
                                      const std::map<int, std::string>& replacements) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  std::string result;
  const char* copied_end = statement.data();
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const char* const start = tokens[index].text.data();
    const auto entry = replacements.find(static_cast<int>(start - statement.data()) + 1);
    if (entry == replacements.end()) continue;
    while (index + 2 < tokens.size() && tokens[index + 1].text == ".") {
      index += 2;
    }
    // A wildcard needs no space between it and a keyword.
    result.append(copied_end, start).append(" " + entry->second + " ");
    copied_end = tokens[index].text.end();
  }
  return result.append(copied_end, statement.end());
}

std::string simplify_relation_names(std::string_view statement, const std::set<int>& positions) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  const auto get_position = [&](std::size_t index) {
    return static_cast<int>(tokens[index].text.data() - statement.data()) + 1;
  };
  std::map<int, std::string> replacements;
  // An index before the first token has wrapped around.
  const auto replace_token = [&](std::size_t index, PgQuery__Token kind, std::string_view text) {
    if (index >= tokens.size() || tokens[index].kind != kind) return false;
    replacements[get_position(index)] = text;
    return true;
  };
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    if (!positions.contains(get_position(index))) continue;
    std::size_t end_index = index + 1;
    while (end_index < tokens.size() && tokens[end_index].text == ".") {
      end_index += 2;
    }
    replace_token(end_index, PG_QUERY__TOKEN__ASCII_42, "");
    std::size_t start_index = index;
    if (replace_token(index - 1, PG_QUERY__TOKEN__ONLY, "ONLY")) {
      start_index -= 1;
    } else if (index > 0 && tokens[index - 1].text == "(" &&
               replace_token(index - 2, PG_QUERY__TOKEN__ONLY, "ONLY")) {
      start_index -= 2;
      replacements[get_position(index - 1)] = "";
      replace_token(end_index, PG_QUERY__TOKEN__ASCII_41, "");
    }
    replace_token(start_index - 1, PG_QUERY__TOKEN__TABLE, "SELECT * FROM");
  }
  return replace_column_references(statement, replacements);
}

std::map<int, int> find_only_keywords(std::string_view statement) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  const auto get_position = [&](std::size_t index) {
    return static_cast<int>(tokens[index].text.data() - statement.data()) + 1;
  };
  std::map<int, int> positions;
  for (std::size_t index = 0; index + 1 < tokens.size(); ++index) {
    if (tokens[index].kind == PG_QUERY__TOKEN__ONLY)
      positions[get_position(index + 1)] = get_position(index);
  }
  return positions;
}

std::map<int, std::string> complete_column_aliases(
    std::string_view statement, const std::map<int, std::vector<std::string>>& column_names) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  const auto get_position = [&](std::size_t index) {
    return static_cast<int>(tokens[index].text.data() - statement.data()) + 1;
  };
  const auto has_text = [&](std::size_t index, std::string_view text) {
    return index < tokens.size() && tokens[index].text == text;
  };
  std::map<int, std::string> replacements;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const auto entry = column_names.find(get_position(index));
    if (entry == column_names.end()) continue;
    while (has_text(index + 1, "."))
      index += 2;
    ++index;
    if (index < tokens.size() && tokens[index].kind == PG_QUERY__TOKEN__AS) ++index;
    std::span<const std::string> names = entry->second;
    const bool has_list = has_text(index + 1, "(");
    for (; !names.empty() && has_list && !has_text(index + 1, ")"); index += 2) {
      names = names.subspan(1);
    }
    if (index >= tokens.size() || names.empty()) continue;
    replacements[get_position(index)] =
        fmt::format("{}{}{}{}", tokens[index].text, has_list ? ", " : " (", fmt::join(names, ", "),
                    has_list ? "" : ")");
  }
  return replacements;
}

std::string cast_calls(std::string_view statement, const std::map<int, std::string>& type_names) {
  std::vector<Token> tokens;
  call_in_background_if(statement.size() > kMaxForegroundTextBytes,
                        [&] { tokens = scan_tokens(statement); });
  std::string result;
  const char* copied_end = statement.data();
  // Of the token before each open parenthesis.
  std::vector<int> call_positions;
  int previous_position = 0;
  for (const auto& [kind, text] : tokens) {
    if (text == "(") call_positions.push_back(previous_position);
    previous_position = static_cast<int>(text.data() - statement.data()) + 1;
    if (text != ")" || call_positions.empty()) continue;
    if (const auto entry = type_names.find(call_positions.back()); entry != type_names.end()) {
      result.append(copied_end, text.end()).append("::" + entry->second + " ");
      copied_end = text.end();
    }
    call_positions.pop_back();
  }
  return result.append(copied_end, statement.end());
}

bool ends_with_first_group(std::string_view expression) {
  int depth = 0;
  for (const auto& [kind, text] : scan_tokens(expression)) {
    if (text == "(") ++depth;
    if (text == ")" && --depth == 0) return text.end() == expression.end();
  }
  return false;
}

std::string get_command_name(std::string_view statement) {
  // The keywords that never end the name of a command.
  constexpr std::array kPrefixTokens = {
      PG_QUERY__TOKEN__ACCESS,   PG_QUERY__TOKEN__ALTER,      PG_QUERY__TOKEN__CONSTRAINT,
      PG_QUERY__TOKEN__CREATE,   PG_QUERY__TOKEN__DATA_P,     PG_QUERY__TOKEN__DEFAULT,
      PG_QUERY__TOKEN__DROP,     PG_QUERY__TOKEN__EVENT,      PG_QUERY__TOKEN__FOREIGN,
      PG_QUERY__TOKEN__IMPORT_P, PG_QUERY__TOKEN__LARGE_P,    PG_QUERY__TOKEN__MATERIALIZED,
      PG_QUERY__TOKEN__OR,       PG_QUERY__TOKEN__PROCEDURAL, PG_QUERY__TOKEN__REFRESH,
      PG_QUERY__TOKEN__REPLACE,  PG_QUERY__TOKEN__SEARCH,     PG_QUERY__TOKEN__SECURITY,
      PG_QUERY__TOKEN__SET,      PG_QUERY__TOKEN__TEXT_P,     PG_QUERY__TOKEN__TRUSTED};
  std::string name;
  for (const Token& token : scan_tokens(statement)) {
    name.append(name.empty() ? "" : " ").append(token.text);
    if (std::ranges::count(kPrefixTokens, token.kind) == 0) break;
  }
  return absl::AsciiStrToUpper(name);
}

}  // namespace quorate
