#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/plan/expression.h"

namespace quorate {

// What the names and untyped literals of a query or expression were resolved to. The catalog
// stores views, defaults and constraints as SQL, and DDL uses this to keep their meaning fixed.
struct BindingTrace {
  struct Table {
    ObjectId id = 0;
    plan::Slot first_slot = 0;
  };

  // A string literal that is not part of a view which the statement reads.
  struct Literal {
    Type type;
    // Set if the text needs the session to be read, as 'today' does: a spelling that does not.
    std::optional<std::string> absolute_text;
    // The value of a regtype.
    std::optional<TypeId> named_type;
    // The value of a regclass.
    ObjectId relation_id = 0;
  };

  // A relation in FROM that is not part of a view which the statement reads.
  struct RelationName {
    ObjectId id = 0;
    int position = 0;
    bool has_alias = false;
  };

  // A column of a table or view that is used as a field of its row type.
  struct Field {
    ObjectId relation_id = 0;
    std::uint16_t column_id = 0;
    Type type;

    bool operator==(const Field&) const = default;
  };

  // An input: outside views, system tables lack these columns, each given as "table.column".
  std::span<const std::string_view> hidden_system_columns;
  // An input: outside views, NULLIF of two time types has their common type, as in release 0.1.0.
  bool widens_null_if = false;
  // An input: upgrade_view_sql is testing the query, and need not test its views in advance.
  bool is_upgrade_test = false;
  // An input: used_slots omits the positional aliases.
  bool omits_alias_uses = false;

  std::vector<RelationName> relation_names;
  // By position, the namespaces of those relations, and of user types outside such views.
  std::map<int, std::string> namespace_names;
  // The uses of stored tables, and of functions in FROM that return their rows.
  std::vector<Table> tables;
  // In binding order. Excludes the columns of such functions, which are in used_slots.
  std::vector<Field> used_fields;
  // The text outside views would have another meaning under another ViewSchema::syntax_version.
  bool depends_on_syntax_version = false;
  // If so: more than the type of a row would differ.
  bool has_version_dependent_value = false;
  // The column that each name, wildcard and positional alias stands for, in binding order.
  std::vector<plan::Slot> used_slots;
  // By position, the qualified names of the columns that each name and wildcard outside such views
  // stands for.
  std::map<int, std::string> column_references;
  // The relations, user types and schemas that regclass, regtype and regnamespace literals
  // name, the user types of casts, and the relations whose row types the called routines have.
  std::vector<ObjectId> named_objects;
  // The positions of the names of routines, which are in named_objects too.
  std::set<int> routine_positions;
  // By position, the name of each type that widens_null_if has given to a call.
  std::map<int, std::string> widened_calls;
  // The field names of whole-row references, which can become JSON keys.
  std::vector<std::string> json_keys;
  // By position in the statement.
  std::map<int, Literal> literals;
  // By the position of an expression, the source and target type of each of its implicit casts.
  std::map<int, std::set<std::pair<TypeId, TypeId>>> implicit_casts;
};

}  // namespace quorate
