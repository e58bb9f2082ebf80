#pragma once

#include <string>

#include "sql/context/session_context.h"

namespace quorate {

// Makes the session run as role_id for as long as it lives. SET ROLE fails meanwhile, because it
// would return to the privileges of the login.
class RoleScope {
 public:
  RoleScope(SessionContext& context, ObjectId role_id);
  RoleScope(const RoleScope&) = delete;
  RoleScope& operator=(const RoleScope&) = delete;
  ~RoleScope();

  // Replaces role_id. The destructor still restores the original role.
  void switch_role(ObjectId role_id);

 private:
  SessionContext& context_;
  ObjectId old_role_id_;
  std::string old_user_name_;
  bool had_fixed_role_;
};

}  // namespace quorate
