#include "sql/catalog/row_conversion.h"

#include <algorithm>

#include "runtime/time_slice.h"
#include "types/record.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

bool is_varying_string(TypeId type) {
  return type == TypeId::kText || type == TypeId::kVarchar;
}

// Returns the value of column, which object has and old_object lacks, in a row of old_object.
Result<Value> get_missing_field(const ColumnSchema& column, const CatalogObject& old_object,
                                const CatalogObject& object, const Catalog& catalog) {
  const auto* old_table = std::get_if<TableSchema>(&old_object);
  const auto* table = std::get_if<TableSchema>(&object);
  if (old_table == nullptr || table == nullptr) return Value();
  // A rollback has restored the column, and the row has lost its value.
  if (column.id < old_table->next_column_id) return make_changed_record_error();
  if (column.initial_value) {
    std::string_view encoding = *column.initial_value;
    return read_stored(column.type, encoding);
  }
  // TRUNCATE and a rewrite replace the trees, and discard initial_value.
  if (table->overflow_tree != old_table->overflow_tree || column.is_generated() ||
      !catalog.get_default_sql(column).empty()) {
    return make_changed_record_error();
  }
  return Value();
}

Result<Value> convert_rows(TypeId type, const Value& value, const Catalog& old_catalog,
                           const Catalog& catalog);

Result<Value> convert_record(RecordView record, const Catalog& old_catalog,
                             const Catalog& catalog) {
  std::vector<TypeId> types;
  std::vector<Value> fields;
  for (const Value& field : record.get_fields()) {
    types.push_back(record.get_field_type(types.size()));
    fields.push_back(TRY(convert_rows(types.back(), field, old_catalog, catalog)));
  }
  const CatalogObject* const old_object = old_catalog.find_type_object(record.get_type());
  const CatalogObject* const object = catalog.find_type_object(record.get_type());
  // The columns of a record that is older than old_catalog are unknown.
  if (object == old_object || object == nullptr || old_object == nullptr ||
      !std::ranges::equal(get_object_columns(*old_object), types, {},
                          [](const ColumnSchema& column) { return column.type.id; })) {
    return make_record(record.get_type(), types, fields, record.get_names());
  }
  const std::span<const ColumnSchema> old_columns = get_object_columns(*old_object);
  std::vector<TypeId> new_types;
  std::vector<Value> new_fields;
  for (const ColumnSchema& column : get_object_columns(*object)) {
    const std::size_t index =
        std::ranges::find(old_columns, column.id, &ColumnSchema::id) - old_columns.begin();
    new_types.push_back(column.type.id);
    if (index == fields.size()) {
      new_fields.push_back(TRY(get_missing_field(column, *old_object, *object, catalog)));
      continue;
    }
    new_fields.push_back(fields[index]);
    if (!new_fields.back().is_null() && types[index] != column.type.id &&
        !(is_varying_string(types[index]) && is_varying_string(column.type.id))) {
      return make_changed_record_error();
    }
  }
  return make_record(record.get_type(), new_types, new_fields);
}

Result<Value> convert_rows(TypeId type, const Value& value, const Catalog& old_catalog,
                           const Catalog& catalog) {
  if (value.is_null() || !may_contain_rows(type)) return value;
  if (is_record_type(type)) return convert_record(RecordView(value), old_catalog, catalog);
  std::vector<Value> elements;
  for (const Value& element : value.get_array()) {
    yield_if_slice_expired();
    elements.push_back(TRY(convert_rows(get_scalar_type(type), element, old_catalog, catalog)));
  }
  return Value::from_array(std::move(elements));
}

}  // namespace

Result<Value> convert_outdated_rows(TypeId type, const Value& value, const Catalog& old_catalog,
                                    const Catalog& catalog) {
  std::vector<TypeId> visited_types;
  if (&old_catalog == &catalog || !may_contain_rows(type) ||
      !may_type_differ({type}, old_catalog, catalog, visited_types)) {
    return value;
  }
  return convert_rows(type, value, old_catalog, catalog);
}

bool may_type_differ(Type value_type, const Catalog& old_catalog, const Catalog& catalog,
                     std::vector<TypeId>& visited_types) {
  const TypeId type = get_scalar_type(value_type.get_declared_id());
  if (type == TypeId::kRecord) return true;
  if (!is_user_type(type) || std::ranges::count(visited_types, type) > 0) return false;
  visited_types.push_back(type);
  const CatalogObject* const old_object = old_catalog.find_type_object(type);
  const CatalogObject* const object = catalog.find_type_object(type);
  // A temporary type is in neither shared catalog.
  if (old_object == nullptr || object == nullptr) return old_object != object;
  if (const auto* schema = std::get_if<TypeSchema>(object);
      schema != nullptr && !is_composite_type(type)) {
    return object != old_object ||
           may_type_differ(schema->base_type, old_catalog, catalog, visited_types);
  }
  return !std::ranges::equal(
      get_object_columns(*old_object), get_object_columns(*object),
      [&](const ColumnSchema& old_column, const ColumnSchema& column) {
        return old_column.id == column.id && old_column.name == column.name &&
               old_column.type == column.type &&
               !may_type_differ(column.type, old_catalog, catalog, visited_types);
      });
}

}  // namespace quorate
