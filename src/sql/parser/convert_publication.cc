// Converts the statements about publications.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "sql/parser/convert_ddl.h"

namespace quorate {
namespace {

using MemberChange = ast::DefinePublication::MemberChange;

Result<PublishedEvents> parse_events(const std::string& list) {
  PublishedEvents events;
  for (const absl::string_view part : absl::StrSplit(list, ',', absl::SkipWhitespace())) {
    const std::string name(absl::StripAsciiWhitespace(part));
    const auto* event =
        std::ranges::find(kPublishableEvents, absl::AsciiStrToUpper(name), get_event_name);
    if (event == kPublishableEvents.end()) {
      return make_syntax_error(
          fmt::format(R"(unrecognized value for publication option "publish": "{}")", name));
    }
    events.add_event(*event);
  }
  return events;
}

Result<void> convert_options(const List* options, ast::DefinePublication& result) {
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string_view name = option->defname;
    if (name == "publish_via_partition_root") {
      result.uses_partition_root = TRY(convert_boolean_option(*option));
    } else if (name != "publish") {
      return make_syntax_error(fmt::format(R"(unrecognized publication parameter: "{}")", name),
                               option->location);
    } else if (option->arg != nullptr && get_tag(option->arg) == T_String) {
      result.events = TRY(parse_events(convert_value_to_text(option->arg)));
    } else {
      return make_syntax_error("publish requires a string", option->location);
    }
  }
  return {};
}

Result<void> convert_members(const List* objects, ast::DefinePublication& result) {
  for (const PublicationObjSpec* object : get_elements<PublicationObjSpec>(objects)) {
    if (object->pubobjtype != PUBLICATIONOBJ_TABLE) {
      result.namespace_names.push_back(copy_string(object->name));
      continue;
    }
    const PublicationTable& table = *object->pubtable;
    if (result.member_change == MemberChange::kDrop &&
        (table.whereClause != nullptr || table.columns != nullptr)) {
      return make_syntax_error("ALTER PUBLICATION ... DROP takes no column list or WHERE clause");
    }
    result.tables.push_back({TRY(convert_table_name(*table.relation)),
                             convert_strings(table.columns),
                             TRY(convert_optional_expression(table.whereClause))});
  }
  return {};
}

Result<ast::DdlStatement> convert_creation(const CreatePublicationStmt& statement) {
  ast::DefinePublication result{.name = statement.pubname,
                                .is_new = true,
                                .has_all_tables = statement.for_all_tables,
                                .events = PublishedEvents()};
  for (const TriggerEvent event : kPublishableEvents) {
    result.events->add_event(event);
  }
  TRY(convert_options(statement.options, result));
  TRY(convert_members(statement.pubobjects, result));
  return ast::DdlStatement{std::move(result), "CREATE PUBLICATION"};
}

ast::DdlStatement make_alteration(ast::DefinePublication body) {
  return {std::move(body), "ALTER PUBLICATION"};
}

Result<ast::DdlStatement> convert_alteration(const AlterPublicationStmt& statement) {
  ast::DefinePublication result{.name = statement.pubname};
  if (statement.action == AP_DropObjects) result.member_change = MemberChange::kDrop;
  if (statement.action == AP_SetObjects) result.member_change = MemberChange::kSet;
  TRY(convert_options(statement.options, result));
  TRY(convert_members(statement.pubobjects, result));
  return make_alteration(std::move(result));
}

}  // namespace

Result<std::optional<ast::DdlStatement>> convert_publication_statement(const Node* node) {
  switch (get_tag(node)) {
    case T_CreatePublicationStmt:
      return convert_creation(cast_node<CreatePublicationStmt>(node));
    case T_AlterPublicationStmt:
      return convert_alteration(cast_node<AlterPublicationStmt>(node));
    case T_RenameStmt: {
      const auto& statement = cast_node<RenameStmt>(node);
      if (statement.renameType != OBJECT_PUBLICATION) return std::nullopt;
      return make_alteration(
          {.name = std::string(get_string(statement.object)), .new_name = statement.newname});
    }
    case T_AlterOwnerStmt: {
      const auto& statement = cast_node<AlterOwnerStmt>(node);
      if (statement.objectType != OBJECT_PUBLICATION) return std::nullopt;
      return make_alteration({.name = std::string(get_string(statement.object)),
                              .owner_name = convert_role_name(*statement.newowner)});
    }
    case T_CommentStmt: {
      const auto& statement = cast_node<CommentStmt>(node);
      if (statement.objtype != OBJECT_PUBLICATION) return std::nullopt;
      return ast::DdlStatement{
          ast::DefinePublication{.name = std::string(get_string(statement.object)),
                                 .comment = copy_string(statement.comment)},
          "COMMENT"};
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(node);
      if (statement.removeType != OBJECT_PUBLICATION) return std::nullopt;
      return ast::DdlStatement{
          ast::DropPublications{convert_strings(statement.objects), statement.missing_ok},
          "DROP PUBLICATION"};
    }
    default:
      return std::nullopt;
  }
}

ast::SetReplicaIdentity convert_replica_identity(const ReplicaIdentityStmt& statement) {
  return {static_cast<ReplicaIdentity>(kReplicaIdentityCodes.find(statement.identity_type)),
          copy_string(statement.name)};
}

}  // namespace quorate
