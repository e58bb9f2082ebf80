#pragma once

#include <string_view>
#include <vector>

#include "sql/binder/binding_trace.h"
#include "sql/catalog/statement_context.h"

// What the parts of tables, types and routines depend on: the types of their columns, and the
// relations, types, routines, schemas and extensions that their expressions name. DROP, pg_depend
// and the order of a restore derive it from the definitions, so it is not stored. A view lists its
// own in ViewSchema::dependencies, and a foreign key its parent.

namespace quorate {

struct Dependency {
  enum class Part : std::uint8_t {
    // The base type or the default of a domain, or the signature of a routine.
    kWholeObject,
    kColumn,
    kDefault,
    kGenerationExpression,
    kCheck,
    kIndex,
    kTrigger,
  };

  // The table or type whose part depends on the object referenced_id.
  const CatalogObject* owner = nullptr;
  Part part = Part::kWholeObject;
  // The id of the type, constraint or index, or a ColumnSchema::id.
  ObjectId part_id = 0;
  std::string_view part_name;
  ObjectId referenced_id = 0;
  // The expression that names the object, or empty. If it calls a function, referenced_id is only a
  // candidate: see is_exact_dependency.
  std::string_view sql{};
};

// Binds the expression of dependency, which must have one.
Result<BindingTrace> trace_dependency(StatementContext& context, const Dependency& dependency);

// Returns false if the expression of dependency calls another function of the same name instead.
Result<bool> is_exact_dependency(StatementContext& context, const Dependency& dependency);

// Returns the existing objects that the calls, casts and literals of a stored expression name. sql
// may be empty.
Result<std::vector<ObjectId>> list_named_objects(const Catalog& catalog, std::string_view sql);

// Lists those of each owner in the order of Part.
Result<std::vector<Dependency>> list_dependencies(const Catalog& catalog);

// Returns those whose referenced_id is id.
Result<std::vector<Dependency>> list_dependents(const Catalog& catalog, ObjectId id);

// Returns the ids that object, of any kind, depends on or stores. They can repeat.
Result<std::vector<ObjectId>> list_referenced_ids(const Catalog& catalog,
                                                  const CatalogObject& object);

}  // namespace quorate
