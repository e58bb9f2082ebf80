#pragma once

#include <utility>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Makes casts to and from text ignore IntervalStyle and search_path for as long as it lives. Index
// keys and generated columns must not vary by session.
class DefaultFormatScope {
 public:
  explicit DefaultFormatScope(StatementContext& context)
      : search_path_scope_(context),
        context_(context.evaluation),
        interval_style_(std::exchange(context_.interval_style, IntervalStyle::kPostgres)) {}
  DefaultFormatScope(const DefaultFormatScope&) = delete;
  DefaultFormatScope& operator=(const DefaultFormatScope&) = delete;
  ~DefaultFormatScope() { context_.interval_style = interval_style_; }

 private:
  StoredSqlScope search_path_scope_;
  EvaluationContext& context_;
  IntervalStyle interval_style_;
};

}  // namespace quorate
