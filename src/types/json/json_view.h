#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// Both json and jsonb are held as valid JSON text: json as it was written, and jsonb in its
// canonical output format.

namespace quorate {

// In the sort order of jsonb.
enum class JsonKind : std::uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

struct JsonMember;

// One value within valid JSON text. Listing its children takes one pass over its text.
class JsonView {
 public:
  explicit JsonView(std::string_view text);

  [[nodiscard]] std::string_view get_text() const { return text_; }
  [[nodiscard]] JsonKind get_kind() const;
  [[nodiscard]] std::string_view get_kind_name() const;
  [[nodiscard]] bool is_scalar() const { return get_kind() < JsonKind::kArray; }

  // Returns the content of a string, and the text of any other value.
  [[nodiscard]] std::string decode_text() const;

  // Each is empty for a value of another kind.
  [[nodiscard]] std::vector<JsonView> get_elements() const;
  [[nodiscard]] std::vector<JsonMember> get_members() const;

  // Returns whether this is a string whose content is expected.
  [[nodiscard]] bool is_string(std::string_view expected) const;

 private:
  std::string_view text_;
};

// Reads the elements of an array, or the alternating keys and values of an object.
class JsonChildReader {
 public:
  // Requires that container is not a scalar.
  explicit JsonChildReader(JsonView container);

  [[nodiscard]] bool is_at_end() const { return remainder_.empty(); }
  JsonView read_child();

  // Returns the most levels of nesting in a child that was read.
  [[nodiscard]] std::size_t get_max_depth() const { return max_depth_; }

 private:
  std::string_view remainder_;
  std::size_t max_depth_ = 0;
};

struct JsonMember {
  std::string key;
  JsonView value;
};

}  // namespace quorate
