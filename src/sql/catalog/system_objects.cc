#include "sql/catalog/system_objects.h"

#include "base/check.h"

namespace quorate {

void SystemObjects::add_table(VirtualTable table) {
  auto key = std::pair(table.namespace_name, table.name);
  for (const auto& [name, other] : tables_) {
    CHECK(other.id != table.id || name == key, "system tables {} and {} have the same OID {}",
          other.name, table.name, table.id);
  }
  tables_.insert_or_assign(std::move(key), std::move(table));
}

void SystemObjects::add_function(SystemFunction function) {
  std::vector<SystemFunction>& overloads = functions_[function.name];
  overloads.push_back(std::move(function));
}

const VirtualTable* SystemObjects::find_table(std::string_view namespace_name,
                                              std::string_view name) const {
  const auto entry = tables_.find({std::string(namespace_name), std::string(name)});
  return entry == tables_.end() ? nullptr : &entry->second;
}

std::span<const SystemFunction> SystemObjects::find_functions(std::string_view name) const {
  const auto entry = functions_.find(name);
  if (entry == functions_.end()) return {};
  return entry->second;
}

}  // namespace quorate
