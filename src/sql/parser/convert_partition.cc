#include "sql/parser/convert_partition.h"

#include <fmt/format.h>

namespace quorate {
namespace {

Result<ast::PartitionKey> convert_partition_key(const PartitionSpec& specification) {
  const std::string_view strategy = specification.strategy;
  TRY(reject_unsupported({{strategy == "hash", "hash partitioning"}}));
  if (strategy != "range" && strategy != "list") {
    return make_error(ErrorCode::kInvalidParameterValue,
                      R"(unrecognized partitioning strategy "{}")", strategy);
  }
  ast::PartitionKey key{.strategy = strategy == "list" ? Partitioning::Strategy::kList
                                                       : Partitioning::Strategy::kRange};
  for (const PartitionElem* element : get_elements<PartitionElem>(specification.partParams)) {
    TRY(reject_unsupported({{element->name == nullptr, "an expression in a partition key"},
                            {element->collation != nullptr, "COLLATE in a partition key"},
                            {element->opclass != nullptr, "an operator class"}}));
    key.columns.emplace_back(element->name);
  }
  return key;
}

Result<std::vector<ast::Expression>> convert_bound_values(const List* nodes) {
  std::vector<ast::Expression> values;
  for (const Node* node : get_elements(nodes)) {
    values.push_back(TRY(convert_expression(node)));
  }
  return values;
}

Result<ast::PartitionBound> convert_bound(const PartitionBoundSpec& bound) {
  TRY(reject_unsupported({{bound.strategy == PARTITION_STRATEGY_HASH, "hash partitioning"}}));
  return ast::PartitionBound{TRY(convert_bound_values(bound.listdatums)),
                             TRY(convert_bound_values(bound.lowerdatums)),
                             TRY(convert_bound_values(bound.upperdatums))};
}

}  // namespace

Result<void> convert_partition_clauses(const CreateStmt& statement, ast::CreateTable& result) {
  if (statement.partspec != nullptr)
    result.partition_key = TRY(convert_partition_key(*statement.partspec));
  if (statement.partbound == nullptr) return {};
  result.partition_of = {TRY(convert_table_names(statement.inhRelations)).front(),
                         TRY(convert_bound(*statement.partbound))};
  return {};
}

Result<std::optional<ast::DdlStatement>> convert_partition_command(
    const AlterTableStmt& statement) {
  // The grammar allows no other action beside these.
  const AlterTableCmd& action = *get_elements<AlterTableCmd>(statement.cmds).front();
  if (action.subtype != AT_AttachPartition && action.subtype != AT_DetachPartition)
    return std::nullopt;
  const auto& command = cast_node<PartitionCmd>(action.def);
  const ast::QualifiedName relation = TRY(convert_table_name(*statement.relation));
  const ast::QualifiedName partition = TRY(convert_table_name(*command.name));
  if (action.subtype == AT_DetachPartition) {
    return ast::DdlStatement{
        ast::DetachPartition{relation, statement.missing_ok, partition, command.concurrent},
        "ALTER TABLE"};
  }
  ast::AttachPartition result{relation, statement.missing_ok, partition, std::nullopt};
  if (command.bound == nullptr) return ast::DdlStatement{std::move(result), "ALTER INDEX"};
  result.bound = TRY(convert_bound(*command.bound));
  return ast::DdlStatement{std::move(result), "ALTER TABLE"};
}

}  // namespace quorate
