#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/table/index_encoder.h"
#include "sql/table/row_decoder.h"
#include "sql/table/row_validator.h"

namespace quorate {

// Applies the row changes of one table to a SchemaProposal (see sql/ddl/schema_proposal.h). It
// maintains the proposed indexes, and vetoes the proposal if a change would violate it. The change
// itself never fails for that reason.
class ProposalWriter {
 public:
  // table is in the catalog of proposal, which must outlive the writer.
  ProposalWriter(const SchemaProposal& proposal, const TableSchema& table);

  // Must precede an update or deletion, which frees the overflow values of old_row.
  Result<void> read_old_row(StatementContext& context, StoredRow old_row);

  // Follows each change. old_key is empty for an insert, and new_row.key for a deletion.
  Result<void> apply_change(StatementContext& context, std::string_view old_key, StoredRow new_row);

 private:
  struct ProposedIndex {
    const IndexSchema* schema;
    IndexEncoder encoder;
  };

  Result<void> bind_constraints(StatementContext& context);
  // These three return false, or fail with a row error, if the change violates the proposal.
  Result<bool> try_change(StatementContext& context, std::string_view old_key, StoredRow new_row);
  Result<bool> update_index(StatementContext& context, ProposedIndex& index,
                            std::string_view old_key, std::string_view new_key);
  Result<bool> check_references(StatementContext& context) const;

  const SchemaProposal* proposal_;
  const TableSchema* table_;
  // Absent unless the table is frozen.
  std::optional<Duration> freeze_timeout_;
  std::vector<ProposedIndex> indexes_;
  // Both are set at the first use.
  std::unique_ptr<RowDecoder> decoder_;
  std::unique_ptr<RowValidator> validator_;
  std::vector<Value> old_values_;
  std::vector<Value> new_values_;
};

}  // namespace quorate
