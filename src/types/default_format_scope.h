#pragma once

#include <utility>

#include "types/evaluation_context.h"

namespace quorate {

// Makes casts to text ignore IntervalStyle for as long as it lives. Index
// keys and generated columns must not vary by session.
class DefaultFormatScope {
 public:
  explicit DefaultFormatScope(EvaluationContext& context)
      : context_(context),
        interval_style_(std::exchange(context.interval_style, IntervalStyle::kPostgres)) {}
  DefaultFormatScope(const DefaultFormatScope&) = delete;
  DefaultFormatScope& operator=(const DefaultFormatScope&) = delete;
  ~DefaultFormatScope() { context_.interval_style = interval_style_; }

 private:
  EvaluationContext& context_;
  IntervalStyle interval_style_;
};

}  // namespace quorate
