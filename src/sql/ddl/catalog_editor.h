#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/statement_context.h"
#include "sql/ddl/ddl.h"

namespace quorate {

// Applies the catalog changes of one statement to its transaction, and keeps context.catalog
// current. Pointers into earlier catalogs stay valid, though outdated, while the editor lives.
class CatalogEditor {
 public:
  // catalog is the owner of context.catalog.
  static Result<std::unique_ptr<CatalogEditor>> create(StatementContext& context,
                                                       std::shared_ptr<const Catalog> catalog);
  // Does not read the catalog header, so no concurrent schema change conflicts with the result. It
  // can change only temporary objects.
  static std::unique_ptr<CatalogEditor> create_temporary(StatementContext& context,
                                                         std::shared_ptr<const Catalog> catalog);
  CatalogEditor(const CatalogEditor&) = delete;
  CatalogEditor& operator=(const CatalogEditor&) = delete;
  // Restores context.catalog.
  ~CatalogEditor();

  [[nodiscard]] StatementContext& get_context() const { return *context_; }
  [[nodiscard]] Transaction& get_transaction() const { return *context_->transaction; }
  [[nodiscard]] const Catalog& get_catalog() const { return *catalogs_.back(); }

  // Requires that the table exists.
  [[nodiscard]] const TableSchema& get_table(ObjectId id) const;

  // Returns nullptr, after a notice, if the relation is missing and if_exists is set.
  Result<const TableSchema*> resolve_table(const ast::QualifiedName& name, bool if_exists = false);

  // Returns nullopt, after a notice, if the relation is missing and if_exists is set.
  Result<std::optional<Relation>> resolve_relation(const ast::QualifiedName& name, bool if_exists);

  // An empty name stands for the first of the search path. Fails for a system namespace.
  [[nodiscard]] Result<ObjectId> resolve_creation_namespace(std::string_view name) const;
  // The same, but also fails for pg_temp.
  [[nodiscard]] Result<ObjectId> resolve_user_namespace(std::string_view name) const;

  // Returns the id for a new relation called name: nullopt, after a notice, if one exists and
  // if_not_exists is set.
  Result<std::optional<ObjectId>> allocate_relation_id(const ast::QualifiedName& name,
                                                       bool if_not_exists = false);
  // Returns the id for a new relation or type.
  Result<ObjectId> allocate_member_id(ObjectId namespace_id);

  // Returns whether the namespace of the object sibling_id has no relation called name. If it has,
  // fails, or with if_not_exists adds a notice.
  Result<bool> check_unused_name(ObjectId sibling_id, std::string_view name,
                                 bool if_not_exists = false);

  // Returns table_detail_label, shortened and numbered as needed to name no relation, and no
  // constraint of table or of those other_tables that are in its schema.
  [[nodiscard]] std::string generate_name(
      const TableSchema& table, std::string_view detail, std::string_view label,
      std::span<const TableSchema* const> other_tables = {}) const;
  // Passes every table as other_tables.
  [[nodiscard]] std::string generate_constraint_name(const TableSchema& table,
                                                     std::string_view detail,
                                                     std::string_view label) const;

  // Returns the id for a new object that is not temporary, or for a part of one.
  ObjectId allocate_id() { return header_.next_object_id++; }
  // Returns the id for a new part or option of the object owner_id.
  Result<ObjectId> allocate_part_id(ObjectId owner_id);
  // Makes each later use of anything but the temporary objects of the current role fail with error.
  void restrict_to_own_objects(Error error) { restriction_ = std::move(error); }
  // Includes the erased objects.
  [[nodiscard]] const std::set<ObjectId>& get_written_ids() const { return written_ids_; }

  // Inserts or replaces.
  Result<void> put_object(CatalogObject object);
  // Also erases the options of the object.
  Result<void> erase_object(ObjectId id);
  // Without a value, erases the option if it exists.
  Result<void> set_option(OptionOwner owner, std::string_view name,
                          std::optional<std::string> value);

  template <typename... Arguments>
  void add_notice(ErrorCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
    result_.notices.push_back(
        {.code = code, .message = fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  // Returns whether a type, table or view was renamed or erased.
  [[nodiscard]] bool has_changed_type_name() const { return has_changed_type_name_; }

  // Returns the tables and views that put_object has replaced.
  [[nodiscard]] const std::set<ObjectId>& get_replaced_relation_ids() const {
    return replaced_relation_ids_;
  }

  DdlResult& get_result() { return result_; }
  DdlResult take_result();

 private:
  CatalogEditor(StatementContext& context, std::shared_ptr<const Catalog> catalog,
                CatalogHeader header);

  [[nodiscard]] bool is_name_used(ObjectId namespace_id, std::string_view name) const;
  Result<bool> check_name_in(ObjectId namespace_id, std::string_view name, bool if_not_exists);
  Result<void> record_time_zones(const TableSchema& old_table, const TableSchema& table);
  Result<void> write_object(ObjectId id, std::shared_ptr<const CatalogObject> object);

  Result<void> store_object(ObjectId id, const CatalogObject* object);
  [[nodiscard]] Result<void> check_restriction(ObjectId id) const;

  StatementContext* context_;
  // The original catalog first.
  std::vector<std::shared_ptr<const Catalog>> catalogs_;
  CatalogHeader header_;
  DdlResult result_;
  bool has_changed_type_name_ = false;
  bool has_header_ = true;
  std::optional<Error> restriction_;
  std::set<ObjectId> written_ids_;
  std::set<ObjectId> replaced_relation_ids_;
};

// Returns an empty tree for the table table_id.
Result<TreeId> create_table_tree(StatementContext& context, ObjectId table_id);

// Calls Transaction::mark_schema_change for each tree through which a query can read table.
void mark_table_change(Transaction& transaction, const TableSchema& table);

// Returns "table", "index", "view" or "sequence".
[[nodiscard]] std::string_view get_kind_name(ast::ObjectKind kind);

// Fails with kWrongObjectType unless relation, which is called name, is of the given kind.
Result<void> check_kind(const Relation& relation, std::string_view name, ast::ObjectKind kind);

// Returns the id of the constraint of table that is called name.
[[nodiscard]] std::optional<ObjectId> find_constraint(const TableSchema& table,
                                                      std::string_view name);

// Returns the index of a column. Fails with kUndefinedColumn.
Result<std::uint16_t> resolve_column(const TableSchema& table, std::string_view name);

}  // namespace quorate
