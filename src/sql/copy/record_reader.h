#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "sql/copy/copy_channel.h"
#include "sql/copy/copy_options.h"

namespace quorate {

// The text or binary form of a value, or nullopt for NULL.
using CopyField = std::optional<std::string_view>;

// Splits COPY input into records and fields. Knows nothing of types or tables.
class RecordReader {
 public:
  virtual ~RecordReader() = default;

  // Returns the fields of the next record, which are valid until the next call. Returns nullopt
  // once the source has been read to its end.
  virtual Result<std::optional<std::span<const CopyField>>> read_record() = 0;

  // Returns the one-based line on which the current record starts. In binary format, each record
  // counts as a line.
  [[nodiscard]] virtual std::uint64_t get_line_number() const = 0;

  // Returns the current record as it was written, or nullopt if it is binary or incomplete.
  [[nodiscard]] virtual std::optional<std::string_view> get_record_text() const = 0;
};

// Both arguments must outlive the reader. A record with more than column_count fields can be cut
// after column_count + 1.
Result<std::unique_ptr<RecordReader>> create_delimited_reader(ChunkSource& source,
                                                              const CopyOptions& options,
                                                              std::size_t column_count);

// source must outlive the reader. Fails on a record that does not have column_count fields.
std::unique_ptr<RecordReader> create_binary_reader(ChunkSource& source, std::size_t column_count);

}  // namespace quorate
