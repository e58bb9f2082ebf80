#pragma once

// The raw parse tree of libpg_query, declared by PostgreSQL's server headers. Reading it directly
// is ten times faster than decoding the library's protobuf output
// (journal/decisions/sql-parser.md). Only source files in this directory may include this header.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"

// clang-format off
extern "C" {
#include <pg_query.h>
#include <postgres.h>
#include <nodes/parsenodes.h>
#include <pg_query/pg_query_internal.h>
}
// clang-format on

// These macros of PostgreSQL break C++ headers that are included later.
#undef printf
#undef fprintf
#undef sprintf
#undef snprintf
#undef vprintf
#undef vfprintf
#undef vsprintf
#undef vsnprintf
#undef strerror
#undef strerror_r
#undef qsort
#undef gettext
#undef dgettext
#undef ngettext
#undef dngettext
#undef _
#undef Min
#undef Max
#undef Abs

namespace quorate {

// libpg_query reorders LimitOption. No other type of a supported statement differs from the
// headers.
inline constexpr auto kLimitWithTies = static_cast<LimitOption>(2);

// Returns the tag of any parse node.
inline NodeTag get_tag(const void* node) {
  return static_cast<const Node*>(node)->type;
}

// Requires that node has the tag of NodeType.
template <typename NodeType>
const NodeType& cast_node(const void* node) {
  return *static_cast<const NodeType*>(node);
}

// Returns the elements of list, which may be null.
template <typename NodeType = Node>
std::span<const NodeType* const> get_elements(const List* list) {
  static_assert(sizeof(ListCell) == sizeof(NodeType*));
  if (list == nullptr) return {};
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast): a cell is a union of a pointer.
  return {reinterpret_cast<const NodeType* const*>(list->elements),
          static_cast<std::size_t>(list->length)};
}

// Returns the empty string for a null pointer.
inline std::string copy_string(const char* text) {
  return text == nullptr ? std::string() : std::string(text);
}

// Requires a String node.
inline std::string_view get_string(const void* node) {
  CHECK(get_tag(node) == T_String);
  return cast_node<String>(node).sval;
}

// Converts a node's zero-based location, which is -1 if unknown, to an error position.
inline int get_position(int location) {
  return location + 1;
}

}  // namespace quorate
