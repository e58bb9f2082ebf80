#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/copy/copy_options.h"
#include "sql/copy/record_reader.h"
#include "types/evaluation_context.h"
#include "types/type.h"
#include "types/value.h"

namespace quorate {

// The columns of COPY data, in their order there.
struct CopyLayout {
  // For error messages.
  std::string table_name;
  std::vector<std::string> column_names;
  std::vector<Type> column_types;

  void add_column(const std::string& name, Type type) {
    column_names.push_back(name);
    column_types.push_back(type);
  }
};

// Where a row was in the input.
struct CopyLocation {
  std::uint64_t line_number = 0;
  // The start of its text, unless it is binary or incomplete.
  std::optional<std::string> text;
};

// Converts COPY input to rows of values. Each failure names its line, and its column if it has one.
class CopyDecoder {
 public:
  // All arguments must outlive the decoder. Reads nothing from source.
  static Result<CopyDecoder> create(ChunkSource& source, const CopyOptions& options,
                                    const CopyLayout& layout, const EvaluationContext& context);

  // Fills row, which has one element for each column. Returns false at the end of the input.
  Result<bool> read_row(std::span<Value> row);

  // Sets location to that of the last row.
  void store_location(CopyLocation& location) const;

  // Returns error with location as its context.
  [[nodiscard]] Failure locate_error(Error error, const CopyLocation& location) const;

 private:
  using Record = std::span<const CopyField>;

  CopyDecoder(const CopyOptions& options, const CopyLayout& layout,
              const EvaluationContext& context)
      : options_(&options), layout_(&layout), context_(&context) {}

  Result<std::optional<Record>> read_data_record();
  [[nodiscard]] Result<void> match_header(Record header) const;
  [[nodiscard]] Result<void> decode_record(Record record, std::span<Value> row) const;
  [[nodiscard]] Result<Value> decode_field(CopyField field, std::size_t column_index) const;

  // Returns error with a hint about the options that a record of this shape suggests.
  [[nodiscard]] Error explain_record(Error error, Record record) const;
  [[nodiscard]] Failure locate_error(Error error) const;
  [[nodiscard]] std::string describe_line(std::uint64_t line_number) const;

  const CopyOptions* options_;
  const CopyLayout* layout_;
  const EvaluationContext* context_;
  std::unique_ptr<RecordReader> reader_;
  std::vector<bool> is_forced_not_null_;
  std::vector<bool> is_forced_null_;
  bool is_before_header_ = false;
};

}  // namespace quorate
