#pragma once

// Roles and their privileges. Like those of schema.h, these structs are a stored format.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/catalog/scram_verifier.h"

namespace quorate {

// The superuser of the cluster file. It is not stored in the catalog and cannot be changed by SQL.
inline constexpr ObjectId kSuperuserId = 10;

// The role whose privileges every other role has. It is stored from its first grant on.
inline constexpr std::string_view kPublicRoleName = "public";

enum class Privilege : std::uint8_t {
  kInsert,
  kSelect,
  kUpdate,
  kDelete,
  kTruncate,
  kUsage,
  kExecute
};

struct Grant {
  ObjectId relation_id = 0;
  Privilege privilege = Privilege::kSelect;

  auto operator<=>(const Grant&) const = default;
};

struct RoleSchema {
  ObjectId id = 0;
  std::string name;
  bool can_log_in = false;
  bool is_superuser = false;
  // Absent for a role without a password.
  std::optional<ScramVerifier> verifier;
  // Sorted. A grant on a dropped relation means nothing, because ids are never reused.
  std::vector<Grant> grants;
  bool can_replicate = false;
};

}  // namespace quorate
