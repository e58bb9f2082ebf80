#pragma once

#include <span>

#include "base/result.h"
#include "types/user_type.h"
#include "types/value.h"

// Values of composite types and of record. A record knows the types of its fields, so it is
// compared, stored and printed without the catalog. It is held as an array of a header string, the
// names and the fields.

namespace quorate {

// Bounds the recursion of every operation on a record.
inline constexpr int kMaxRecordDepth = 32;

// names is an array of strings, or NULL if the catalog has the names for type.
Result<Value> make_record(TypeId type, std::span<const TypeId> field_types,
                          std::span<const Value> fields, const Value& names = {});

// For a record, such as a parameter, that was made before a change to the columns of its table.
inline Failure make_changed_record_error() {
  return make_error(ErrorCode::kDatatypeMismatch,
                    "the row type of a value has changed since the value was made");
}

// Reads a result of make_record, which must outlive it.
class RecordView {
 public:
  explicit RecordView(const Value& record) : parts_(record.get_array()) {}

  [[nodiscard]] TypeId get_type() const { return get_header_type(0); }
  [[nodiscard]] TypeId get_field_type(std::size_t index) const {
    return get_header_type(index + 1);
  }
  // Returns 1 if no field contains a record.
  [[nodiscard]] int get_depth() const {
    return static_cast<std::uint8_t>(parts_[0].get_string().back());
  }
  [[nodiscard]] const Value& get_names() const { return parts_[1]; }
  [[nodiscard]] std::span<const Value> get_fields() const { return parts_.subspan(2); }

 private:
  [[nodiscard]] TypeId get_header_type(std::size_t index) const;

  std::span<const Value> parts_;
};

}  // namespace quorate
