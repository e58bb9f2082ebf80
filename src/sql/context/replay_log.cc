#include "sql/context/replay_log.h"

#include <algorithm>

#include "sql/context/prepared_statement.h"
#include "sql/context/replay_dependencies.h"

namespace quorate {

void ReplayLog::stop_recording() {
  if (!std::exchange(is_recording_, false)) return;
  entries_.clear();
  relation_ids_.clear();
  total_bytes_ = 0;
}

std::shared_ptr<ResultDigest> ReplayLog::record_query(
    const SessionContext& context, const std::shared_ptr<PreparedStatement>& statement,
    const Plan& plan, std::span<const Value> parameters) {
  if (!is_recording_) return nullptr;
  total_bytes_ +=
      sizeof(Entry) + statement->get_parsed().get_syntax()->length + parameters.size_bytes();
  for (const Value& parameter : parameters) {
    total_bytes_ += parameter.get_heap_size();
  }
  if (total_bytes_ > kMaxReplayLogBytes) {
    stop_recording();
    return nullptr;
  }
  std::ranges::transform(plan.accesses, std::back_inserter(relation_ids_), &RelationAccess::id);
  // A routine can use any object, as a system table does.
  if (plan.calls_volatile_routine || plan.calls_stable_routine) relation_ids_.push_back(0);
  entries_.push_back({.statement = statement,
                      .parameters = {parameters.begin(), parameters.end()},
                      .settings = context.settings.get_snapshot(),
                      .statement_timestamp = context.evaluation.statement_timestamp,
                      .digest = std::make_shared<ResultDigest>()});
  return entries_.back().digest;
}

void ReplayLog::replace_timestamp(std::int64_t old_timestamp, std::int64_t new_timestamp) {
  for (auto entry = entries_.rbegin();
       entry != entries_.rend() && entry->statement_timestamp == old_timestamp; ++entry) {
    entry->statement_timestamp = new_timestamp;
  }
}

bool ReplayLog::is_applicable(const SessionContext& context, const Catalog& old_catalog) const {
  if (context.catalog == &old_catalog) return true;
  return have_same_dependencies(old_catalog, *context.catalog, context.role_id, relation_ids_);
}

}  // namespace quorate
