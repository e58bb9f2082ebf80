#include "sql/table/overflow.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <deque>
#include <ranges>
#include <vector>

#include "base/codec.h"
#include "sql/table/row_format.h"

namespace quorate {
namespace {

constexpr std::size_t kChunkBytes = kMaxEntryBytes - sizeof(UniqueId) - sizeof(std::uint32_t);

struct OverflowReference {
  std::string_view id;
  std::uint64_t size = 0;
};

// Moving a field that is no larger than its reference would gain nothing.
constexpr std::size_t kMaxReferenceBytes = sizeof(UniqueId) + 6;

std::string make_chunk_key(const OverflowReference& reference, std::size_t offset) {
  std::array<unsigned char, sizeof(std::uint32_t)> chunk_number{};
  boost::endian::store_big_u32(chunk_number.data(), offset / kChunkBytes);
  return std::string(reference.id).append(chunk_number.begin(), chunk_number.end());
}

// Returns the encoded reference.
Result<std::string> write_overflow_value(StatementContext& context, const TableSchema& table,
                                         std::string_view bytes) {
  const UniqueId id = context.generate_unique_id();
  const OverflowReference reference{.id = {id.data(), id.size()}, .size = bytes.size()};
  for (std::size_t offset = 0; offset < bytes.size(); offset += kChunkBytes) {
    TRY(context.transaction->write_derived(table.overflow_tree, make_chunk_key(reference, offset),
                                           bytes.substr(offset, kChunkBytes)));
  }
  return encode(reference);
}

// Is called before each chunk is read. Keeps between half a window and a whole one ahead of offset.
Result<void> prefetch_chunks(Transaction& transaction, TreeId tree,
                             const OverflowReference& reference, std::size_t offset) {
  constexpr std::size_t kMinValueBytes = 8 * kChunkBytes;
  constexpr std::size_t kWindowBytes = 512 * kChunkBytes;
  if (reference.size < kMinValueBytes || offset % (kWindowBytes / 2) != 0) return {};
  std::vector<std::string> keys;
  const std::size_t end_offset = std::min(offset + kWindowBytes, reference.size);
  for (; offset < end_offset; offset += kChunkBytes) {
    keys.push_back(make_chunk_key(reference, offset));
  }
  return transaction.prefetch_keys(tree, std::vector<std::string_view>(keys.begin(), keys.end()));
}

// Omits the last fields that a reader takes from their columns' initial values anyway. A row that
// has become too large only by ADD COLUMN can then be stored again.
void remove_initial_fields(const TableSchema& table, std::vector<Field>& fields) {
  for (const ColumnSchema& column : std::views::reverse(table.columns)) {
    if (column.id >= fields.size()) continue;
    const Field field = fields[column.id];
    if (field.is_overflow || field.payload != get_initial_field(column).payload) return;
    if (column.initial_value) fields.resize(column.id);
  }
}

std::string encode_fields(const std::vector<Field>& fields) {
  std::string encoding;
  for (const Field& field : fields) {
    append_field(field, encoding);
  }
  return encoding;
}

}  // namespace

Result<void> move_fields_to_overflow(StatementContext& context, const TableSchema& table,
                                     std::size_t max_size, std::string& fields) {
  const std::string original = fields;
  std::vector<Field> parsed_fields;
  for (std::string_view remaining = original; !remaining.empty();) {
    parsed_fields.push_back(TRY(read_field(remaining)));
  }
  remove_initial_fields(table, parsed_fields);
  fields = encode_fields(parsed_fields);
  std::deque<std::string> references;
  while (fields.size() > max_size) {
    const auto largest = std::ranges::max_element(
        parsed_fields, {}, [](const Field& field) { return field.payload.size(); });
    if (largest->payload.size() <= kMaxReferenceBytes) {
      fields = kOverflowRowTag + TRY(write_overflow_value(context, table, fields));
      break;
    }
    references.push_back(TRY(write_overflow_value(context, table, largest->payload)));
    *largest = {.payload = references.back(), .is_overflow = true};
    fields = encode_fields(parsed_fields);
  }
  return {};
}

Result<std::string> read_overflow_value(StatementContext& context, const TableSchema& table,
                                        std::string_view reference) {
  const auto decoded = TRY(decode<OverflowReference>(reference));
  std::string bytes;
  while (bytes.size() < decoded.size) {
    TRY(prefetch_chunks(*context.transaction, table.overflow_tree, decoded, bytes.size()));
    // Chunks never change while their row refers to them, so the read of the row covers them.
    const std::optional<std::string_view> chunk = TRY(context.transaction->get(
        table.overflow_tree, make_chunk_key(decoded, bytes.size()), ReadMode::kSnapshot));
    if (!chunk || chunk->empty()) {
      return make_error(ErrorCode::kDataCorrupted,
                        R"(overflow value of table "{}" ends at byte {} of {})", table.name,
                        bytes.size(), decoded.size);
    }
    bytes.append(*chunk);
  }
  return bytes;
}

Result<std::string_view> take_fields(StatementContext& context, const TableSchema& table,
                                     std::string_view row_value, std::string& buffer) {
  if (!row_value.starts_with(kOverflowRowTag)) return row_value;
  buffer = TRY(read_overflow_value(context, table, row_value.substr(1)));
  TRY(erase_overflow_value(context, table, row_value.substr(1)));
  return buffer;
}

Result<void> visit_overflow_chunks(StatementContext& context, const TableSchema& table,
                                   std::string_view row_value,
                                   absl::FunctionRef<Result<void>(std::string_view)> visit) {
  const auto visit_value = [&](std::string_view encoded_reference) -> Result<void> {
    const auto reference = TRY(decode<OverflowReference>(encoded_reference));
    for (std::size_t offset = 0; offset < reference.size; offset += kChunkBytes) {
      TRY(visit(make_chunk_key(reference, offset)));
    }
    return {};
  };
  if (row_value.starts_with(kOverflowRowTag)) {
    TRY(visit_value(row_value.substr(1)));
    return visit_overflow_chunks(
        context, table, TRY(read_overflow_value(context, table, row_value.substr(1))), visit);
  }
  while (!row_value.empty()) {
    const Field field = TRY(read_field(row_value));
    if (field.is_overflow) TRY(visit_value(field.payload));
  }
  return {};
}

Result<void> erase_overflow_value(StatementContext& context, const TableSchema& table,
                                  std::string_view reference) {
  const auto decoded = TRY(decode<OverflowReference>(reference));
  for (std::size_t offset = 0; offset < decoded.size; offset += kChunkBytes) {
    TRY(context.transaction->write_derived(table.overflow_tree, make_chunk_key(decoded, offset),
                                           std::nullopt));
  }
  return {};
}

}  // namespace quorate
