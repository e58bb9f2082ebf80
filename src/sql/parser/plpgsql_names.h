#pragma once

// Replaces the parts of libpg_query's PL/pgSQL parser that resolve a name with dots, because the
// library cannot know which types are composite. Also bounds the time that it spends on names.

#include <vector>

#include "sql/parser/plpgsql_nodes.h"

namespace quorate::plpgsql {

// Takes a datum of the type PLPGSQL_DTYPE_RECFIELD, which stands for one name with dots. Returns
// its meanings, from the innermost scope outward. Each applies if the earlier variables have no
// fields.
[[nodiscard]] std::vector<Target> list_targets(const PLpgSQL_datum& datum);

// Must exist on the current thread while the library parses text.
class ParserLookups {
 public:
  // Searching this many entries of scopes takes about a second.
  static constexpr std::size_t kMaxStepCount = 200'000'000;

  explicit ParserLookups(std::string_view text);
  ParserLookups(const ParserLookups&) = delete;
  ParserLookups& operator=(const ParserLookups&) = delete;
  ~ParserLookups();

  // Counts a search of all entries that are visible in scope.
  void count_search(const PLpgSQL_nsitem* scope);
  // If so, the library has been made to fail.
  [[nodiscard]] bool exceeds_limit() const { return step_count_ > kMaxStepCount; }

  [[nodiscard]] int get_line_number(std::size_t offset) const;

 private:
  std::vector<std::size_t> newline_offsets_;
  std::size_t step_count_ = 0;
};

}  // namespace quorate::plpgsql
