#include "sql/ddl/domains.h"

#include <algorithm>
#include <set>

#include "sql/binder/binder.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/types.h"
#include "types/array.h"
#include "types/record.h"

namespace quorate {
namespace {

bool is_based_on(const Catalog& catalog, Type type, const TypeSchema& domain) {
  const TypeSchema* schema = catalog.find_type_schema(type.domain);
  return schema != nullptr &&
         (schema->id == domain.id || is_based_on(catalog, schema->base_type, domain));
}

// Returns the scalar types whose values can contain one of domain, itself included. A type is
// created after its members, so one pass finds them all.
std::set<TypeId> list_containing_types(const Catalog& catalog, const TypeSchema& domain) {
  std::set<TypeId> types = {domain.type};
  const auto is_listed = [&](Type type) {
    return types.contains(get_scalar_type(type.get_declared_id()));
  };
  for (const TypeSchema* schema : catalog.list_objects<TypeSchema>()) {
    if (is_listed(schema->base_type) ||
        std::ranges::any_of(schema->columns, is_listed, &ColumnSchema::type)) {
      types.insert(schema->type);
    }
  }
  return types;
}

// Calls visit for each value of domain in value, which has the declared type `type`.
Result<void> visit_domain_values(const Catalog& catalog, TypeId domain, TypeId type,
                                 const Value& value,
                                 absl::FunctionRef<Result<void>(const Value&)> visit) {
  if (type == domain) return visit(value);
  if (is_array_type(type)) {
    for (const Value& element : value.is_null() ? std::span<const Value>() : value.get_array()) {
      TRY(visit_domain_values(catalog, domain, get_element_type(type), element, visit));
    }
    return {};
  }
  const TypeSchema* schema = catalog.find_type_schema(type);
  if (schema == nullptr) return {};
  if (schema->get_kind() == UserTypeKind::kDomain)
    return visit_domain_values(catalog, domain, schema->base_type.get_declared_id(), value, visit);
  if (schema->get_kind() != UserTypeKind::kComposite || value.is_null()) return {};
  const std::span<const Value> fields = RecordView(value).get_fields();
  for (std::size_t index = 0; index < fields.size(); ++index) {
    TRY(visit_domain_values(catalog, domain, schema->columns.at(index).type.get_declared_id(),
                            fields[index], visit));
  }
  return {};
}

// Applies the actions of ALTER DOMAIN to a definition, which the caller stores.
class DomainAlteration {
 public:
  DomainAlteration(CatalogEditor& editor, TypeSchema& domain)
      : editor_(editor), context_(editor.get_context()), domain_(domain) {}

  Result<void> operator()(const ast::SetColumnDefault& action) const {
    domain_.default_sql =
        action.value ? TRY(format_default(context_, domain_.base_type, *action.value)) : "";
    return validate_columns(ErrorCode::kCheckViolation, /*condition_sql=*/"");
  }

  Result<void> operator()(const ast::SetColumnNotNull& action) const {
    if (std::exchange(domain_.is_not_null, action.is_not_null) || !action.is_not_null) return {};
    return validate_columns(ErrorCode::kNotNullViolation, "value IS DISTINCT FROM NULL");
  }

  Result<void> operator()(const ast::CheckDefinition& definition) const {
    const TableSchema table = domain_.make_value_table();
    const CheckConstraint check{
        .id = editor_.allocate_id(),
        .name = definition.name.empty()
                    ? editor_.generate_constraint_name(
                          {.id = domain_.id, .name = domain_.name, .checks = domain_.checks}, "",
                          "check")
                    : definition.name,
        .sql = TRY(format_check(context_, table, definition.condition)),
        .is_validated = !definition.skips_validation};
    TRY(check_unused_name(check.name));
    // A parameter is checked before its statement has a transaction.
    const auto is_system_call = [](const plan::Expression& node) {
      return node.get_if<plan::SystemCall>() != nullptr;
    };
    if (contains_expression(
            TRY(bind_stored_expression(check.sql, context_, &table, {}, "a domain")),
            is_system_call)) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          "a session or catalog function in the constraint of a domain is not supported");
    }
    domain_.checks.push_back(check);
    std::ranges::sort(domain_.checks, {}, &CheckConstraint::name);
    return validate_columns(ErrorCode::kCheckViolation, check.is_validated ? check.sql : "");
  }

  Result<void> operator()(const ast::DropConstraint& action) const {
    const Result<CheckConstraint*> check = resolve_check(action.name);
    if (!check && action.if_exists) {
      editor_.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", check.error()->message);
      return {};
    }
    domain_.checks.erase(domain_.checks.begin() + (TRY(check) - domain_.checks.data()));
    return {};
  }

  Result<void> operator()(const ast::ValidateConstraint& action) const {
    CheckConstraint& check = *TRY(resolve_check(action.name));
    check.is_validated = true;
    // A restore validates a constraint after the tables exist.
    return validate_columns(ErrorCode::kCheckViolation, check.sql, /*allows_nested_values=*/true);
  }

  Result<void> operator()(const ast::RenameConstraint& action) const {
    CheckConstraint& check = *TRY(resolve_check(action.old_name));
    TRY(check_unused_name(action.new_name));
    check.name = action.new_name;
    std::ranges::sort(domain_.checks, {}, &CheckConstraint::name);
    return {};
  }

 private:
  [[nodiscard]] Result<CheckConstraint*> resolve_check(std::string_view name) const {
    const auto check = std::ranges::find(domain_.checks, name, &CheckConstraint::name);
    if (check != domain_.checks.end()) return &*check;
    return make_error(ErrorCode::kUndefinedObject,
                      R"(constraint "{}" of domain "{}" does not exist)", name, domain_.name);
  }

  [[nodiscard]] Result<void> check_unused_name(std::string_view name) const {
    if (!resolve_check(name)) return {};
    return make_error(ErrorCode::kDuplicateObject,
                      R"(constraint "{}" for domain "{}" already exists)", name, domain_.name);
  }

  // Makes the alteration a schema change of each table that stores the domain. Fails with code if
  // condition_sql, unless it is empty, is false for a stored value.
  [[nodiscard]] Result<void> validate_columns(ErrorCode code, std::string_view condition_sql,
                                              bool allows_nested_values = false) const {
    const Catalog& catalog = editor_.get_catalog();
    const std::set<TypeId> types = list_containing_types(catalog, domain_);
    for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
      for (std::size_t index = 0; index < table->columns.size(); ++index) {
        const ColumnSchema& column = table->columns[index];
        if (!types.contains(get_scalar_type(column.type.get_declared_id()))) continue;
        if (!is_based_on(catalog, column.type, domain_) && !condition_sql.empty() &&
            !allows_nested_values) {
          return make_error(
              ErrorCode::kFeatureNotSupported,
              R"(validating domain "{}" inside the arrays or records of column "{}" of table "{}" is not supported)",
              domain_.name, column.name, table->name);
        }
        if (!condition_sql.empty()) TRY(validate_column(*table, index, code, condition_sql));
        TRY(editor_.put_object(*table));
      }
    }
    return {};
  }

  [[nodiscard]] Result<void> validate_column(const TableSchema& table, std::uint16_t column_index,
                                             ErrorCode code, std::string_view condition_sql) const {
    const RowExpression condition =
        TRY(bind_check(context_, domain_.make_value_table(), condition_sql));
    const auto validate_value = [&](const Value& value) -> Result<void> {
      const Value result = TRY(condition.evaluate(context_, {&value, 1}));
      if (result.is_null() || result.get_bool()) return {};
      return make_error(
          code, R"(column "{}" of table "{}" contains values that violate the new constraint)",
          table.columns[column_index].name, table.name);
    };
    const auto validate_row = [&](std::string_view /*key*/, std::vector<Value>& row) {
      return visit_domain_values(editor_.get_catalog(), domain_.type,
                                 table.columns[column_index].type.get_declared_id(),
                                 row[column_index], validate_value);
    };
    TRY(scan_table(context_, table, {&column_index, 1}, ReadMode::kExclusive, validate_row));
    return {};
  }

  CatalogEditor& editor_;
  StatementContext& context_;
  TypeSchema& domain_;
};

// A literal of a composite type is checked whenever it is bound, so one that violates a new
// constraint would make its table unusable.
Result<void> check_stored_literals(StatementContext& context, TableSchema table) {
  for (const std::string* sql : list_row_expressions(table)) {
    if (!sql->empty())
      TRY(bind_stored_expression(*sql, context, &table, {}, "a stored expression"));
  }
  return {};
}

}  // namespace

Result<void> create_domain(CatalogEditor& editor, const ast::CreateDomain& statement) {
  const ast::ColumnDefinition& definition = statement.elements.columns.front();
  TypeSchema domain = TRY(allocate_type(editor, statement.name, UserTypeKind::kDomain));
  domain.base_type = TRY(resolve_member_type(editor, definition));
  domain.is_not_null = definition.is_not_null;
  const DomainAlteration apply_action(editor, domain);
  if (definition.default_value) {
    TRY(apply_action(ast::SetColumnDefault{.value = definition.default_value}));
  } else if (const TypeSchema* base =
                 editor.get_catalog().find_type_schema(domain.base_type.domain)) {
    domain.default_sql = base->default_sql;
  }
  for (const ast::ConstraintDefinition& constraint : statement.elements.constraints) {
    TRY(apply_action(std::get<ast::CheckDefinition>(constraint)));
  }
  return editor.put_object(std::move(domain));
}

Result<void> alter_domain(CatalogEditor& editor, const ast::AlterDomain& statement) {
  TypeSchema domain = *TRY(resolve_visible_type(editor, statement.name, /*requires_domain=*/true));
  TRY(std::visit(DomainAlteration(editor, domain), statement.action));
  TRY(editor.put_object(domain));
  const Catalog& catalog = editor.get_catalog();
  if (list_containing_types(catalog, domain).size() == 1 ||
      std::holds_alternative<ast::DropConstraint>(statement.action))
    return {};
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    TRY(check_stored_literals(editor.get_context(), *table));
  }
  for (const TypeSchema* type : catalog.list_objects<TypeSchema>()) {
    TableSchema table = type->make_value_table();
    table.checks = type->checks;
    TRY(check_stored_literals(editor.get_context(), std::move(table)));
  }
  return {};
}

}  // namespace quorate
