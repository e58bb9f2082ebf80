#include "sql/plan/code_privileges.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "base/check.h"
#include "sql/catalog/system_objects.h"

namespace quorate {

std::optional<ObjectId> find_owner_id(const Catalog& catalog, ObjectId object_id) {
  if (!is_temporary_id(object_id)) [[likely]] {
    return std::nullopt;
  }
  const ObjectOption* option = catalog.find_option({object_id}, kOwnerOptionName);
  if (option == nullptr) return std::nullopt;
  ObjectId owner_id = 0;
  const bool is_number = absl::SimpleAtoi(option->value, &owner_id);
  CHECK(is_number, "object {} has the owner {}", object_id, option->value);
  return owner_id;
}

Result<void> check_code_owner(const StatementContext& context, ObjectId object_id,
                              std::string_view kind, std::string_view name) {
  if (find_owner_id(*context.catalog, object_id).value_or(context.role_id) == context.role_id)
    return {};
  return make_error(
      ErrorCode::kInsufficientPrivilege,
      R"(permission denied: {} "{}" belongs to another role, and cannot run as role "{}")", kind,
      name, context.user_name);
}

bool may_change_role(const plan::Expression& root) {
  return plan::contains_expression(root, [](const plan::Expression& expression) {
    const auto* call = expression.get_if<plan::SystemCall>();
    if (call == nullptr || call->function->name != "set_config") return false;
    const auto* name = expression.operands.front().get_if<plan::Constant>();
    return name == nullptr || name->value.is_null() ||
           absl::EqualsIgnoreCase(std::string(name->value.get_string()), "role");
  });
}

Result<void> check_role_change(const StatementContext& context, ObjectId object_id,
                               std::string_view kind, std::string_view name) {
  if (context.role_id == context.session_role_id || !find_owner_id(*context.catalog, object_id))
    return {};
  return make_error(ErrorCode::kInsufficientPrivilege,
                    R"(permission denied: {} "{}" of role "{}" can change the role)", kind, name,
                    context.user_name);
}

}  // namespace quorate
