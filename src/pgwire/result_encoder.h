#pragma once

#include "pgwire/message_writer.h"
#include "sql/context/result_sink.h"
#include "types/evaluation_context.h"

namespace quorate::pgwire {

// Encodes a session's results as backend messages.
class ResultEncoder final : public ResultSink {
 public:
  ResultEncoder(MessageWriter& writer, CopyChannel& copy_channel)
      : writer_(writer), copy_channel_(copy_channel) {}

  // Must precede the first row. context determines the text format of values.
  void set_context(const EvaluationContext& context) { context_ = &context; }

  void add_acknowledgement(Acknowledgement acknowledgement) override;
  void add_parameter_description(std::span<const Type> types) override;
  void add_row_description(std::span<const ResultColumn> columns, FormatList formats) override;
  Result<void> add_row(std::span<const Value> row, std::span<const ResultColumn> columns,
                       FormatList formats) override;
  void add_command_complete(std::string_view tag, std::optional<std::uint64_t> row_count) override;
  void add_notice(NoticeSeverity severity, const ErrorFields& notice) override;

  Result<void> flush_if_full() override { return writer_.flush_if_full(); }

  void begin_withholding() override { writer_.begin_withholding(); }
  void discard_withheld_output() override { writer_.discard_withheld_output(); }
  void end_withholding() override { writer_.end_withholding(); }

  CopyChannel& get_copy_channel() override { return copy_channel_; }

 private:
  Result<void> append_value(const Value& value, TypeId type, ValueFormat format,
                            std::string& output) const;

  MessageWriter& writer_;
  CopyChannel& copy_channel_;
  const EvaluationContext* context_ = nullptr;
};

}  // namespace quorate::pgwire
