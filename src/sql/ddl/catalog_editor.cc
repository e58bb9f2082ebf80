#include "sql/ddl/catalog_editor.h"

#include <array>

#include "base/check.h"
#include "sql/binder/index_time_zones.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/relation_uses.h"
#include "sql/catalog/system_trees.h"
#include "sql/catalog/temporary_trees.h"
#include "sql/ddl/publications.h"
#include "sql/plan/privileges.h"
#include "types/utf8.h"

namespace quorate {
namespace {

// A composite type is a relation in pg_class.
bool is_composite_name(const Catalog& catalog, ObjectId namespace_id, std::string_view name) {
  const TypeSchema* type = catalog.find_type_schema("", name, {&namespace_id, 1});
  return type != nullptr && type->get_kind() == UserTypeKind::kComposite;
}

// A write through a partitioned table uses only the trees of a partition. A drop can have erased
// it.
void mark_partitions(Transaction& transaction, const Catalog& catalog, const TableSchema& table) {
  for (const ObjectId id : list_partition_ids(table)) {
    const auto* partition = catalog.find_object<TableSchema>(id);
    if (partition == nullptr) continue;
    mark_table_change(transaction, *partition);
    mark_partitions(transaction, catalog, *partition);
  }
}

// Inside SECURITY DEFINER, an implicit pg_temp can come last. The statements that follow the
// creation of a temporary relation would then use a permanent one with its name.
Result<void> check_not_hidden(const StatementContext& context, std::string_view name) {
  const SearchPath path = context.get_search_path();
  const SearchPath explicit_path = context.get_explicit_search_path();
  if (path == explicit_path || path.empty() || path.front() == kTemporaryNamespaceId ||
      !context.catalog->find_relation("", name, explicit_path)) {
    return {};
  }
  return make_error(
      ErrorCode::kFeatureNotSupported,
      R"(a permanent relation would hide temporary relation "{}" in this SECURITY DEFINER routine)",
      name);
}

}  // namespace

Result<std::unique_ptr<CatalogEditor>> CatalogEditor::create(
    StatementContext& context, std::shared_ptr<const Catalog> catalog) {
  const CatalogHeader header = TRY(read_catalog_header(*context.transaction));
  return std::unique_ptr<CatalogEditor>(new CatalogEditor(context, std::move(catalog), header));
}

std::unique_ptr<CatalogEditor> CatalogEditor::create_temporary(
    StatementContext& context, std::shared_ptr<const Catalog> catalog) {
  std::unique_ptr<CatalogEditor> editor(new CatalogEditor(context, std::move(catalog), {}));
  editor->has_header_ = false;
  return editor;
}

CatalogEditor::CatalogEditor(StatementContext& context, std::shared_ptr<const Catalog> catalog,
                             CatalogHeader header)
    : context_(&context), catalogs_{std::move(catalog)}, header_(header) {}

CatalogEditor::~CatalogEditor() {
  context_->catalog = catalogs_.front().get();
}

const TableSchema& CatalogEditor::get_table(ObjectId id) const {
  const auto* table = get_catalog().find_object<TableSchema>(id);
  CHECK(table != nullptr, "table {} does not exist", id);
  return *table;
}

Result<const TableSchema*> CatalogEditor::resolve_table(const ast::QualifiedName& name,
                                                        bool if_exists) {
  const std::optional<Relation> relation = TRY(resolve_relation(name, if_exists));
  if (!relation) return nullptr;
  TRY(check_kind(*relation, name.name, ast::ObjectKind::kTable));
  return get_relation_as<TableSchema>(*relation);
}

Result<std::optional<Relation>> CatalogEditor::resolve_relation(const ast::QualifiedName& name,
                                                                bool if_exists) {
  const Result<Relation> relation = context_->resolve_visible_relation(name.schema, name.name);
  if (!relation && if_exists) {
    add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", relation.error()->message);
    return std::nullopt;
  }
  if (relation && std::holds_alternative<const VirtualTable*>(*relation)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      R"(permission denied: "{}" is a system catalog)", name.name);
  }
  if (relation) {
    const auto* index = std::get_if<IndexReference>(&*relation);
    TRY(check_restriction(index != nullptr ? index->table->id : get_relation_id(*relation)));
  }
  return relation;
}

Result<void> CatalogEditor::check_restriction(ObjectId id) const {
  if (!restriction_ || is_temporary_owner(get_catalog(), context_->role_id, id)) return {};
  return Failure(*restriction_);
}

Result<ObjectId> CatalogEditor::resolve_user_namespace(std::string_view name) const {
  const ObjectId id = TRY(resolve_creation_namespace(name));
  if (id != kTemporaryNamespaceId) return id;
  return make_error(ErrorCode::kFeatureNotSupported,
                    "this statement is not supported for schema {}", kTemporaryNamespace);
}

Result<ObjectId> CatalogEditor::resolve_creation_namespace(std::string_view name) const {
  const SearchPath ids = name.empty() ? context_->get_explicit_search_path()
                                      : SearchPath{TRY(get_catalog().resolve_namespace(name))};
  if (restriction_ && (ids.empty() || ids.front() != kTemporaryNamespaceId))
    return Failure(*restriction_);
  if (ids.empty()) {
    return make_error(ErrorCode::kInvalidSchemaName, "search_path has no schema to create in");
  }
  if (!is_system_namespace(ids.front())) return ids.front();
  return make_error(ErrorCode::kInsufficientPrivilege,
                    R"(permission denied: "{}" is a system schema)",
                    get_catalog().get_namespace_name(ids.front()));
}

Result<std::optional<ObjectId>> CatalogEditor::allocate_relation_id(const ast::QualifiedName& name,
                                                                    bool if_not_exists) {
  const ObjectId namespace_id = TRY(resolve_creation_namespace(name.schema));
  if (namespace_id == kTemporaryNamespaceId) TRY(check_not_hidden(*context_, name.name));
  // A backup qualifies each name, and can be older than the system table that has it now.
  const bool is_unused = !name.schema.empty() &&
                         !get_catalog().find_relation(name.schema, name.name) &&
                         !is_composite_name(get_catalog(), namespace_id, name.name);
  if (!is_unused && !TRY(check_name_in(namespace_id, name.name, if_not_exists)))
    return std::nullopt;
  return allocate_member_id(namespace_id);
}

Result<ObjectId> CatalogEditor::allocate_member_id(ObjectId namespace_id) {
  const ObjectId id = namespace_id == kTemporaryNamespaceId ? TRY(context_->allocate_temporary_id())
                                                            : allocate_id();
  if (namespace_id != kPublicNamespaceId) {
    TRY(set_option({id}, kNamespaceOptionName, std::to_string(namespace_id)));
  }
  if (restriction_) TRY(set_option({id}, kOwnerOptionName, std::to_string(context_->role_id)));
  return id;
}

Result<ObjectId> CatalogEditor::allocate_part_id(ObjectId owner_id) {
  return is_temporary_id(owner_id) ? context_->allocate_temporary_id() : allocate_id();
}

Result<bool> CatalogEditor::check_unused_name(ObjectId sibling_id, std::string_view name,
                                              bool if_not_exists) {
  return check_name_in(get_catalog().get_namespace_id_of(sibling_id), name, if_not_exists);
}

// The name of a system table counts, because it would hide the relation.
bool CatalogEditor::is_name_used(ObjectId namespace_id, std::string_view name) const {
  return get_catalog().find_relation("", name, {&namespace_id, 1}) ||
         is_composite_name(get_catalog(), namespace_id, name);
}

Result<bool> CatalogEditor::check_name_in(ObjectId namespace_id, std::string_view name,
                                          bool if_not_exists) {
  if (!is_name_used(namespace_id, name)) return true;
  if (!if_not_exists) {
    return make_error(ErrorCode::kDuplicateTable, R"(relation "{}" already exists)", name);
  }
  add_notice(ErrorCode::kDuplicateTable, R"(relation "{}" already exists, skipping)", name);
  return false;
}

std::string CatalogEditor::generate_constraint_name(const TableSchema& table,
                                                    std::string_view detail,
                                                    std::string_view label) const {
  return generate_name(table, detail, label, get_catalog().list_objects<TableSchema>());
}

std::string CatalogEditor::generate_name(const TableSchema& table, std::string_view detail,
                                         std::string_view label,
                                         std::span<const TableSchema* const> other_tables) const {
  const ObjectId namespace_id = get_catalog().get_namespace_id_of(table.id);
  for (int number = 0;; ++number) {
    const std::string suffix =
        fmt::format("_{}{}", label, number == 0 ? "" : fmt::format("{}", number));
    const std::string_view separator = detail.empty() ? "" : "_";
    std::size_t table_bytes = table.name.size();
    std::size_t detail_bytes = detail.size();
    while (table_bytes + separator.size() + detail_bytes + suffix.size() > kMaxNameBytes) {
      --(table_bytes > detail_bytes ? table_bytes : detail_bytes);
    }
    std::string name = fmt::format("{}{}{}{}", truncate_to_bytes(table.name, table_bytes),
                                   separator, truncate_to_bytes(detail, detail_bytes), suffix);
    if (!is_name_used(namespace_id, name) && !find_constraint(table, name) &&
        std::ranges::none_of(other_tables, [&](const TableSchema* other) {
          return find_constraint(*other, name) &&
                 get_catalog().get_namespace_id_of(other->id) == namespace_id;
        }))
      return name;
  }
}

Result<void> CatalogEditor::put_object(CatalogObject object) {
  if (auto* table = std::get_if<TableSchema>(&object)) TRY(update_published_table(*this, *table));
  const ObjectId id = get_object_id(object);
  const auto* old_table = get_catalog().find_object<TableSchema>(id);
  if (old_table != nullptr || get_catalog().find_object<ViewSchema>(id) != nullptr)
    replaced_relation_ids_.insert(id);
  TRY(write_object(id, std::make_shared<const CatalogObject>(std::move(object))));
  // A table is created without secondary indexes.
  return old_table == nullptr ? Result<void>() : record_time_zones(*old_table, get_table(id));
}

Result<void> CatalogEditor::record_time_zones(const TableSchema& old_table,
                                              const TableSchema& table) {
  const auto lacks_tree = [](const TableSchema& other, const IndexSchema& index) {
    return std::ranges::count(other.indexes, index.tree, &IndexSchema::tree) == 0;
  };
  for (const IndexSchema& index : old_table.indexes) {
    if (lacks_tree(table, index))
      TRY(set_option({table.id}, get_time_zone_option_name(index.tree), {}));
  }
  for (const IndexSchema& index : table.indexes) {
    if (!lacks_tree(old_table, index)) continue;
    TRY(set_option({table.id}, get_time_zone_option_name(index.tree),
                   TRY(compute_time_zone_checksum(index))));
  }
  return {};
}

Result<void> CatalogEditor::erase_object(ObjectId id) {
  using enum OptionOwner::Scope;
  TRY(write_object(id, nullptr));
  for (const OptionOwner::Scope scope : {kDefinition, kSettings, kDatabaseSettings}) {
    for (const ObjectOption* option : get_catalog().list_options({id, scope})) {
      TRY(write_object(option->id, nullptr));
    }
  }
  return {};
}

Result<void> CatalogEditor::set_option(OptionOwner owner, std::string_view name,
                                       std::optional<std::string> value) {
  const ObjectOption* option = get_catalog().find_option(owner, name);
  if (!value) return option == nullptr ? Result<void>() : erase_object(option->id);
  return put_object(
      ObjectOption{.id = option == nullptr ? TRY(allocate_part_id(owner.object_id)) : option->id,
                   .name = std::string(name),
                   .value = std::move(*value),
                   .owner = owner});
}

DdlResult CatalogEditor::take_result() {
  result_.catalog = catalogs_.back();
  return std::move(result_);
}

Result<void> CatalogEditor::write_object(ObjectId id, std::shared_ptr<const CatalogObject> object) {
  if (is_temporary_id(header_.next_object_id)) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the database has used all {} object ids",
                      kFirstTemporaryObjectId);
  }
  // An option follows its owner, which is checked.
  if (const CatalogObject* old_object = get_catalog().find_any_object(id);
      !is_temporary_id(id) ||
      (old_object != nullptr && !std::holds_alternative<ObjectOption>(*old_object))) {
    TRY(check_restriction(id));
  }
  if (!is_temporary_id(id)) TRY(store_object(id, object.get()));
  written_ids_.insert(id);
  catalogs_.push_back(Catalog::derive_catalog(catalogs_.back(), {{id, std::move(object)}}));
  context_->catalog = catalogs_.back().get();
  return {};
}

Result<void> CatalogEditor::store_object(ObjectId id, const CatalogObject* object) {
  if (!has_header_) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a statement on temporary objects cannot change the permanent object {}", id);
  }
  if (const CatalogObject* old_object = get_catalog().find_any_object(id)) {
    const bool has_type =
        std::holds_alternative<TypeSchema>(*old_object) ||
        get_catalog().find_type_object(make_user_type(UserTypeKind::kComposite, id)) != nullptr;
    has_changed_type_name_ |=
        has_type && (object == nullptr || get_object_name(*object) != get_object_name(*old_object));
  }
  Transaction& transaction = get_transaction();
  if (header_.change_count == 0) {
    for (const CatalogObject* initial_object : get_catalog().get_shared_part().list_all_objects()) {
      TRY(write_catalog_object(transaction, get_object_id(*initial_object), initial_object));
    }
  }
  ++header_.change_count;
  TRY(write_catalog_header(transaction, header_));
  TRY(write_catalog_object(transaction, id, object));
  TRY(record_catalog_change(transaction, header_.change_count, id));
  transaction.mark_schema_change(kCatalogTree);
  if (const auto* old_table = get_catalog().find_object<TableSchema>(id)) {
    mark_table_change(transaction, *old_table);
    // Each reader of a partition has the guard of that partition.
    const auto* table = std::get_if<TableSchema>(object);
    if (!old_table->partitioning || table == nullptr ||
        !differ_only_in_partitions(*old_table, *table)) {
      transaction.mark_schema_change(get_table_guard_tree(id));
      mark_partitions(transaction, get_catalog(), *old_table);
    }
    context_->used_trees.record_alteration(id);
  }
  if (get_catalog().find_object<ViewSchema>(id) != nullptr) TRY(lock_view_guard(transaction, id));

  return {};
}

Result<TreeId> create_table_tree(StatementContext& context, ObjectId table_id) {
  if (!is_temporary_id(table_id)) return context.transaction->create_tree();
  return make_temporary_tree(TRY(context.allocate_temporary_id()));
}

void mark_table_change(Transaction& transaction, const TableSchema& table) {
  for (const IndexSchema& index : table.indexes) {
    // No query reads an incomplete index, and the mark would restart its online build.
    if (index.is_readable) transaction.mark_schema_change(index.tree);
  }
}

std::string_view get_kind_name(ast::ObjectKind kind) {
  constexpr std::array<std::string_view, 4> kNames = {"table", "index", "view", "sequence"};
  return kNames[static_cast<std::size_t>(kind)];
}

Result<void> check_kind(const Relation& relation, std::string_view name, ast::ObjectKind kind) {
  const std::array<bool, 4> has_kind = {std::holds_alternative<const TableSchema*>(relation),
                                        std::holds_alternative<IndexReference>(relation),
                                        std::holds_alternative<const ViewSchema*>(relation),
                                        std::holds_alternative<const SequenceSchema*>(relation)};
  if (has_kind[static_cast<std::size_t>(kind)]) return {};
  return make_error(ErrorCode::kWrongObjectType, R"("{}" is not {} {})", name,
                    kind == ast::ObjectKind::kIndex ? "an" : "a", get_kind_name(kind));
}

std::optional<ObjectId> find_constraint(const TableSchema& table, std::string_view name) {
  for (const IndexSchema& index : table.indexes) {
    if (index.is_constraint() && index.name == name) return index.id;
  }
  for (const CheckConstraint& check : table.checks) {
    if (check.name == name) return check.id;
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    if (foreign_key.name == name) return foreign_key.id;
  }
  return std::nullopt;
}

Result<std::uint16_t> resolve_column(const TableSchema& table, std::string_view name) {
  if (const std::optional<std::uint16_t> column_index = table.find_column(name)) {
    return *column_index;
  }
  return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                    name, table.name);
}

}  // namespace quorate
