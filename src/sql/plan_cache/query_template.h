#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/parameterize.h"
#include "sql/plan_cache/statement_cache.h"

namespace quorate {

using StatementList = std::vector<std::shared_ptr<ParsedStatement>>;
using ParameterValues = absl::InlinedVector<Value, 8>;

// The statements that the Query messages of one shape share, so that they are parsed and planned
// once. Drivers such as psycopg2 write each value into the text.
class QueryTemplate {
 public:
  // Returns nullptr if sql has a syntax error, or a statement that is neither a query nor the start
  // or end of a transaction. literals are those of sql. Can suspend.
  static std::shared_ptr<const QueryTemplate> create(std::string_view sql,
                                                     std::span<const LiteralToken> literals);

  [[nodiscard]] const StatementList& get_statements() const { return statements_; }

  // The literals of the next two functions must come from a text with the template's shape.

  // Returns whether the literals that have not become parameters are equal to the template's.
  [[nodiscard]] bool matches_literals(std::span<const LiteralToken> literals) const;

  // Computes the parameters for plan, which belongs to the statement at statement_index. Returns
  // false if that statement must be planned from its own text, which also reports any error.
  [[nodiscard]] bool bind_literals(std::size_t statement_index, const Plan& plan,
                                   std::span<const LiteralToken> literals,
                                   EvaluationContext& context, ParameterValues& values) const;

 private:
  StatementList statements_;
  // For each statement.
  std::vector<std::vector<LiteralParameter>> parameters_;
  // The index and text of each other literal.
  std::vector<std::pair<std::size_t, std::string>> fixed_literals_;
};

struct TemplateMatch {
  // Null if the text has no template.
  std::shared_ptr<const QueryTemplate> query_template;
  std::vector<LiteralToken> literals;
};

class QueryTemplateCache {
 public:
  // Creates a template when a shape recurs, and can then suspend. The result points into sql.
  TemplateMatch find_template(std::string_view sql);

 private:
  // The templates of one shape, which differ in their fixed literals. Empty if the shape cannot
  // have a template.
  using Variants = std::vector<std::shared_ptr<const QueryTemplate>>;

  // Returns whether shape was passed recently.
  bool record_shape(std::string_view shape);
  void add_template(const std::string& shape,
                    const std::shared_ptr<const QueryTemplate>& query_template,
                    std::size_t text_bytes);

  absl::flat_hash_map<std::string, Variants> variants_by_shape_;
  std::size_t charged_bytes_ = 0;
  // Keeps the texts that occur once from displacing templates. A hash selects its own element.
  std::array<std::uint32_t, 4096> recent_shape_hashes_{};
  // Reused for its allocations.
  ScannedText scanned_;
};

}  // namespace quorate
