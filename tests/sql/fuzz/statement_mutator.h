#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace quorate {

using Tokens = std::vector<std::string>;

// Omits comments and semicolons.
Tokens split_tokens(const std::string& sql);
std::string join_tokens(const Tokens& tokens);

// Returns texts of values at the limits of the types.
const std::vector<std::string>& list_value_texts();

// Derives statements from valid ones. It inserts only what followed the same token in an example,
// so that most results pass the grammar and reach the later stages.
class StatementMutator {
 public:
  explicit StatementMutator(std::uint64_t seed);

  void add_example(const Tokens& statement);
  Tokens mutate_statement(Tokens statement);

  std::string_view choose_value_text();

  std::size_t choose_index(std::size_t count) { return random_() % count; }

 private:
  struct Position {
    std::size_t example_index;
    std::size_t token_index;
  };

  std::string generate_operand();
  void apply_mutation(Tokens& statement);
  // Replaces the elements of statement from index on by those of an example.
  void splice_example(Tokens& statement, std::size_t index);

  std::mt19937_64 random_;
  std::vector<Tokens> examples_;
  // For each token, the positions that follow it.
  std::map<std::string, std::vector<Position>> successors_;
  std::vector<std::string> function_names_;
};

}  // namespace quorate
