#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <span>

#include "runtime/time_slice.h"
#include "types/functions/registry.h"
#include "types/json/json_access.h"
#include "types/json/json_format.h"
#include "types/key_encoding.h"

// Containment and modification of jsonb. A modification writes JSON text and normalizes it.

namespace quorate {
namespace {

using enum TypeId;
using std::string_view;
using Strings = std::span<const Value>;

// Containment of arrays of containers compares every pair, and cannot be interrupted.
constexpr std::size_t kMaxContainmentBytes = std::size_t{1} << 28U;

// An object or array whose children can be edited. The children of an array have empty keys.
struct Container {
  explicit Container(JsonView json)
      : is_object(json.get_kind() == JsonKind::kObject), children(json.get_members()) {
    for (const JsonView element : json.get_elements()) {
      yield_if_slice_expired();
      children.push_back({.value = element});
    }
  }

  // Calls append_child(child, output) for each child's value.
  template <typename AppendChild>
  void append_to(std::string& output, AppendChild append_child) const {
    output += is_object ? '{' : '[';
    for (const JsonMember& child : children) {
      yield_if_slice_expired();
      if (&child != children.data()) output += ',';
      append_child(child, output);
    }
    output += is_object ? '}' : ']';
  }

  void append_key_of(const JsonMember& child, std::string& output) const {
    if (!is_object) return;
    append_json_string(child.key, output);
    output += ": ";
  }

  [[nodiscard]] std::string format_text() const {
    std::string text;
    append_to(text, [this](const JsonMember& child, std::string& output) {
      append_key_of(child, output);
      output += child.value.get_text();
    });
    return text;
  }

  bool is_object;
  std::vector<JsonMember> children;
};

std::string get_scalar_key(JsonView scalar) {
  std::string key;
  append_key(kJsonb, Value::from_string(scalar.get_text()), {}, key);
  return key;
}

class ContainmentTest {
 public:
  // At the top level only, an array contains a scalar that is one of its elements.
  static Result<bool> test_documents(string_view outer_text, string_view inner_text) {
    const JsonView outer(outer_text);
    const JsonView inner(inner_text);
    ContainmentTest test;
    if (outer.get_kind() == JsonKind::kArray && inner.is_scalar()) {
      return test.test_elements(outer.get_elements(), {inner});
    }
    return test.test_values(outer, inner);
  }

 private:
  Result<bool> test_values(JsonView outer, JsonView inner) {
    compared_bytes_ += outer.get_text().size() + inner.get_text().size();
    if (compared_bytes_ > kMaxContainmentBytes) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "jsonb containment exceeds the limit of {} compared bytes",
                        kMaxContainmentBytes);
    }
    if (outer.get_kind() != inner.get_kind()) return false;
    if (outer.get_text() == inner.get_text()) return true;
    // Only numbers can be equal with different canonical texts.
    if (outer.is_scalar()) {
      return outer.get_kind() == JsonKind::kNumber &&
             get_scalar_key(outer) == get_scalar_key(inner);
    }
    if (outer.get_kind() == JsonKind::kArray) {
      return test_elements(outer.get_elements(), inner.get_elements());
    }
    // Canonical objects list their keys in the same order.
    JsonChildReader outer_reader(outer);
    for (JsonChildReader inner_reader(inner); !inner_reader.is_at_end();) {
      const std::string_view key = inner_reader.read_child().get_text();
      while (!outer_reader.is_at_end() && outer_reader.read_child().get_text() != key) {
        outer_reader.read_child();
      }
      if (outer_reader.is_at_end() ||
          !TRY(test_values(outer_reader.read_child(), inner_reader.read_child()))) {
        return false;
      }
    }
    return true;
  }

  Result<bool> test_elements(const std::vector<JsonView>& outer,
                             const std::vector<JsonView>& inner) {
    absl::flat_hash_set<std::string> scalars;
    for (const JsonView element : outer) {
      yield_if_slice_expired();
      if (element.is_scalar()) scalars.insert(get_scalar_key(element));
    }
    for (const JsonView element : inner) {
      yield_if_slice_expired();
      const bool is_contained = element.is_scalar() ? scalars.contains(get_scalar_key(element))
                                                    : TRY(test_any_element(outer, element));
      if (!is_contained) return false;
    }
    return true;
  }

  Result<bool> test_any_element(const std::vector<JsonView>& outer, JsonView inner) {
    for (const JsonView element : outer) {
      yield_if_slice_expired();
      if (TRY(test_values(element, inner))) return true;
    }
    return false;
  }

  std::size_t compared_bytes_ = 0;
};

// Returns the key of a member, or the content of a string.
std::optional<std::string> get_name(const JsonMember& child, bool is_member) {
  if (is_member) return child.key;
  if (child.value.get_kind() != JsonKind::kString) return std::nullopt;
  return child.value.decode_text();
}

absl::flat_hash_set<std::string> collect_strings(Strings values) {
  absl::flat_hash_set<std::string> strings;
  for (const Value& value : values) {
    yield_if_slice_expired();
    if (!value.is_null()) strings.emplace(value.get_string());
  }
  return strings;
}

// The second argument is a text or a text array.
Strings get_name_arguments(const Call& call) {
  return call.signature.argument_types[1] == kText ? call.arguments.subspan(1)
                                                   : call.arguments[1].get_array();
}

bool has_name(string_view text, string_view name) {
  const JsonView json(text);
  if (json.is_scalar()) return json.is_string(name);
  for (JsonChildReader reader(json); !reader.is_at_end();) {
    if (reader.read_child().is_string(name)) return true;
    if (json.get_kind() == JsonKind::kObject) reader.read_child();
  }
  return false;
}

template <bool kRequiresAll>
bool has_names(string_view text, const Call& call) {
  absl::flat_hash_set<std::string> missing = collect_strings(get_name_arguments(call));
  const std::size_t name_count = missing.size();
  const JsonView json(text);
  Container container(json);
  if (json.is_scalar()) container.children.push_back({.value = json});
  for (const JsonMember& child : container.children) {
    yield_if_slice_expired();
    if (const auto name = get_name(child, container.is_object)) missing.erase(*name);
  }
  return kRequiresAll ? missing.empty() : missing.size() < name_count;
}

Result<Container> open_container(string_view text) {
  const JsonView json(text);
  if (!json.is_scalar()) return Container(json);
  return make_error(ErrorCode::kInvalidParameterValue, "cannot modify a jsonb scalar");
}

Result<Value> delete_names(string_view json, const Call& call) {
  Container container = TRY(open_container(json));
  const absl::flat_hash_set<std::string> names = collect_strings(get_name_arguments(call));
  std::erase_if(container.children, [&](const JsonMember& child) {
    const std::optional<std::string> name = get_name(child, container.is_object);
    return name && names.contains(*name);
  });
  return make_jsonb(container.format_text());
}

Result<Value> delete_element(string_view json, std::int64_t index) {
  TRY(check_json_kind(JsonView(json), JsonKind::kArray));
  Container array((JsonView(json)));
  if (const auto resolved = resolve_json_index(index, array.children.size())) {
    array.children.erase(array.children.begin() + static_cast<std::ptrdiff_t>(*resolved));
  }
  return make_jsonb(array.format_text());
}

// Merges two objects. Any other operand that is not an array becomes an element.
Result<Value> concatenate_documents(string_view left, string_view right) {
  const bool are_objects = left.starts_with('{') && right.starts_with('{');
  Container result(JsonView(are_objects ? "{}" : "[]"));
  for (const JsonView operand : {JsonView(left), JsonView(right)}) {
    if (are_objects || operand.get_kind() == JsonKind::kArray) {
      std::ranges::move(Container(operand).children, std::back_inserter(result.children));
    } else {
      result.children.push_back({.value = operand});
    }
  }
  return make_jsonb(result.format_text());
}

struct PathEdit {
  std::optional<JsonView> replacement;  // Empty to delete.
  bool creates_missing = false;
};

// Returns the index of the child that step names, or nothing.
Result<std::optional<std::size_t>> find_child(const Container& container, string_view step) {
  if (container.is_object) {
    const auto child = std::ranges::find(container.children, step, &JsonMember::key);
    if (child == container.children.end()) return std::nullopt;
    return child - container.children.begin();
  }
  const std::optional<std::int64_t> index = parse_json_index(step);
  if (!index) {
    return make_error(ErrorCode::kInvalidTextRepresentation,
                      "path element \"{}\" is not an integer", step);
  }
  return resolve_json_index(*index, container.children.size());
}

Result<std::string> edit_at_path(JsonView json, Strings path, const PathEdit& edit) {
  if (path.front().is_null()) {
    return make_error(ErrorCode::kNullValueNotAllowed, "a path element is null");
  }
  if (json.is_scalar()) return std::string(json.get_text());
  Container container(json);
  std::vector<JsonMember>& children = container.children;
  const string_view step = path.front().get_string();
  const std::optional<std::size_t> index = TRY(find_child(container, step));
  std::string edited_child;
  if (index && path.size() > 1) {
    edited_child = TRY(edit_at_path(children[*index].value, path.subspan(1), edit));
    children[*index].value = JsonView(edited_child);
  } else if (index && edit.replacement) {
    children[*index].value = *edit.replacement;
  } else if (index) {
    children.erase(children.begin() + static_cast<std::ptrdiff_t>(*index));
  } else if (path.size() == 1 && edit.creates_missing) {
    const bool is_before_start = parse_json_index(step).value_or(0) < 0;
    children.insert(is_before_start ? children.begin() : children.end(),
                    {.key = std::string(step), .value = *edit.replacement});
  }
  return container.format_text();
}

// Implements jsonb_set, and #- if there is no replacement.
Result<Value> edit_document(string_view json, Strings path, std::optional<string_view> replacement,
                            std::optional<bool> creates_missing) {
  PathEdit edit;
  if (replacement) edit = {JsonView(*replacement), creates_missing.value_or(true)};
  const bool is_empty = TRY(open_container(json)).children.empty();
  if (path.empty() || (is_empty && !edit.creates_missing)) return Value::from_string(json);
  return make_jsonb(TRY(edit_at_path(JsonView(json), path, edit)));
}

void append_without_nulls(JsonView json, std::string& output) {
  if (json.is_scalar()) {
    output += json.get_text();
    return;
  }
  Container container(json);
  std::erase_if(container.children, [&](const JsonMember& child) {
    return container.is_object && child.value.get_kind() == JsonKind::kNull;
  });
  container.append_to(output, [&](const JsonMember& child, std::string& text) {
    container.append_key_of(child, text);
    append_without_nulls(child.value, text);
  });
}

Result<Value> strip_nulls(string_view json) {
  std::string text;
  append_without_nulls(JsonView(json), text);
  return make_jsonb(text);
}

Result<void> append_indented(JsonView json, std::size_t depth, std::string& output) {
  if (json.is_scalar()) return check_value_size(output.append(json.get_text()).size());
  const Container container(json);
  output += json.get_text().front();
  for (const JsonMember& child : container.children) {
    yield_if_slice_expired();
    output.append(&child != container.children.data() ? ",\n" : "\n").append(4 * (depth + 1), ' ');
    container.append_key_of(child, output);
    TRY(append_indented(child.value, depth + 1, output));
  }
  output.append("\n").append(4 * depth, ' ') += json.get_text().back();
  return check_value_size(output.size());
}

Result<std::string> format_indented(string_view json) {
  std::string text;
  TRY(append_indented(JsonView(json), 0, text));
  return text;
}

}  // namespace

void register_jsonb_functions(Registry& registry) {
  registry.add_operator("@>", {kJsonb, kJsonb}, kBool, adapt<ContainmentTest::test_documents>());
  registry.add_operator("<@", {kJsonb, kJsonb}, kBool,
                        adapt([](string_view inner, string_view outer) {
                          return ContainmentTest::test_documents(outer, inner);
                        }));
  registry.add_operator("?", {kJsonb, kText}, kBool, adapt<has_name>());
  registry.add_function("jsonb_exists", {kJsonb, kText}, kBool, adapt<has_names<false>>());
  registry.add_operator("?|", {kJsonb, kTextArray}, kBool, adapt<has_names<false>>());
  registry.add_operator("?&", {kJsonb, kTextArray}, kBool, adapt<has_names<true>>());
  registry.add_operator("||", {kJsonb, kJsonb}, kJsonb, adapt<concatenate_documents>());
  registry.add_operator("-", {kJsonb, kText}, kJsonb, adapt<delete_names>());
  registry.add_operator("-", {kJsonb, kTextArray}, kJsonb, adapt<delete_names>());
  registry.add_operator("-", {kJsonb, kInt4}, kJsonb, adapt<delete_element>());
  registry.add_operator("#-", {kJsonb, kTextArray}, kJsonb, adapt<edit_document>());
  registry.add_function("jsonb_set", {kJsonb, kTextArray, kJsonb}, kJsonb, adapt<edit_document>());
  registry.add_function("jsonb_set", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb,
                        adapt<edit_document>());
  registry.add_function("jsonb_strip_nulls", {kJsonb}, kJsonb, adapt<strip_nulls>());
  registry.add_function("jsonb_pretty", {kJsonb}, kText, adapt<format_indented>());
}

}  // namespace quorate
