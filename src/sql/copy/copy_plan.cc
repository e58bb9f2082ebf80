#include "sql/copy/copy_plan.h"

#include <absl/cleanup/cleanup.h>

#include <set>
#include <utility>

#include "sql/copy/copy_encoder.h"
#include "sql/executor/execution.h"
#include "sql/plan/privileges.h"
#include "sql/planner/planner.h"
#include "sql/table/row_lookahead.h"
#include "sql/table/table_triggers.h"

namespace quorate {
namespace {

Result<const std::vector<ColumnSchema>*> resolve_table_columns(const ast::CopyStatement& statement,
                                                               const StatementContext& context) {
  const ast::QualifiedName& name = statement.table;
  const Relation relation = TRY(context.resolve_visible_relation(name.schema, name.name));
  const auto* table = get_relation_as<TableSchema>(relation);
  if (table != nullptr && (statement.is_from || !table->partitioning)) return &table->columns;
  Failure failure = make_error(
      ErrorCode::kWrongObjectType, "cannot copy {} {} \"{}\"", statement.is_from ? "to" : "from",
      table == nullptr ? "non-table relation" : "partitioned table", name.name);
  if (!statement.is_from) failure.value()->hint = "Use COPY (SELECT ...) TO.";
  return failure;
}

Result<CopyLayout> resolve_layout(const ast::CopyStatement& statement,
                                  const StatementContext& context) {
  const std::vector<ColumnSchema>& columns = *TRY(resolve_table_columns(statement, context));
  CopyLayout layout{.table_name = statement.table.name};
  if (statement.columns.empty()) {
    for (const ColumnSchema& column : columns) {
      if (!column.is_generated()) layout.add_column(column.name, column.type);
    }
  }
  std::set<std::string_view> listed_names;
  for (const ast::ColumnName& name : statement.columns) {
    const auto column = std::ranges::find(columns, name.name, &ColumnSchema::name);
    if (column == columns.end()) {
      return make_error(ErrorCode::kUndefinedColumn,
                        R"(column "{}" of relation "{}" does not exist)", name.name,
                        layout.table_name);
    }
    if (column->is_generated()) {
      return make_error(ErrorCode::kInvalidColumnReference,
                        R"(generated column "{}" cannot be used in COPY)", name.name);
    }
    if (!listed_names.insert(name.name).second) {
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once",
                        name.name);
    }
    layout.add_column(column->name, column->type);
  }
  return layout;
}

// Returns SELECT <the columns of layout> FROM source.
ast::Select build_select(ast::FromItem source, const CopyLayout& layout) {
  ast::Select select{.from = {std::move(source)}};
  for (const std::string& name : layout.column_names) {
    select.items.push_back({.expression = {.node = ast::ColumnReference{.column = name}}});
  }
  return select;
}

template <typename Body>
ast::QueryPointer make_query(Body body) {
  return std::make_shared<const ast::Query>(ast::Query{.body = std::move(body)});
}

// Returns INSERT INTO <table> (<columns>) VALUES ($1, ...), filtered by the WHERE clause.
ast::QueryPointer build_insert(const ast::CopyStatement& statement, const CopyLayout& layout) {
  ast::Insert insert{.table = {.name = statement.table},
                     .overriding = ast::Insert::Overriding::kSystemValue};
  std::vector<ast::Expression> parameters;
  for (const std::string& name : layout.column_names) {
    insert.columns.push_back({.name = name});
    parameters.push_back({.node = ast::Parameter{static_cast<int>(insert.columns.size())}});
  }
  insert.source = make_query(ast::Values{.rows = {std::move(parameters)}});
  insert.row_filter = statement.where;
  return make_query(std::move(insert));
}

Result<void> plan_rows(const ast::CopyStatement& statement, StatementContext& context,
                       CopyPlan& plan) {
  if (statement.query) {
    plan.query = TRY(plan_query(*statement.query, context));
    if (!plan.query->returns_rows) {
      return make_error(ErrorCode::kFeatureNotSupported, "COPY query must have a RETURNING clause");
    }
    for (const ResultColumn& column : plan.query->columns) {
      plan.layout.add_column(column.name, column.type);
    }
    return {};
  }
  plan.layout = TRY(resolve_layout(statement, context));
  if (statement.is_from) {
    plan.query =
        TRY(plan_query(*build_insert(statement, plan.layout), context, plan.layout.column_types));
  } else {
    const ast::Query select{.body = build_select({.source = statement.table}, plan.layout)};
    plan.query = TRY(plan_query(select, context));
  }
  return {};
}

Result<RowLookahead> create_lookahead(const CopyPlan& plan, StatementContext& context) {
  const TableSchema* table = plan.query->changed_tables.front();
  std::vector<std::uint16_t> column_indexes;
  column_indexes.reserve(plan.layout.column_names.size());
  for (const std::string& name : plan.layout.column_names) {
    column_indexes.push_back(std::ranges::find(table->columns, name, &ColumnSchema::name) -
                             table->columns.begin());
  }
  RowLookahead lookahead(*table, std::move(column_indexes));
  TRY(lookahead.add_foreign_keys(context));
  lookahead.add_unique_keys();
  return lookahead;
}

}  // namespace

Result<CopyPlan> plan_copy(const ast::CopyStatement& statement, StatementContext& context) {
  CopyPlan plan{.options = TRY(resolve_copy_options(statement))};
  TRY(plan_rows(statement, context, plan));
  TRY(check_plan_privileges(context, *plan.query));
  const std::size_t parameter_count = statement.is_from ? plan.layout.column_types.size() : 0;
  if (plan.query->parameter_types.size() > parameter_count) {
    return make_error(ErrorCode::kUndefinedParameter, "COPY cannot have parameters");
  }
  // Reported now, because the client has not yet started to send its data.
  TRY(plan.options.force_not_null.resolve(plan.layout.column_names));
  TRY(plan.options.force_null.resolve(plan.layout.column_names));
  return plan;
}

Result<std::uint64_t> execute_copy_from(const CopyPlan& plan, StatementContext& context,
                                        ChunkSource& input) {
  // The author of a file, unlike that of a statement, need not know the server's default order.
  EvaluationContext input_context = context.evaluation;
  input_context.limits_json_depth = !is_superuser(*context.catalog, context.role_id);
  input_context.accepts_end_timestamp = !input_context.limits_json_depth;
  input_context.rejects_ambiguous_dates = true;
  CopyDecoder decoder = TRY(CopyDecoder::create(input, plan.options, plan.layout, input_context));
  Execution insert(plan.query);
  RowLookahead rows = TRY(create_lookahead(plan, context));
  std::vector<CopyLocation> locations(RowLookahead::kMaxRowCount);
  const auto read_row = [&](std::size_t row_index, std::vector<Value>& row) -> Result<bool> {
    row.resize(plan.layout.column_types.size());
    if (!TRY(decoder.read_row(row))) return false;
    decoder.store_location(locations[row_index]);
    return true;
  };
  std::uint64_t row_count = 0;
  TRY(insert.run_as_one_statement(context, [&]() -> Result<void> {
    // The statement-level triggers fire even without a row.
    TRY(TableTriggers(*plan.query->changed_tables.front(), TriggerEvent::kInsert)
            .begin_statement(context));
    while (TRY(rows.advance(*context.transaction, read_row))) {
      const absl::Cleanup close_insert = [&insert] { insert.close(); };
      if (Result<void> inserted = insert.open(context, rows.get_row()); !inserted) {
        return decoder.locate_error(std::move(inserted.error()), locations[rows.get_row_index()]);
      }
      row_count += insert.get_row_count();
      TRY(context.transaction->check_for_interrupt());
    }
    return {};
  }));
  return row_count;
}

Result<std::uint64_t> execute_copy_to(const CopyPlan& plan, StatementContext& context,
                                      CopyChannel& channel) {
  Execution query(plan.query);
  const absl::Cleanup close_query = [&query] { query.close(); };
  TRY(query.open(context, {}));
  CopyEncoder encoder =
      TRY(CopyEncoder::begin_output(channel, plan.options, plan.layout, context.evaluation));
  std::uint64_t row_count = 0;
  for (; TRY(query.advance()); ++row_count) {
    TRY(encoder.write_row(query.get_row()));
  }
  TRY(encoder.end_output());
  return row_count;
}

}  // namespace quorate
