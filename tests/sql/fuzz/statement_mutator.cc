#include "tests/sql/fuzz/statement_mutator.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>

#include "types/functions/registry.h"

namespace quorate {
namespace {

// Separated by vertical bars.
constexpr const char* kValueTexts =
    "|0|1|-1|2|0.5|32767|2147483647|-2147483648|4294967295|9223372036854775807|"
    "-9223372036854775808|1e308|1e-320|NaN|infinity|-infinity|t|é|%|\\|(|{}|{NULL}|{1,NULL}|[]|"
    "null|"
    "{\"a\": [1]}|4714-11-24 BC|294276-12-31 23:59:59.999999|5874897-12-31|24:00|178000000 years|"
    "-2147483648 days|pg_class|t.a|day|UTC";

// Returns the end of the element at index, which is a token or a parenthesized list.
std::size_t skip_element(const Tokens& tokens, std::size_t index) {
  int depth = 0;
  for (; index < tokens.size(); ++index) {
    if (tokens[index] == "(" || tokens[index] == "[") ++depth;
    if (tokens[index] == ")" || tokens[index] == "]") --depth;
    if (depth <= 0) return depth == 0 ? index + 1 : index;
  }
  return index;
}

// Stops at the end of the enclosing list.
Tokens::const_iterator skip_elements(const Tokens& tokens, std::size_t index, std::size_t count) {
  for (; count > 0; --count) {
    index = skip_element(tokens, index);
  }
  return tokens.begin() + static_cast<std::ptrdiff_t>(index);
}

// The examples write keywords in upper case.
bool is_operand(const std::string& token) {
  static const RE2 kOperand(R"(^([a-z\d'$]|NULL))");
  return RE2::PartialMatch(token, kOperand);
}

}  // namespace

Tokens split_tokens(const std::string& sql) {
  static const RE2 kToken(
      R"((?:\s|;|--.*|/\*.*?\*/)*(E?(?:'[^']*')+|"[^"]*"|[\w$.]+|::|[-+*/<>=~!@#%^&|?]+|[^\s;]))");
  Tokens tokens;
  re2::StringPiece input(sql);
  for (std::string token; RE2::Consume(&input, kToken, &token);) {
    tokens.push_back(token);
  }
  return tokens;
}

std::string join_tokens(const Tokens& tokens) {
  return fmt::to_string(fmt::join(tokens, " "));
}

const std::vector<std::string>& list_value_texts() {
  static const std::vector<std::string> kTexts = absl::StrSplit(kValueTexts, '|');
  return kTexts;
}

StatementMutator::StatementMutator(std::uint64_t seed) : random_(seed) {
  const auto add_name = [this](const std::string& name, const Overload&, bool) {
    function_names_.push_back(name);
  };
  get_registry().functions.visit_overloads(add_name);
  get_registry().aggregates.visit_overloads(add_name);
  get_registry().set_functions.visit_overloads(add_name);
  // The order of a hash table differs between runs.
  std::ranges::sort(function_names_);
}

void StatementMutator::add_example(const Tokens& statement) {
  for (std::size_t index = 0; index < statement.size(); ++index) {
    successors_[statement[index]].push_back({examples_.size(), index + 1});
  }
  examples_.push_back(statement);
}

Tokens StatementMutator::mutate_statement(Tokens statement) {
  do {
    apply_mutation(statement);
  } while (choose_index(3) == 0);
  return statement;
}

std::string_view StatementMutator::choose_value_text() {
  return list_value_texts()[choose_index(list_value_texts().size())];
}

std::string StatementMutator::generate_operand() {
  constexpr std::array kOperands = {"$1",       "$1",         "$2",
                                    "NULL",     "DEFAULT",    "0",
                                    "-1",       "2147483647", "9223372036854775807",
                                    "random()", "count(*)",   "*"};
  if (choose_index(2) == 0) return kOperands.at(choose_index(kOperands.size()));
  const std::string literal = fmt::format("'{}'", choose_value_text());
  const std::span<const TypeInfo> types = get_all_types();
  return choose_index(2) == 0
             ? literal
             : fmt::format("{}::{}", literal, types[choose_index(types.size())].sql_name);
}

void StatementMutator::apply_mutation(Tokens& statement) {
  // {0} is the replaced operand, {1} a new one, and {2} the name of a function.
  constexpr std::array kReplacements = {"{1}",
                                        "{1}",
                                        "{1}",
                                        "{2}({0})",
                                        "{2}({0}, {1})",
                                        "(SELECT {0})",
                                        "max({0})",
                                        "max({0}) OVER ()",
                                        "unnest(ARRAY[{0}, {1}])",
                                        "coalesce({0}, {1})",
                                        "({0}, {1})",
                                        "{0}, {0}"};
  std::size_t index = choose_index(statement.size());
  if (choose_index(2) == 0 || std::ranges::none_of(statement, is_operand)) {
    splice_example(statement, index + 1);
    return;
  }
  while (!is_operand(statement[index])) {
    index = choose_index(statement.size());
  }
  const std::string operand = generate_operand();
  const std::string& function_name = function_names_[choose_index(function_names_.size())];
  const bool is_called = index + 1 < statement.size() && statement[index + 1] == "(";
  const char* replacement =
      is_called ? "{2}" : kReplacements.at(choose_index(kReplacements.size()));
  statement[index] =
      fmt::format(fmt::runtime(replacement), statement[index], operand, function_name);
}

void StatementMutator::splice_example(Tokens& statement, std::size_t index) {
  const auto successors = successors_.find(statement[index - 1]);
  if (successors == successors_.end()) return;
  const auto [example_index, token_index] =
      successors->second[choose_index(successors->second.size())];
  const Tokens& example = examples_[example_index];
  constexpr auto kElementCounts = std::to_array<std::size_t>({0, 1, 1, 1, 2, 3, 100, 100});
  const std::size_t removed_count = kElementCounts.at(choose_index(kElementCounts.size()));
  const std::size_t inserted_count =
      choose_index(3) != 0 ? removed_count : kElementCounts.at(choose_index(kElementCounts.size()));
  const auto position = statement.erase(skip_elements(statement, index, 0),
                                        skip_elements(statement, index, removed_count));
  statement.insert(position, skip_elements(example, token_index, 0),
                   skip_elements(example, token_index, inserted_count));
}

}  // namespace quorate
