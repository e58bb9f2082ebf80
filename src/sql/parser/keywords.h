#pragma once

// Lexical questions about statements that have already been parsed without error.

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace quorate {

struct SplitText {
  // Whether RECURSIVE precedes the keyword.
  bool has_recursive_keyword = false;
  // The tokens after the keyword.
  std::string_view remainder;
};

// Splits statement at its first AS keyword.
[[nodiscard]] SplitText split_at_as_keyword(std::string_view statement);

[[nodiscard]] std::string quote_string_literal(std::string_view value);

// Like replace_string_literals, but each replacement is SQL.
[[nodiscard]] std::string replace_string_tokens(std::string_view statement,
                                                const std::map<int, std::string>& replacements);

// Returns statement with other values in some string literals. Each key of values is the position
// of a literal (see ast.h).
[[nodiscard]] std::string replace_string_literals(std::string_view statement,
                                                  const std::map<int, std::string>& values);

// Returns the text of each E'' literal that spans several lines, by its position.
[[nodiscard]] std::map<int, std::string_view> find_multiline_escape_strings(
    std::string_view statement);

// Returns statement with a qualifier before each name that has none yet, and whose position is a
// key of namespace_names.
[[nodiscard]] std::string qualify_names(std::string_view statement,
                                        const std::map<int, std::string>& namespace_names);

// Returns statement with a cast after each call whose position is a key of type_names.
[[nodiscard]] std::string cast_calls(std::string_view statement,
                                     const std::map<int, std::string>& type_names);

// Returns statement with other text for each column reference or wildcard, including its
// qualifiers, whose position is a key of replacements.
[[nodiscard]] std::string replace_column_references(std::string_view statement,
                                                    const std::map<int, std::string>& replacements);

// Returns the position of each keyword ONLY, by that of the next token.
[[nodiscard]] std::map<int, int> find_only_keywords(std::string_view statement);

// Returns statement without parentheses and `*` at each relation name whose position is in
// positions, and with SELECT * FROM instead of a TABLE before it.
[[nodiscard]] std::string simplify_relation_names(std::string_view statement,
                                                  const std::set<int>& positions);

// column_names has an alias for each column of some relations, by the position of the relation's
// name, which a table alias must follow. Returns the replacements for replace_column_references
// that add those column aliases which statement lacks.
[[nodiscard]] std::map<int, std::string> complete_column_aliases(
    std::string_view statement, const std::map<int, std::vector<std::string>>& column_names);

// Returns whether the last token of expression closes its first parenthesis.
[[nodiscard]] bool ends_with_first_group(std::string_view expression);

// Returns the first keywords of statement in upper case, such as "CREATE TRIGGER".
[[nodiscard]] std::string get_command_name(std::string_view statement);

}  // namespace quorate
