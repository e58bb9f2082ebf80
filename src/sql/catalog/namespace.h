#pragma once

// What SQL calls a schema is a namespace here, because "schema" means the definition of an object.

#include <absl/container/inlined_vector.h>

#include <array>
#include <string>
#include <string_view>

#include "sql/catalog/schema.h"

namespace quorate {

// A stored format. The built-in namespaces, public among them, are not stored.
struct NamespaceSchema {
  ObjectId id = 0;
  std::string name;
};

struct NamedObject {
  ObjectId id;
  std::string_view name;
};

inline constexpr std::string_view kInformationSchema = "information_schema";

inline constexpr ObjectId kSystemNamespaceId = 11;
inline constexpr ObjectId kPublicNamespaceId = 2200;
// Holds the objects of one session. See sql/context/temporary_objects.h.
inline constexpr std::string_view kTemporaryNamespace = "pg_temp";
inline constexpr ObjectId kTemporaryNamespaceId = 16383;
inline constexpr std::array<NamedObject, 4> kBuiltInNamespaces = {
    {{kSystemNamespaceId, kSystemNamespace},
     {kPublicNamespaceId, kPublicNamespace},
     {13000, kInformationSchema},
     {kTemporaryNamespaceId, kTemporaryNamespace}}};

constexpr bool is_system_namespace(ObjectId namespace_id) {
  return namespace_id < kFirstUserObjectId && namespace_id != kPublicNamespaceId &&
         namespace_id != kTemporaryNamespaceId;
}

// The ids of the namespaces in which an unqualified name is searched, after pg_catalog.
using SearchPath = absl::InlinedVector<ObjectId, 4>;

// The path of the SQL that the catalog stores, which qualifies the names in other namespaces.
inline constexpr std::array<ObjectId, 1> kStoredSearchPath = {kPublicNamespaceId};

// An ObjectOption of a relation or type outside public: the id of its namespace, in decimal.
inline constexpr std::string_view kNamespaceOptionName = "namespace";
// An ObjectOption of a temporary object that a role other than a superuser has created: the id of
// that role, in decimal.
inline constexpr std::string_view kOwnerOptionName = "owner";
// ObjectOptions of a temporary table, for ON COMMIT DROP and ON COMMIT DELETE ROWS.
inline constexpr std::string_view kDropOnCommitOptionName = "drop_on_commit";
inline constexpr std::string_view kDeleteOnCommitOptionName = "delete_on_commit";
// An ObjectOption of a namespace.
inline constexpr std::string_view kCommentOptionName = "comment";
// An ObjectOption of the database, present while public does not exist.
inline constexpr std::string_view kDroppedPublicOptionName = "dropped_public";

}  // namespace quorate
