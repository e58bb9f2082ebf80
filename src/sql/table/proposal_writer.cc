#include "sql/table/proposal_writer.h"

#include <algorithm>
#include <charconv>

#include "sql/catalog/catalog_store.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"
#include "sql/table/incomplete_index.h"
#include "sql/table/index_shards.h"
#include "sql/table/table_reader.h"

namespace quorate {
namespace {

// Returns the values of key for the leading columns of index that are referencing columns.
std::vector<Value> make_search_prefix(const IndexSchema& index, const ForeignKey& foreign_key,
                                      std::span<const Value> key) {
  std::vector<Value> prefix;
  for (const IndexColumn& column : index.columns) {
    const auto position = std::ranges::find(foreign_key.column_indexes, column.column_index);
    if (position == foreign_key.column_indexes.end()) break;
    prefix.push_back(key[position - foreign_key.column_indexes.begin()]);
  }
  return prefix;
}

Result<bool> has_children(StatementContext& context, ForeignKeyReference constraint,
                          std::span<const Value> key) {
  const auto [child, foreign_key] = constraint;
  const IndexSchema* best_index = &child->get_clustered_index();
  std::vector<Value> best_prefix;
  for (const IndexSchema& index : child->indexes) {
    std::vector<Value> prefix = make_search_prefix(index, *foreign_key, key);
    if (!index.is_readable || index.has_expressions() || prefix.size() <= best_prefix.size()) {
      continue;
    }
    best_index = &index;
    best_prefix = std::move(prefix);
  }
  TableReader reader(*child, *best_index, make_column_mask(*child, foreign_key->column_indexes),
                     /*needs_stored_row=*/false);
  reader.open(context, {.prefix = best_prefix}, ScanDirection::kForward, ReadMode::kValidated);
  std::vector<Value> row(child->columns.size());
  while (TRY(reader.read_row(row))) {
    if (refers_to_key(constraint, row, key)) return true;
  }
  return false;
}

// Returns whether error can result from evaluating a proposed expression for one row.
bool is_expression_error(const Error& error) {
  using enum ErrorCode;
  return is_row_error(error) || error->code == kFeatureNotSupported ||
         error->code == kProgramLimitExceeded || error->code == kStatementTooComplex;
}

std::optional<Duration> find_freeze_timeout(const SchemaProposal& proposal,
                                            const TableSchema& table) {
  const ObjectOption* option = proposal.catalog->find_option({table.id}, kFrozenOptionName);
  if (option == nullptr) return std::nullopt;
  std::uint32_t milliseconds = 0;
  std::from_chars(option->value.data(), option->value.data() + option->value.size(), milliseconds);
  return std::chrono::milliseconds(milliseconds);
}

}  // namespace

ProposalWriter::ProposalWriter(const SchemaProposal& proposal, const TableSchema& table)
    : proposal_(&proposal),
      table_(&table),
      freeze_timeout_(find_freeze_timeout(proposal, table)),
      old_values_(table.columns.size()),
      new_values_(table.columns.size()) {
  for (const IndexSchema& index : table.indexes) {
    if (!index.is_readable) indexes_.push_back({&index, IndexEncoder(table, index)});
  }
}

Result<void> ProposalWriter::bind_constraints(StatementContext& context) {
  if (validator_) return {};
  const ContextScope scope(context, *context.transaction, *proposal_->catalog);
  validator_ = std::make_unique<RowValidator>(TRY(RowValidator::create(context, *table_)));
  ColumnMask columns = make_column_mask(*table_, validator_->get_column_indexes());
  for (const IndexSchema& index : table_->indexes) {
    for (const std::uint16_t column_index : index.get_column_indexes()) {
      columns[column_index] = true;
    }
  }
  decoder_ = std::make_unique<RowDecoder>(*table_, columns);
  return {};
}

Result<void> ProposalWriter::read_old_row(StatementContext& context, StoredRow old_row) {
  TRY(bind_constraints(context));
  return decoder_->decode_row(context, old_row, old_values_);
}

Result<void> ProposalWriter::apply_change(StatementContext& context, std::string_view old_key,
                                          StoredRow new_row) {
  const ContextScope scope(context, *context.transaction, *proposal_->catalog);
  const Result<bool> is_valid = try_change(context, old_key, new_row);
  if (is_valid.value_or(false)) return {};
  if (!is_valid && !is_expression_error(is_valid.error())) return Failure(is_valid.error());
  return decide_proposal(*context.transaction, proposal_->id, ProposalOutcome::kVetoed);
}

Result<bool> ProposalWriter::try_change(StatementContext& context, std::string_view old_key,
                                        StoredRow new_row) {
  if (freeze_timeout_) return !TRY(context.wait_for_freeze(*proposal_, *freeze_timeout_));
  TRY(bind_constraints(context));
  if (!new_row.key.empty()) {
    TRY(decoder_->decode_row(context, new_row, new_values_));
    TRY(validator_->validate_row(context, new_values_, ReadMode::kValidated));
  }
  for (ProposedIndex& index : indexes_) {
    if (!TRY(update_index(context, index, old_key, new_row.key))) return false;
  }
  return old_key.empty() ? true : check_references(context);
}

Result<bool> ProposalWriter::update_index(StatementContext& context, ProposedIndex& index,
                                          std::string_view old_key, std::string_view new_key) {
  const IndexSchema& schema = *index.schema;
  std::string old_entry_key;
  std::string entry_key;
  std::optional<std::string_view> value;
  if (!old_key.empty())
    TRY(index.encoder.encode_entry(context, old_values_, old_key, old_entry_key));
  if (!new_key.empty())
    value = TRY(index.encoder.encode_entry(context, new_values_, new_key, entry_key));
  if (old_key == new_key && old_entry_key == entry_key) return true;
  if (!old_entry_key.empty() &&
      TRY(has_index_entry(context, *table_, schema, old_entry_key, old_key))) {
    TRY(erase_index_entry(context, schema, old_entry_key));
  }
  if (!value) return true;
  const std::size_t key_size = entry_key.size() + (schema.is_sharded ? 1 : 0);
  if (key_size > kMaxKeyBytes || key_size + value->size() > kMaxEntryBytes) return false;
  return replace_index_entry(context, *table_, schema, {entry_key, *value});
}

Result<bool> ProposalWriter::check_references(StatementContext& context) const {
  for (const ForeignKeyReference& constraint : context.catalog->get_referencing_keys(table_->id)) {
    const ForeignKey& foreign_key = *constraint.foreign_key;
    const std::vector<Value> key = select_values(
        old_values_, table_->find_index(foreign_key.parent_index_id)->get_column_indexes());
    if (std::ranges::none_of(key, &Value::is_null) &&
        !TRY(has_parent_row(context, foreign_key, key, ReadMode::kSnapshot)) &&
        TRY(has_children(context, constraint, key))) {
      return false;
    }
  }
  return true;
}

}  // namespace quorate
