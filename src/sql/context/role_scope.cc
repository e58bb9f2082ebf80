#include "sql/context/role_scope.h"

#include <utility>

#include "sql/plan/privileges.h"

namespace quorate {
namespace {

std::string get_role_name(const SessionContext& context, ObjectId role_id) {
  if (role_id == context.session_role_id) return context.session_user_name;
  if (role_id == kSuperuserId) return context.superuser_name;
  const auto* role = context.catalog->find_object<RoleSchema>(role_id);
  // A dropped role has no privilege left.
  return role == nullptr ? std::to_string(role_id) : role->name;
}

}  // namespace

RoleScope::RoleScope(SessionContext& context, ObjectId role_id)
    : context_(context),
      old_role_id_(context.role_id),
      old_user_name_(context.user_name),
      had_fixed_role_(std::exchange(context.has_fixed_role, true)) {
  switch_role(role_id);
}

void RoleScope::switch_role(ObjectId role_id) {
  context_.role_id = role_id;
  context_.user_name = get_role_name(context_, role_id);
  context_.settings.set_superuser(is_superuser(*context_.catalog, role_id));
}

RoleScope::~RoleScope() {
  context_.role_id = old_role_id_;
  context_.user_name = std::move(old_user_name_);
  context_.has_fixed_role = had_fixed_role_;
  context_.settings.set_superuser(is_superuser(*context_.catalog, old_role_id_));
}

}  // namespace quorate
