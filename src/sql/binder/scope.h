#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/catalog/catalog.h"
#include "sql/parser/ast.h"
#include "sql/plan/expression.h"

namespace quorate::binder {

class ExtractedCalls;

struct ScopeColumn {
  std::string name;
  plan::Slot slot = 0;
  Type type;
  plan::Collation collation = plan::Collation::kDefault;

  [[nodiscard]] plan::Expression make_reference() const {
    return plan::make_slot_reference(slot, type, collation);
  }
};

// A table, subquery, function or join, as expressions see it.
struct ScopeTable {
  // Empty if references cannot be qualified, as for the merged columns of USING.
  std::string name;
  std::vector<ScopeColumn> columns;
  // Those that `*` omits.
  std::vector<ScopeColumn> system_columns{};
  // Those that a view has gained since the creation of the view being bound. Only its whole row
  // has them.
  std::vector<ScopeColumn> later_columns{};
  // Set for a table or view without an alias.
  std::string_view namespace_name{};
  // Set for a stored table.
  const TableSchema* schema = nullptr;
  // Set for a table or view, whose rows keep these field names under column aliases.
  std::span<const ColumnSchema> row_type;
  // Set for a user's table or view, whose rows have a composite type.
  ObjectId relation_id = 0;
  // For a function, the composite type that it returns.
  TypeId result_type = TypeId::kRecord;
  bool is_system_table = false;
  bool requires_qualifier = false;
  // On the nullable side of an outer join.
  bool is_nullable = false;
  // A function that returns no record.
  bool is_scalar = false;
};

struct CommonTableEntry {
  enum class State : std::uint8_t {
    kUnbound,
    kInAnchor,
    kInRecursiveTerm,
    // Its query is a UNION with ORDER BY, LIMIT, OFFSET or a locking clause.
    kInUnionWithClauses,
    // A later table of the same clause, which this one names, is being bound.
    kWaiting,
    kBound,
  };

  std::string name;
  // An index into Plan::common_tables.
  std::uint32_t index = 0;
  State state = State::kUnbound;
  // Binds the table's query. Requires kUnbound.
  std::function<Result<void>()> bind_query;
  bool returns_rows = true;
  // Their slots are unused.
  std::vector<ScopeColumn> columns;
  std::vector<plan::Slot> outer_slots;
  int self_reference_count = 0;
  // The levels of nesting that a scan adds.
  int depth = 0;
};

// The names that one query level adds to those of the enclosing levels.
struct Scope {
  const Scope* parent = nullptr;
  std::vector<ScopeTable> tables;
  std::vector<CommonTableEntry*> common_tables;
  // Set if tables is the FROM clause of a SELECT.
  ExtractedCalls* calls = nullptr;
  // The tables of parent are earlier items of the same FROM clause.
  bool shares_parent_level = false;
};

// Gives the columns consecutive slots.
ScopeTable make_scope_table(std::string name, std::span<const ColumnSchema> columns,
                            plan::Slot first_slot);
// Also gives them their collations.
ScopeTable make_scope_table(std::string name, const Catalog& catalog, const TableSchema& table,
                            plan::Slot first_slot);

// Returns the column that has slot, or nullptr.
const ScopeColumn* find_column(const ScopeTable& table, plan::Slot slot);

// Fails with kDuplicateAlias if tables has one of the names in additions.
Result<void> add_tables(std::vector<ScopeTable> additions, std::vector<ScopeTable>& tables);

// Returns the columns that need no qualifier, in the order of `*`.
std::vector<ScopeColumn> list_visible_columns(std::span<const ScopeTable> tables);

// Returns the columns of `table_name.*`, or of `*` for an empty name.
Result<std::vector<ScopeColumn>> expand_star(const Scope& scope,
                                             const ast::ColumnReference& reference);

// Returns whether scope itself, not its parent, has a column that needs no qualifier.
bool has_local_column(const Scope& scope, std::string_view name);

Result<const ScopeColumn*> resolve_column(const Scope& scope,
                                          const ast::ColumnReference& reference);

// Returns the table if reference is `t.*`, or a name `t` that no column has. Otherwise nullptr.
const ScopeTable* find_whole_row(const Scope& scope, const ast::ColumnReference& reference);

// Returns nullptr if there is none.
CommonTableEntry* find_common_table(const Scope& scope, std::string_view name);

}  // namespace quorate::binder
