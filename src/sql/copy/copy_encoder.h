#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/copy/copy_channel.h"
#include "sql/copy/copy_decoder.h"
#include "sql/copy/copy_options.h"
#include "sql/copy/transcoder.h"

namespace quorate {

// Sends rows to a client as COPY output, which CopyDecoder reads back unchanged.
class CopyEncoder {
 public:
  // Starts the output, including its header. All arguments must outlive the encoder.
  static Result<CopyEncoder> begin_output(CopyChannel& channel, const CopyOptions& options,
                                          const CopyLayout& layout,
                                          const EvaluationContext& context);

  Result<void> write_row(std::span<const Value> row);
  Result<void> end_output();

 private:
  CopyEncoder(CopyChannel& channel, const CopyOptions& options, const CopyLayout& layout,
              const EvaluationContext& context, Transcoder transcoder);

  Result<void> write_header();
  void append_binary_row(std::span<const Value> row);
  Result<void> append_delimited_row(std::span<const Value> row);
  void append_field(std::string_view text, bool is_forced_quote);
  void append_escaped_field(std::string_view text);
  [[nodiscard]] bool needs_quotes(std::string_view text) const;
  void append_quoted_field(std::string_view text);
  // A reader would drop text's first character, as the byte order mark of the output.
  [[nodiscard]] bool would_start_with_byte_order_mark(std::string_view text) const;
  Result<void> write_line();
  Result<void> write_pending_output();

  CopyChannel* channel_;
  const CopyOptions* options_;
  const CopyLayout* layout_;
  const EvaluationContext* context_;
  Transcoder transcoder_;
  std::vector<bool> is_forced_quote_;
  bool is_first_line_ = true;
  std::string pending_output_;
  std::string value_text_;
};

}  // namespace quorate
