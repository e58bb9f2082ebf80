#pragma once

// In PostgreSQL, a Parse or LOCK TABLE makes a change of its relations wait for the end of the
// block. A client relies on that when it sends values in the order of the columns that it has seen.
// Here such a change makes the commit of the block fail instead.

#include <memory>
#include <utility>
#include <vector>

#include "base/result.h"
#include "sql/catalog/catalog.h"

namespace quorate {

class PreparedStatement;
class SessionContext;

// The relations that a block has named without reading them, each with the committed catalog of its
// first use.
using DescribedRelations = std::vector<std::pair<ObjectId, std::shared_ptr<const Catalog>>>;

// Both do nothing outside an interactive transaction block.
void record_described_relation(SessionContext& context, ObjectId relation_id);
void record_described_relations(SessionContext& context, const PreparedStatement& statement);

// Fails with kSerializationFailure if the name of one stands for other columns at the snapshot. New
// columns at the end are no change.
Result<void> validate_described_relations(const SessionContext& context);

}  // namespace quorate
