#include "types/record.h"

#include <algorithm>

#include "types/bytes.h"
#include "types/size_limits.h"

// The header has the OID of the record's type, that of each field, and one byte for the depth.

namespace quorate {
namespace {

int get_record_depth(TypeId type, const Value& value) {
  if (!value.is_shared()) return 0;
  if (is_record_type(type)) return RecordView(value).get_depth();
  int depth = 0;
  if (const TypeId element_type = get_scalar_type(type); is_record_type(element_type)) {
    for (const Value& element : value.get_array()) {
      depth = std::max(depth, get_record_depth(element_type, element));
    }
  }
  return depth;
}

}  // namespace

Result<Value> make_record(TypeId type, std::span<const TypeId> field_types,
                          std::span<const Value> fields, const Value& names) {
  std::string header;
  append_big_endian(get_oid(type), header);
  int field_depth = 0;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    append_big_endian(get_oid(field_types[index]), header);
    field_depth = std::max(field_depth, get_record_depth(field_types[index], fields[index]));
  }
  if (field_depth == kMaxRecordDepth) {
    return make_error(ErrorCode::kStatementTooComplex,
                      "a record exceeds the nesting depth limit of {}", kMaxRecordDepth);
  }
  header += static_cast<char>(field_depth + 1);
  std::vector<Value> parts = {Value::from_string(header), names};
  parts.insert(parts.end(), fields.begin(), fields.end());
  Value record = Value::from_array(std::move(parts));
  TRY(check_value_size(record.get_heap_size()));
  return record;
}

TypeId RecordView::get_header_type(std::size_t index) const {
  ByteReader reader(parts_[0].get_string().substr(index * sizeof(TypeId)));
  return static_cast<TypeId>(reader.read_big_endian<std::uint32_t>());
}

}  // namespace quorate
