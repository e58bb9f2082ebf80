#include "sql/system/operator_classes.h"

#include <map>

#include "sql/system/catalog_listing.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;

// The OID of the input type, which also stands in for that of the class, and the class name.
using OperatorClass = std::pair<ObjectId, std::string>;

OperatorClass get_operator_class(TypeId type) {
  constexpr ObjectId kAnyArrayId = 2277;
  constexpr ObjectId kAnyEnumId = 3500;
  if (is_array_type(type)) return {kAnyArrayId, "array_ops"};
  if (is_enum_type(type)) return {kAnyEnumId, "enum_ops"};
  if (is_user_type(type)) type = kRecord;
  if (type == kVarchar) type = kText;
  if (type == kCidr) type = kInet;
  return {get_oid(type), std::string(get_type_info(type).name) + "_ops"};
}

OperatorClass get_operator_class(IndexReference index, const IndexColumn& column) {
  return get_operator_class(index.table->get_key_column(column).type.id);
}

std::vector<OperatorClass> list_operator_classes(const StatementContext& context) {
  std::map<ObjectId, std::string> names_by_id;
  for (const IndexReference index : list_indexes(context)) {
    for (const IndexColumn& column : index.index->columns) {
      names_by_id.insert(get_operator_class(index, column));
    }
  }
  return {names_by_id.begin(), names_by_id.end()};
}

}  // namespace

std::vector<ObjectId> list_operator_class_ids(IndexReference index) {
  std::vector<ObjectId> ids;
  ids.reserve(index.index->columns.size());
  for (const IndexColumn& column : index.index->columns) {
    ids.push_back(get_operator_class(index, column).first);
  }
  return ids;
}

void add_pg_opclass(SystemObjects& objects) {
  using Item = OperatorClass;
  add_virtual_table<Item>(objects, {2616, "pg_opclass"}, list_operator_classes,
                          {{"oid", kOid, &Item::first},
                           {"opcmethod", kOid, kBtreeAccessMethodId},
                           {"opcname", kName, &Item::second},
                           {"opcnamespace", kOid, kSystemNamespaceId},
                           {"opcowner", kOid, kSuperuserId},
                           {"opcintype", kOid, &Item::first},
                           {"opcdefault", kBool, true}});
}

}  // namespace quorate
