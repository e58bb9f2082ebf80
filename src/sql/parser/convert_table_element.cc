#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <set>

#include "sql/parser/convert_ddl.h"

namespace quorate {
namespace {

Result<std::optional<std::int64_t>> convert_integer_option(const DefElem& option) {
  if (option.arg == nullptr) return std::nullopt;
  const std::string text = convert_value_to_text(option.arg);
  std::int64_t value = 0;
  if (absl::SimpleAtoi(text, &value)) return value;
  return make_error(ErrorCode::kNumericValueOutOfRange,
                    R"(value "{}" of option {} is not a bigint)", text, option.defname);
}

Result<ast::SequenceOptions::Owner> convert_sequence_owner(const DefElem& option) {
  const std::vector<std::string> parts = convert_strings(&cast_node<List>(option.arg));
  if (parts.size() == 1 && parts[0] == "none") return ast::SequenceOptions::Owner{};
  if (parts.size() == 1 || parts.size() > 3) return make_syntax_error("invalid OWNED BY option");
  return ast::SequenceOptions::Owner{
      .table = {.schema = parts.size() == 3 ? parts[0] : "", .name = parts[parts.size() - 2]},
      .column = parts.back()};
}

Result<void> convert_sequence_option(const DefElem& option, ast::SequenceOptions& options) {
  const std::string_view name = option.defname;
  if (name == "as") {
    options.type = TRY(convert_type_name(cast_node<TypeName>(option.arg)));
  } else if (name == "increment") {
    options.increment = TRY(convert_integer_option(option));
  } else if (name == "start") {
    options.start = TRY(convert_integer_option(option));
  } else if (name == "minvalue") {
    options.minimum.emplace(TRY(convert_integer_option(option)));
  } else if (name == "maxvalue") {
    options.maximum.emplace(TRY(convert_integer_option(option)));
  } else if (name == "restart") {
    options.restart.emplace(TRY(convert_integer_option(option)));
  } else if (name == "cycle") {
    options.is_cyclic = TRY(convert_boolean_option(option));
  } else if (name == "owned_by") {
    options.owner = TRY(convert_sequence_owner(option));
  } else if (name == "sequence_name") {
    options.name = TRY(convert_qualified_name(&cast_node<List>(option.arg)));
  } else if (name == "cache") {
    options.cache_size = TRY(convert_integer_option(option));
  } else {
    return make_unsupported_error(fmt::format("sequence option {}", name), option.location);
  }
  return {};
}

ReferentialAction convert_referential_action(char action) {
  switch (action) {
    case FKCONSTR_ACTION_RESTRICT:
      return ReferentialAction::kRestrict;
    case FKCONSTR_ACTION_CASCADE:
      return ReferentialAction::kCascade;
    case FKCONSTR_ACTION_SETNULL:
      return ReferentialAction::kSetNull;
    case FKCONSTR_ACTION_SETDEFAULT:
      return ReferentialAction::kSetDefault;
    default:
      return ReferentialAction::kNoAction;
  }
}

ConstraintTiming convert_timing(const Constraint& constraint) {
  if (constraint.initdeferred) return ConstraintTiming::kInitiallyDeferred;
  return constraint.deferrable ? ConstraintTiming::kInitiallyImmediate
                               : ConstraintTiming::kNotDeferrable;
}

// In a column definition, the grammar lists DEFERRABLE and INITIALLY as constraints of their own.
// Merges each into the constraint that it follows.
Result<std::vector<Constraint>> merge_timing_clauses(const List* nodes) {
  std::vector<Constraint> constraints;
  for (const Constraint* node : get_elements<Constraint>(nodes)) {
    const bool is_deferrable = node->contype == CONSTR_ATTR_DEFERRABLE;
    const bool is_deferred = node->contype == CONSTR_ATTR_DEFERRED;
    if (node->contype == CONSTR_ATTR_NOT_DEFERRABLE || node->contype == CONSTR_ATTR_IMMEDIATE) {
      continue;
    }
    if (!is_deferrable && !is_deferred) {
      constraints.push_back(*node);
      continue;
    }
    if (constraints.empty() || constraints.back().contype < CONSTR_PRIMARY) {
      return make_syntax_error("misplaced DEFERRABLE or INITIALLY DEFERRED clause", node->location);
    }
    constraints.back().deferrable = true;
    constraints.back().initdeferred |= is_deferred;
  }
  return constraints;
}

// Replaces a serial pseudo-type by its integer type and a sequence.
Result<void> expand_serial_type(ast::ColumnDefinition& column) {
  static const std::map<std::string_view, std::string_view> kIntegerTypes = {
      {"smallserial", "int2"}, {"serial2", "int2"},   {"serial", "int4"},
      {"serial4", "int4"},     {"bigserial", "int8"}, {"serial8", "int8"}};
  const auto integer_type = kIntegerTypes.find(column.type.name);
  if (integer_type == kIntegerTypes.end()) return {};
  if (column.type.is_array) return make_unsupported_error("an array of serial");
  column.type.name = integer_type->second;
  column.sequence.emplace();
  column.is_not_null = true;
  return {};
}

IdentityKind convert_identity_kind(int generated_when) {
  return generated_when == 'a' ? IdentityKind::kAlways : IdentityKind::kByDefault;
}

// Applies a DEFAULT or GENERATED clause.
Result<void> convert_value_source(const Constraint& constraint, ast::ColumnDefinition& column) {
  if (column.default_value || column.sequence || column.generation) {
    return make_syntax_error(
        fmt::format(R"(multiple default values specified for column "{}")", column.name),
        constraint.location);
  }
  if (constraint.contype == CONSTR_DEFAULT) {
    column.default_value = TRY(convert_expression(constraint.raw_expr));
    return {};
  }
  if (constraint.contype == CONSTR_GENERATED) {
    column.generation = TRY(convert_expression(constraint.raw_expr));
    return {};
  }
  column.sequence = TRY(convert_sequence_options(constraint.options));
  column.identity = convert_identity_kind(constraint.generated_when);
  column.is_not_null = true;
  return {};
}

}  // namespace

Result<ast::SequenceOptions> convert_sequence_options(const List* options) {
  ast::SequenceOptions result;
  std::set<std::string_view> names;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    if (!names.insert(option->defname).second) {
      return make_syntax_error("conflicting or redundant options", option->location);
    }
    TRY(convert_sequence_option(*option, result));
  }
  return result;
}

Result<ast::SetColumnIdentity> convert_identity_change(const AlterTableCmd& command) {
  ast::SetColumnIdentity change{.column = command.name,
                                .is_new = command.subtype == AT_AddIdentity};
  if (change.is_new) {
    const auto& constraint = cast_node<Constraint>(command.def);
    change.kind = convert_identity_kind(constraint.generated_when);
    change.options = TRY(convert_sequence_options(constraint.options));
    return change;
  }
  for (const DefElem* option : get_elements<DefElem>(&cast_node<List>(command.def))) {
    if (std::string_view(option->defname) == "generated") {
      change.kind = convert_identity_kind(cast_node<Integer>(option->arg).ival);
    } else {
      TRY(convert_sequence_option(*option, change.options));
    }
  }
  return change;
}

Result<ast::KeyColumn> convert_key_column(const IndexElem& element) {
  // Text is compared by its bytes, so these two operator classes equal the default.
  const std::string operator_class =
      element.opclass == nullptr ? "" : TRY(convert_qualified_name(element.opclass)).name;
  TRY(reject_unsupported({{!operator_class.empty() && operator_class != "text_pattern_ops" &&
                               operator_class != "varchar_pattern_ops",
                           "an operator class"}}));
  if (element.collation != nullptr) TRY(check_collation(element.collation, -1));
  ast::KeyColumn column{copy_string(element.name),
                        convert_sort_direction(element.ordering, element.nulls_ordering),
                        TRY(convert_optional_expression(element.expr))};
  // A column in parentheses is still a column.
  const auto* reference =
      column.expression ? std::get_if<ast::ColumnReference>(&column.expression->node) : nullptr;
  if (reference != nullptr && reference->table.empty()) {
    return ast::KeyColumn{.name = reference->column, .direction = column.direction};
  }
  return column;
}

Result<void> convert_column(const ColumnDef& column, ast::TableElements& elements) {
  ast::ColumnDefinition result{.name = column.colname};
  // The column of a partition has no type.
  if (column.typeName != nullptr) result.type = TRY(convert_type_name(*column.typeName));
  if (column.collClause != nullptr) {
    result.has_c_collation =
        TRY(check_collation(column.collClause->collname, column.collClause->location));
  }
  TRY(expand_serial_type(result));
  bool is_declared_nullable = false;
  for (const Constraint& constraint : TRY(merge_timing_clauses(column.constraints))) {
    switch (constraint.contype) {
      case CONSTR_NULL:
        is_declared_nullable = true;
        break;
      case CONSTR_NOTNULL:
        result.is_not_null = true;
        break;
      case CONSTR_DEFAULT:
      case CONSTR_IDENTITY:
      case CONSTR_GENERATED:
        TRY(convert_value_source(constraint, result));
        break;
      default:
        elements.constraints.push_back(TRY(convert_constraint(constraint, result.name)));
    }
  }
  if (is_declared_nullable && result.is_not_null) {
    return make_syntax_error(
        fmt::format(R"(conflicting NULL/NOT NULL declarations for column "{}")", result.name),
        column.location);
  }
  elements.columns.push_back(std::move(result));
  return {};
}

Result<ast::ConstraintDefinition> convert_constraint(const Constraint& constraint,
                                                     const std::string& column_name) {
  const auto convert_columns = [&](const List* names) {
    return column_name.empty() ? convert_strings(names) : std::vector{column_name};
  };
  TRY(reject_unsupported({

      {constraint.contype == CONSTR_EXCLUSION, "an exclusion constraint"},
      {constraint.deferrable && constraint.contype != CONSTR_FOREIGN,
       "a deferrable constraint other than a foreign key"},
      {constraint.indexname != nullptr, "USING INDEX"},
      {constraint.indexspace != nullptr, "TABLESPACE"},
      {constraint.fk_matchtype == FKCONSTR_MATCH_FULL, "MATCH FULL"},
      {constraint.fk_del_set_cols != nullptr, "a column list in ON DELETE"},
  }));
  const std::string name = copy_string(constraint.conname);
  if (constraint.contype == CONSTR_CHECK) {
    return ast::CheckDefinition{.name = name,
                                .condition = TRY(convert_expression(constraint.raw_expr)),
                                .skips_validation = constraint.skip_validation};
  }
  if (constraint.contype == CONSTR_FOREIGN) {
    return ast::ForeignKeyDefinition{
        .name = name,
        .columns = convert_columns(constraint.fk_attrs),
        .parent_table = TRY(convert_table_name(*constraint.pktable)),
        .parent_columns = convert_strings(constraint.pk_attrs),
        .on_delete = convert_referential_action(constraint.fk_del_action),
        .on_update = convert_referential_action(constraint.fk_upd_action),
        .timing = convert_timing(constraint),
        .skips_validation = constraint.skip_validation};
  }
  TRY(check_storage_parameters(constraint.options));
  ast::IndexDefinition index{.name = name,
                             .kind = constraint.contype == CONSTR_PRIMARY
                                         ? IndexKind::kPrimaryKey
                                         : IndexKind::kUniqueConstraint,
                             .are_nulls_equal = constraint.nulls_not_distinct,
                             .included_columns = convert_strings(constraint.including)};
  for (std::string& column : convert_columns(constraint.keys)) {
    index.columns.push_back({.name = std::move(column)});
  }
  return index;
}

}  // namespace quorate
