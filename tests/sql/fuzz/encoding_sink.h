#pragma once

#include <string>
#include <utility>
#include <vector>

#include "sql/context/result_sink.h"
#include "sql/copy/copy_channel.h"
#include "types/wire_format.h"

namespace quorate {

// Encodes every result value in both wire formats and discards it. Gives COPY FROM a fixed input.
class EncodingSink final : public ResultSink, private CopyChannel {
 public:
  // Of the last described statement.
  std::size_t parameter_count = 0;

 private:
  void add_parameter_description(std::span<const Type> types) override {
    parameter_count = types.size();
  }

  Result<void> add_row(std::span<const Value> row, std::span<const ResultColumn> columns,
                       FormatList /*formats*/) override {
    std::string output;
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index].is_null()) continue;
      TRY(append_text(columns[index].type.id, row[index], context_, output));
      append_binary(columns[index].type.id, row[index], output);
    }
    return {};
  }

  void add_acknowledgement(Acknowledgement /*acknowledgement*/) override {}
  void add_row_description(std::span<const ResultColumn> /*columns*/,
                           FormatList /*formats*/) override {}
  void add_command_complete(std::string_view /*tag*/,
                            std::optional<std::uint64_t> /*row_count*/) override {}
  void add_notice(NoticeSeverity /*severity*/, const ErrorFields& /*notice*/) override {}
  void begin_withholding() override {}
  void discard_withheld_output() override {}
  void end_withholding() override {}
  CopyChannel& get_copy_channel() override { return *this; }

  Result<void> begin_copy_in(ValueFormat /*format*/, std::size_t column_count) override {
    copy_input_ = "7";
    for (std::size_t index = 1; index < column_count; ++index) {
      copy_input_ += "\t7";
    }
    unread_chunk_ = copy_input_;
    return {};
  }
  Result<std::optional<std::string_view>> read_chunk() override {
    return std::exchange(unread_chunk_, {});
  }
  Result<bool> is_followed_by_sync() override { return true; }
  void begin_copy_out(ValueFormat /*format*/, std::size_t /*column_count*/) override {}
  Result<void> write_chunk(std::string_view /*chunk*/) override { return {}; }
  void end_copy_out() override {}

  EvaluationContext context_;
  std::string copy_input_;
  std::optional<std::string_view> unread_chunk_;
};

}  // namespace quorate
