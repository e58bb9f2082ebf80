#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/parser/routine_ast.h"

namespace quorate::ast {

// Stands for SESSION_USER in place of the name of a role. No identifier contains a zero byte.
inline constexpr std::string_view kSessionRoleName{"\0", 1};

// CREATE ROLE or ALTER ROLE. An option that was not given is absent.
struct DefineRole {
  // Empty for CURRENT_USER, here and below.
  std::string name;
  bool is_new = false;
  std::optional<bool> can_log_in;
  std::optional<bool> is_superuser;
  std::optional<bool> can_replicate;
  // Empty for PASSWORD NULL.
  std::optional<std::string> password;

  bool operator==(const DefineRole&) const = default;
};

struct DropRoles {
  std::vector<std::string> names;
  bool if_exists = false;
};

// GRANT or REVOKE.
struct ChangePrivileges {
  enum class Target : std::uint8_t {
    kTables,
    kSequences,
    kNamespaces,
    kFunctions,
    kProcedures,
    kRoutines
  };
  bool is_grant = true;
  // In lower case. Empty for ALL PRIVILEGES.
  std::vector<std::string> privilege_names;
  Target target = Target::kTables;
  std::vector<QualifiedName> relations;
  // Those of ON SCHEMA, or of ALL ... IN SCHEMA.
  std::vector<std::string> namespace_names;
  std::vector<std::string> role_names;
  std::vector<RoutineName> routines;
};

// ALTER ... OWNER TO.
struct ChangeOwner {
  enum class Kind : std::uint8_t { kRelation, kType, kSchema };
  Kind kind = Kind::kRelation;
  QualifiedName name;
  bool if_exists = false;
  std::string role_name;
};

}  // namespace quorate::ast
