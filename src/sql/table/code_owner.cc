#include "sql/table/code_owner.h"

#include <algorithm>
#include <array>

#include "sql/binder/binder.h"
#include "sql/catalog/system_objects.h"
#include "sql/plan/code_privileges.h"
#include "sql/plan/privileges.h"

namespace quorate {
namespace {

// The system functions that every role may call with any argument.
constexpr std::array<std::string_view, 7> kUnprivilegedFunctionNames = {
    "current_database",   "current_setting", "current_user", "pg_backend_pid",
    "pg_current_xact_id", "session_user",    "txid_current"};

// Ignores the operands of expression, apart from the sequence of a nextval.
bool can_exceed_privileges(const Catalog& catalog, ObjectId owner_id,
                           const plan::Expression& expression) {
  const auto* call = expression.get_if<plan::SystemCall>();
  if (call == nullptr) return false;
  if (call->function->routine) return true;
  const std::string& name = call->function->name;
  if (name != "nextval" && name != "quorate_default_nextval")
    return std::ranges::count(kUnprivilegedFunctionNames, name) == 0;
  const auto* sequence = expression.operands.front().get_if<plan::Constant>();
  return sequence == nullptr || sequence->value.is_null() ||
         !has_privilege(catalog, owner_id,
                        {static_cast<ObjectId>(sequence->value.get_integer()), Privilege::kUsage});
}

}  // namespace

Result<void> check_expression_owner(StatementContext& context, const TableSchema& table) {
  const std::optional<ObjectId> owner_id = find_owner_id(*context.catalog, table.id);
  if (!owner_id || (owner_id == context.role_id && owner_id == context.session_role_id)) return {};
  const auto check_expression = [&](std::string_view sql, Type type, std::string_view kind,
                                    std::string_view name) -> Result<void> {
    const plan::Expression root = TRY(bind_stored_expression(sql, context, &table, type, kind));
    if (may_change_role(root)) TRY(check_role_change(context, table.id, kind, name));
    const bool uses_privilege = plan::contains_expression(root, [&](const auto& expression) {
      return can_exceed_privileges(*context.catalog, *owner_id, expression);
    });
    return uses_privilege ? check_code_owner(context, table.id, kind, name) : Result<void>();
  };
  for (const ColumnSchema& column : table.columns) {
    if (column.default_sql.empty()) continue;
    TRY(check_expression(column.default_sql, column.type, "the default of column", column.name));
  }
  for (const CheckConstraint& check : table.checks) {
    TRY(check_expression(check.sql, {TypeId::kBool}, "check constraint", check.name));
  }
  return {};
}

}  // namespace quorate
