#include "sql/context/temporary_objects.h"

#include <set>
#include <utility>

#include "sql/catalog/temporary_transaction.h"
#include "sql/ddl/temporary_definitions.h"
#include "types/user_type.h"

namespace quorate {

Result<ObjectId> TemporaryObjects::allocate_id() {
  if (next_id_ <= kMaxTypeObjectId) return next_id_++;
  Failure failure = make_error(ErrorCode::kProgramLimitExceeded,
                               "the session has used all {} ids for temporary objects",
                               next_id_ - kFirstTemporaryObjectId);
  failure.value()->hint = "DISCARD TEMP makes them available again.";
  return failure;
}

Result<std::shared_ptr<const Catalog>> TemporaryObjects::extend_catalog(
    const std::shared_ptr<const Catalog>& shared_catalog) {
  if (!committed_catalog_) return shared_catalog;
  if (shared_catalog != shared_catalog_) {
    extended_catalog_ = TRY(add_temporary_objects(shared_catalog, *committed_catalog_));
    shared_catalog_ = shared_catalog;
  }
  return extended_catalog_;
}

Transaction* TemporaryObjects::wrap_transaction(Transaction* target) {
  if (std::exchange(target_, target) != target)
    wrapper_ = target == nullptr ? nullptr : add_temporary_trees(*target, trees_);
  return wrapper_.get();
}

SequenceCounter& TemporaryObjects::get_counter(const SequenceParameters& parameters) {
  const auto counter = counters_.find(parameters.counter_key);
  return used_counters_
      .try_emplace(parameters.counter_key,
                   counter != counters_.end()
                       ? counter->second
                       : SequenceCounter{.last_value = parameters.initial_value})
      .first->second;
}

void TemporaryObjects::reset_execution() {
  trees_.roll_back_to(0);
  used_counters_.clear();
}

void TemporaryObjects::commit_catalog(const std::shared_ptr<const Catalog>& catalog) {
  committed_catalog_ = catalog->has_temporary_objects() ? catalog : nullptr;
  shared_catalog_ = Catalog::get_shared_part(catalog);
  extended_catalog_ = catalog;
}

void TemporaryObjects::end_transaction(bool is_committed) {
  is_committed ? trees_.commit_writes() : trees_.roll_back_to(0);
  if (!committed_catalog_) return;
  used_counters_.merge(counters_);
  counters_.clear();
  std::set<TreeId> trees;
  for (const auto& [id, object] : committed_catalog_->list_temporary_objects()) {
    if (const auto* sequence = std::get_if<SequenceSchema>(object.get()))
      counters_.insert(used_counters_.extract(sequence->counter_key));
    const auto* table = std::get_if<TableSchema>(object.get());
    if (table == nullptr ||
        committed_catalog_->find_option({id}, kDeleteOnCommitOptionName) != nullptr) {
      continue;
    }
    trees.insert(table->overflow_tree);
    for (const IndexSchema& index : table->indexes) {
      trees.insert(index.tree);
    }
  }
  used_counters_.clear();
  trees_.retain_trees(trees);
}

}  // namespace quorate
