#include "sql/ddl/schema_proposal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "sql/catalog/partition_bounds.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/system_trees.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_additions.h"
#include "sql/ddl/table_lock.h"
#include "sql/ddl/table_removals.h"
#include "sql/ddl/table_scan.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"
#include "sql/table/row_validator.h"
#include "txn/conflict_error.h"
#include "txn/internal_trees.h"
#include "writer/schema_tracker.h"

namespace quorate {
namespace {

// Ends the steps of a proposal that was vetoed or has ended.
constexpr ErrorCode kProposalLost = ErrorCode::kTransactionRollback;
// Marking this changes the catalog's list of proposals, and aborts nothing.
constexpr TreeId kProposalListId = get_fence_id(kBarrierTree);
// How long a write waits for the commit of a transaction that only has to follow it in the feed.
constexpr Duration kOrderingTimeout = std::chrono::seconds(1);

// Returns a committed table in the form of SchemaProposal::catalog.
TableSchema describe_unchanged_table(const TableSchema& old_table) {
  TableSchema table = remove_row_constraints(old_table);
  table.indexes.resize(1);
  return table;
}

ObjectOption make_frozen_option(const TableSchema& table, Duration timeout) {
  // No other object of a proposal has the id of an index.
  return {.id = table.get_clustered_index().id,
          .name = std::string(kFrozenOptionName),
          .value = std::to_string(timeout / std::chrono::milliseconds(1)),
          .owner = {table.id}};
}

// Returns the objects, other than relations, that binding an expression can need.
std::vector<CatalogObject> list_types_and_options(const Catalog& catalog) {
  std::vector<CatalogObject> objects;
  const auto append_object = [&](const auto* schema) { objects.emplace_back(*schema); };
  std::ranges::for_each(catalog.list_objects<TypeSchema>(), append_object);
  std::ranges::for_each(catalog.list_objects<NamespaceSchema>(), append_object);
  std::ranges::for_each(catalog.list_objects<ExtensionSchema>(), append_object);
  std::ranges::for_each(catalog.list_objects<ObjectOption>(), append_object);
  return objects;
}

Result<void> append_proposal(Transaction& transaction, StoredProposal proposal) {
  std::vector<StoredProposal> proposals = TRY(read_proposals(transaction));
  proposals.push_back(std::move(proposal));
  return write_proposals(transaction, proposals);
}

class Proposer {
 public:
  Proposer(StatementContext& context, const UncommittedSchema& schema, TransactionRunner& runner)
      : context_(context),
        transaction_(*context.transaction),
        old_catalog_(schema.old_catalog),
        catalog_(schema.catalog),
        runner_(runner),
        is_interactive_(schema.is_interactive) {}

  // A concurrent write is ordered before the transaction, which may then discard it. That order is
  // wrong if the transaction has read the table without the write, or if its client already knew
  // that the name refers to new storage. A read of a private index conflicts with no write, and a
  // write that a read has missed would miss a new trigger, default or meaning of a column too.
  Result<void> add_removals(const TableSchema& old_table) {
    const UsedTrees& uses = context_.used_trees;
    const auto [trees, discards_data, reuses_name, leaves_partitioned_table] =
        find_removals(old_catalog_, old_table, *catalog_);
    const bool is_changed = catalog_->find_object<TableSchema>(old_table.id) != &old_table;
    if (!trees.empty() || leaves_partitioned_table || (is_changed && uses.has_reads())) {
      for (const TableSchema* member : list_affected_tables(old_table)) {
        add_committed_table(*member);
      }
      locks_guard_ = true;
    }
    dropped_trees_.insert(dropped_trees_.end(), trees.begin(), trees.end());
    // The change feed would send a write that the transaction has not seen after the truncation.
    const bool shows_order = is_interactive_ || old_table.published_table_id != 0;
    const bool loses_writes = has_read(old_table)
                                  ? discards_data || reuses_name || changes_writes(old_table)
                                  : discards_data && reuses_name && shows_order;
    if (obsoletes_changes(old_table)) ordered_table_ids_.insert(old_table.id);
    // The commit cannot repeat the scan of a constraint for the rows that it discards.
    const bool discards_scanned_rows =
        uses.has_schema_scan(old_table) &&
        (leaves_partitioned_table ||
         std::ranges::count(trees, old_table.get_clustered_index().tree) > 0);
    if (!loses_writes && !discards_scanned_rows && !uses.has_read_other_index(old_table)) return {};
    return exclude_concurrent_writes(old_table);
  }

  // The start of a new counter can come from the rows, as in setval(s, max(id)), or from the
  // old counter, as in setval(new, nextval(old)).
  Result<void> add_replaced_counters() {
    std::vector<const SequenceSchema*> old_sequences;
    for (const TableSchema* old_table : old_catalog_.list_objects<TableSchema>()) {
      if ((has_read(*old_table) || TRY(has_read_counter(*old_table))) &&
          TRY(has_replaced_counter(old_catalog_, *old_table, *catalog_))) {
        TRY(exclude_concurrent_writes(*old_table));
        for (const SequenceSchema* sequence :
             TRY(list_default_sequences(old_catalog_, *old_table))) {
          old_sequences.push_back(sequence);
          Transaction* const snapshot =
              context_.used_trees.find_counter_snapshot(sequence->counter_key);
          if (snapshot == nullptr) continue;
          earlier_reads_.push_back({old_table, snapshot, TRY(has_older_catalog(*snapshot))});
        }
        // An open insert with a generated key does not conflict with the locks.
        for (const TableSchema* member : list_table_hierarchy(old_catalog_, *old_table)) {
          transaction_.mark_schema_change(member->get_clustered_index().tree);
        }
      }
    }
    return context_.check_replaced_sequences(old_sequences);
  }

  // A lock or a freeze covers only the writes after the last snapshot of the transaction.
  Result<void> check_earlier_reads() {
    for (const auto& [table, snapshot, may_be_replaced] : earlier_reads_) {
      const std::unique_ptr<Transaction> newest = TRY(runner_.begin({.is_strong = true}));
      if (!may_be_replaced &&
          !TRY(has_changed_rows(*snapshot, *newest, table->get_clustered_index().tree)))
        continue;
      for (const EarlierRead& read : earlier_reads_) {
        context_.freezes.required_table_ids.insert(read.table->id);
      }
      return make_conflict_error(fmt::format(R"(concurrent update of table "{}")", table->name));
    }
    return {};
  }

  // Either adds the additions of table to the proposal, or locks the table.
  Result<void> add_table(const TableSchema& table) {
    TableAdditions additions = find_additions(old_catalog_, table);
    TRY(add_new_bounds(table, additions.table));
    std::vector<ForeignKey>& keys = additions.table.foreign_keys;
    const bool is_shared = find_committed_table(old_catalog_, table) != nullptr;
    if (!is_shared || has_written(table)) TRY(lock_parents(table, additions.keys_on_new_columns));
    if (!is_shared) return lock_parents(table, keys);
    if (!can_propose(additions.table)) {
      TRY(exclude_concurrent_writes(*old_catalog_.find_object<TableSchema>(table.id)));
      return lock_parents(table, keys);
    }
    std::erase_if(keys, [&](const ForeignKey& key) {
      const ForeignKey* old_key = find_equivalent_key(old_catalog_, *catalog_, {&table, &key});
      return old_key != nullptr && old_key->is_validated;
    });
    for (const ForeignKey& key : keys) {
      tables_.try_emplace(key.parent_table_id,
                          remove_additions(old_catalog_, *get_parent_index(*catalog_, key).table));
    }
    tables_.insert_or_assign(table.id, std::move(additions.table));
    return {};
  }

  Result<void> run_proposal(const TransactionManager& manager,
                            std::vector<std::string>& proposal_ids) {
    for (const std::string& id : early_freeze_ids_) {
      TRY(decide_proposal(transaction_, id, ProposalOutcome::kCommitted));
    }
    const bool can_be_vetoed = !tables_.empty() || !frozen_tables_.empty();
    tables_.merge(committed_tables_);
    if (tables_.empty()) return {};
    // The adoption exempts the transaction from C1, so only the catalog header orders it.
    CHECK(has_changed_catalog(), "a transaction without a catalog change has a schema proposal");
    // A later confirmation would take the publication for a concurrent schema change.
    TRY(transaction_.confirm_skipping_reads());
    id_ = proposal_ids.emplace_back(generate_proposal_id(context_, manager));
    for (auto& [table_id, table] : tables_) {
      for (IndexSchema& index : table.indexes) {
        if (!index.is_readable) indexes_.emplace_back(context_, table, index);
      }
    }
    TRY(run_step([&] { return publish_proposal(); }));
    is_published_ = true;
    for (ProposedIndex& index : indexes_) {
      TRY(index.build.repair_entries([&](OnlineIndexBuild::Step step) {
        return run_step([&] { return step(index.table, index.schema); });
      }));
    }
    for (const auto& entry : tables_) {
      TRY(run_step([&] { return validate_current_rows(entry.second); }));
    }
    for (const auto& entry : frozen_tables_) {
      const TableSchema& table = *entry.second;
      TRY(run_step([&] {
        return lock_changed_rows(transaction_, *context_.transaction,
                                 table.get_clustered_index().tree, has_written(table));
      }));
    }
    TRY(adopt_proposal());
    // Removing an outcome conflicts with the next transaction that stores one.
    if (!can_be_vetoed) return {};
    return decide_proposal(transaction_, id_, ProposalOutcome::kCommitted);
  }

  // G7: this writer has applied each write before the freeze, and each later one is a veto. The
  // freeze follows run_proposal, so that no write waits for an index build.
  Result<void> order_concurrent_writes(const TransactionManager& manager,
                                       std::vector<std::string>& proposal_ids) {
    std::erase_if(ordered_table_ids_, [&](ObjectId id) {
      const auto* table = old_catalog_.find_object<TableSchema>(id);
      return exclusive_trees_.contains(table->get_clustered_index().tree);
    });
    if (ordered_table_ids_.empty()) return {};
    // If the commit outlasts kOrderingTimeout and loses, a late retry needs a longer freeze.
    context_.freezes.locked_table_ids.insert(ordered_table_ids_.begin(), ordered_table_ids_.end());
    TRY(transaction_.confirm_skipping_reads());
    const std::string id = proposal_ids.emplace_back(generate_proposal_id(context_, manager));
    TRY(run_step([&] {
      return publish_freeze(*context_.transaction, old_catalog_, id, ordered_table_ids_,
                            kOrderingTimeout);
    }));
    for (const ObjectId table_id : ordered_table_ids_) {
      mark_listed_table(transaction_, *old_catalog_.find_object<TableSchema>(table_id));
    }
    return decide_proposal(transaction_, id, ProposalOutcome::kCommitted);
  }

  [[nodiscard]] bool has_changed_catalog() const { return catalog_.get() != &old_catalog_; }

 private:
  struct EarlierRead {
    const TableSchema* table;
    Transaction* snapshot;
    // snapshot may lack the clustered tree of table.
    bool may_be_replaced;
  };

  struct ProposedIndex {
    ProposedIndex(StatementContext& context, const TableSchema& owner, IndexSchema& index)
        : table(owner), schema(index), private_tree(index.tree), build(context) {}

    const TableSchema& table;
    IndexSchema& schema;
    // What the statement built from the snapshot.
    TreeId private_tree;
    OnlineIndexBuild build;
  };

  [[nodiscard]] bool has_read(const TableSchema& old_table) const {
    return has_read_overlapping_table(context_.used_trees, old_catalog_, old_table);
  }

  [[nodiscard]] bool has_written(const TableSchema& table) const {
    return context_.used_trees.has_written(table);
  }

  // The writes to a partitioned table go to its partitions. A change of only the list of partitions
  // concerns none of those that it keeps.
  [[nodiscard]] std::vector<const TableSchema*> list_affected_tables(
      const TableSchema& old_table) const {
    const auto* table = catalog_->find_object<TableSchema>(old_table.id);
    if (!old_table.partitioning ||
        (table != nullptr && differ_only_in_partitions(old_table, *table))) {
      return {&old_table};
    }
    return list_table_hierarchy(old_catalog_, old_table);
  }

  // Proposes the bounds of a partition as a CHECK constraint, if they have changed.
  Result<void> add_new_bounds(const TableSchema& table, TableSchema& additions) const {
    const auto* old_table = old_catalog_.find_object<TableSchema>(table.id);
    if (old_table == nullptr || table.partitioned_table_id == 0) return {};
    const EvaluationContext formats = make_portable_formats(context_.evaluation);
    std::string sql = TRY(format_partition_condition(*catalog_, table, formats));
    if (!sql.empty() && sql != TRY(format_partition_condition(old_catalog_, *old_table, formats)))
      additions.checks.push_back({.name = "partition constraint", .sql = std::move(sql)});
    return {};
  }

  // Returns whether a write could have another effect under the new definition. A proposal
  // enforces the validated constraints, and a new column has its default in every row.
  [[nodiscard]] bool changes_writes(const TableSchema& old_table) const {
    const auto* table = catalog_->find_object<TableSchema>(old_table.id);
    if (table == nullptr || table == &old_table) return false;
    const auto is_same_column = [](const ColumnSchema& left, const ColumnSchema& right) {
      return left.name == right.name && left.default_sql == right.default_sql;
    };
    const auto adds_unvalidated = [](const auto& constraints, const auto& old_constraints) {
      return std::ranges::any_of(constraints, [&](const auto& constraint) {
        return !constraint.is_validated &&
               std::ranges::none_of(old_constraints, [&](const auto& old_constraint) {
                 return encode(old_constraint) == encode(constraint);
               });
      });
    };
    return is_renamed(old_table, *table) ||
           std::ranges::mismatch(old_table.columns, table->columns, is_same_column).in1 !=
               old_table.columns.end() ||
           adds_unvalidated(table->checks, old_table.checks) ||
           adds_unvalidated(table->foreign_keys, old_table.foreign_keys) ||
           encode(table->triggers) != encode(old_table.triggers);
  }

  // Returns whether the change feed could send a concurrent write after a change of this
  // transaction, with a definition or publications that no longer apply at that point.
  [[nodiscard]] bool obsoletes_changes(const TableSchema& old_table) const {
    const auto* table = catalog_->find_object<TableSchema>(old_table.id);
    return !context_.changes.is_empty() &&
           old_table.published_table_id != (table == nullptr ? 0 : table->published_table_id);
  }

  [[nodiscard]] bool is_renamed(const TableSchema& old_table, const TableSchema& table) const {
    return table.name != old_table.name ||
           catalog_->get_namespace_of(table.id) != old_catalog_.get_namespace_of(table.id);
  }

  Result<bool> has_read_counter(const TableSchema& old_table) const {
    const UsedTrees& uses = context_.used_trees;
    if (!uses.has_counter_reads()) return false;
    const auto sequences = TRY(list_default_sequences(old_catalog_, old_table));
    return std::ranges::any_of(sequences, [&](const SequenceSchema* sequence) {
      return uses.has_read_counter(sequence->counter_key);
    });
  }

  // An element of tables_ can lack the committed secondary indexes.
  void mark_listed_table(Transaction& transaction, const TableSchema& table) const {
    transaction.mark_schema_change(table.get_clustered_index().tree);
    if (const auto* old_table = old_catalog_.find_object<TableSchema>(table.id))
      mark_table_change(transaction, *old_table);
  }

  void add_committed_table(const TableSchema& old_table) {
    committed_tables_.try_emplace(old_table.id, describe_unchanged_table(old_table));
  }

  // Returns whether every write that this transaction must not miss vetoes an earlier freeze.
  Result<bool> adopt_early_freeze(const TableSchema& old_table) {
    const auto entry = context_.freezes.published.find(old_table.id);
    if (entry == context_.freezes.published.end() || !has_changed_catalog()) return false;
    const auto& [id, follows_snapshot] = entry->second;
    const bool is_sufficient =
        follows_snapshot
            ? !has_read(old_table) &&
                  std::ranges::count(dropped_trees_, old_table.get_clustered_index().tree) > 0
            : std::ranges::count(old_catalog_.get_proposals(), id, &SchemaProposal::id) > 0;
    if (!is_sufficient ||
        TRY(read_proposal_outcome(transaction_, id)) != ProposalOutcome::kUndecided) {
      return false;
    }
    early_freeze_ids_.insert(id);
    return true;
  }

  // Returns the snapshot of the first query of a table that overlaps old_table, or nullptr if that
  // is the current one.
  [[nodiscard]] Transaction* find_first_snapshot(const TableSchema& old_table) const {
    std::set<ObjectId> ids;
    for (const TableSchema* table : list_overlapping_tables(old_catalog_, old_table)) {
      ids.insert(table->id);
    }
    for (const ObjectId id : context_.used_trees.get_relation_ids()) {
      if (ids.contains(id)) return context_.used_trees.find_earlier_snapshot(id);
    }
    return nullptr;
  }

  Result<bool> has_older_catalog(Transaction& snapshot) const {
    return TRY(read_catalog_header(snapshot)).change_count != old_catalog_.get_change_count();
  }

  [[nodiscard]] bool has_adopted_freeze(const TableSchema& old_table) const {
    const auto entry = context_.freezes.published.find(old_table.id);
    return entry != context_.freezes.published.end() &&
           early_freeze_ids_.contains(entry->second.proposal_id);
  }

  // The first read of a hierarchy counts for all its members, also for those that it has pruned and
  // those that did not exist yet.
  Result<void> exclude_concurrent_writes(const TableSchema& old_table) {
    Transaction* const snapshot = has_changed_catalog() ? find_first_snapshot(old_table) : nullptr;
    const bool has_other_catalog = snapshot != nullptr && TRY(has_older_catalog(*snapshot));
    for (const TableSchema* member : list_table_hierarchy(old_catalog_, old_table)) {
      TRY(lock_or_freeze_table(*member));
      if (snapshot != nullptr &&
          snapshot != context_.used_trees.find_earlier_snapshot(member->id) &&
          !has_adopted_freeze(*member) && hierarchy_reads_.emplace(member->id, snapshot).second) {
        earlier_reads_.push_back({member, snapshot, has_other_catalog});
      }
    }
    return {};
  }

  // Locks the table, or freezes one that is too large.
  Result<void> lock_or_freeze_table(const TableSchema& old_table) {
    const TreeId tree = old_table.get_clustered_index().tree;
    if (!exclusive_trees_.insert(tree).second) return {};
    if (!TRY(adopt_early_freeze(old_table))) {
      Transaction* const snapshot = context_.used_trees.find_earlier_snapshot(old_table.id);
      if (snapshot != nullptr && has_changed_catalog()) {
        earlier_reads_.push_back(
            {&old_table, snapshot, context_.used_trees.was_replaced(old_table.id)});
      }
      const double leaf_count =
          locked_leaf_count_ + TRY(transaction_.estimate_leaf_count(tree, {}));
      if (leaf_count <= static_cast<double>(context_.max_locked_leaf_count) ||
          !has_changed_catalog()) {
        locked_leaf_count_ = leaf_count;
        if (has_changed_catalog()) context_.freezes.locked_table_ids.insert(old_table.id);
        return lock_all_rows(transaction_, tree);
      }
      frozen_tables_.emplace(old_table.id, &old_table);
      context_.freezes.has_missing_freeze = true;
    }
    add_committed_table(old_table);
    context_.freezes.required_table_ids.insert(old_table.id);
    return {};
  }

  // A proposed index or foreign key knows only committed rows.
  bool can_propose(TableSchema table) {
    for (const ForeignKey& key : table.foreign_keys) {
      const IndexReference parent = get_parent_index(*catalog_, key);
      if (has_written(table) || has_written(*parent.table) ||
          !is_index_committed(old_catalog_, parent)) {
        return false;
      }
    }
    for (const auto& [child, key] : catalog_->get_referencing_keys(table.id)) {
      if (!is_index_committed(old_catalog_, get_parent_index(*catalog_, *key))) return false;
    }
    // Other sessions must be able to evaluate the expressions, without side effects.
    const Catalog types(catalog_->get_system_objects(),
                        make_object_map(list_types_and_options(*catalog_)));
    const ContextScope scope(context_, transaction_, types);
    for (IndexSchema& index : table.indexes) {
      if (!index.is_readable &&
          (has_written(table) || !analyze_index_expressions(context_, table, index))) {
        return false;
      }
    }
    const Result<RowValidator> validator = RowValidator::create(context_, table);
    return validator && !validator->is_volatile();
  }

  Result<void> lock_parents(const TableSchema& table, const std::vector<ForeignKey>& keys) {
    if (keys.empty()) return {};
    TableSchema child = remove_row_constraints(table);
    child.foreign_keys = keys;
    TRY(validate_table(context_, child, ReadMode::kUntracked, ReadMode::kExclusive));
    return {};
  }

  Result<void> run_step(absl::FunctionRef<Result<void>()> step) {
    return runner_.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      // Any writer erases an abandoned proposal, with its outcome and its trees.
      const bool is_erased = is_published_ && std::ranges::count(TRY(read_proposals(transaction)),
                                                                 id_, &StoredProposal::id) == 0;
      if (is_erased ||
          TRY(read_catalog_header(transaction)).change_count != old_catalog_.get_change_count() ||
          TRY(read_proposal_outcome(transaction, id_)) != ProposalOutcome::kUndecided) {
        return make_error(kProposalLost, "the schema proposal no longer applies");
      }
      const ContextScope scope(context_, transaction, *catalog_);
      return step();
    });
  }

  Result<void> publish_proposal() {
    Transaction& transaction = *context_.transaction;
    StoredProposal proposal{.id = id_,
                            .change_count = old_catalog_.get_change_count(),
                            .objects = list_types_and_options(*catalog_)};
    for (auto& [table, index, private_tree, build] : indexes_) {
      index.tree = TRY(transaction.create_tree());
      index.is_maintained = false;
      TRY(build.load_entries(table, index));
      proposal.proposed_trees.push_back(index.tree);
      proposal.replaced_trees.push_back(private_tree);
    }
    for (const auto& entry : tables_) {
      TableSchema table = entry.second;
      mark_listed_table(transaction, table);
      // Writers already enforce a key that is only NOT VALID, with its actions.
      std::erase_if(table.foreign_keys, [&](const ForeignKey& key) {
        return find_equivalent_key(old_catalog_, *catalog_, {&table, &key}) != nullptr;
      });
      proposal.objects.emplace_back(std::move(table));
    }
    for (const auto& [id, table] : frozen_tables_) {
      proposal.objects.emplace_back(make_frozen_option(*table, /*timeout=*/{}));
    }
    for (const TreeId tree : dropped_trees_) {
      transaction.mark_schema_change(tree);
    }
    return append_proposal(transaction, std::move(proposal));
  }

  Result<void> validate_current_rows(const TableSchema& table) {
    const RowValidator validator = TRY(RowValidator::create(context_, table));
    if (!validator.has_constraints()) return {};
    const std::span<const std::uint16_t> columns = validator.get_column_indexes();
    const auto visit = [&](std::string_view row_key, std::vector<Value>& row) -> Result<void> {
      Result<void> result = validator.validate_row(context_, row, ReadMode::kSnapshot);
      if (result || !is_row_error(result.error()) || !has_written(table)) return result;
      // The transaction may have corrected the row. If another has changed it, the lock conflicts.
      const ContextScope scope(context_, transaction_, *catalog_);
      const auto own_row = TRY(fetch_row(context_, table, columns, row_key, ReadMode::kExclusive));
      return own_row ? validator.validate_row(context_, *own_row, ReadMode::kExclusive)
                     : Result<void>();
    };
    TRY(scan_table(context_, table, columns, ReadMode::kSnapshot, visit));
    return {};
  }

  Result<void> adopt_proposal() {
    const std::unique_ptr<CatalogEditor> editor = TRY(CatalogEditor::create(context_, catalog_));
    for (const ProposedIndex& index : indexes_) {
      TableSchema table = editor->get_table(index.table.id);
      std::ranges::find(table.indexes, index.schema.id, &IndexSchema::id)->tree = index.schema.tree;
      TRY(editor->put_object(std::move(table)));
    }
    // Otherwise the publication, as a schema change of these trees, could abort the transaction.
    for (const auto& [id, table] : tables_) {
      mark_listed_table(transaction_, table);
    }
    if (locks_guard_) TRY(transaction_.contains(kDropGuardTree, "", ReadMode::kExclusive));
    return {};
  }

  StatementContext& context_;
  Transaction& transaction_;
  const Catalog& old_catalog_;
  std::shared_ptr<const Catalog> catalog_;
  TransactionRunner& runner_;
  bool is_interactive_;
  bool locks_guard_ = false;
  std::string id_;
  bool is_published_ = false;
  // In the form of SchemaProposal::catalog.
  std::map<ObjectId, TableSchema> tables_;
  std::list<ProposedIndex> indexes_;
  // The tables that are frozen or need the guard. A definition in tables_ takes precedence.
  std::map<ObjectId, TableSchema> committed_tables_;
  std::vector<TreeId> dropped_trees_;
  std::map<ObjectId, const TableSchema*> frozen_tables_;
  std::vector<EarlierRead> earlier_reads_;
  // Identifies the elements of earlier_reads_ that come from a read of another table.
  std::set<std::pair<ObjectId, const Transaction*>> hierarchy_reads_;
  // The proposals of a TableFreezer on which the transaction relies.
  std::set<std::string> early_freeze_ids_;
  // The clustered trees of the locked and the frozen tables.
  std::set<TreeId> exclusive_trees_;
  // The tables for which obsoletes_changes holds.
  std::set<ObjectId> ordered_table_ids_;
  double locked_leaf_count_ = 0;
};

Result<void> erase_stored_proposals(Transaction& transaction, std::span<const std::string> ids) {
  const std::uint64_t change_count = TRY(read_catalog_header(transaction)).change_count;
  std::vector<StoredProposal> remaining_proposals;
  for (StoredProposal& proposal : TRY(read_proposals(transaction))) {
    const bool applies = proposal.change_count == change_count;
    if (applies && std::ranges::count(ids, proposal.id) == 0) {
      remaining_proposals.push_back(std::move(proposal));
      continue;
    }
    if (applies) {
      // One of these conflicts with a commit whose outcome is still unknown.
      TRY(decide_proposal(transaction, proposal.id, ProposalOutcome::kVetoed));
      TRY(transaction.contains(kDropGuardTree, "", ReadMode::kExclusive));
    }
    const bool is_committed =
        TRY(read_proposal_outcome(transaction, proposal.id)) == ProposalOutcome::kCommitted;
    for (const TreeId tree : is_committed ? proposal.replaced_trees : proposal.proposed_trees) {
      TRY(transaction.drop_tree(tree));
    }
    TRY(transaction.erase(kProposalOutcomeTree, proposal.id));
    transaction.mark_schema_change(kProposalTree);
  }
  return write_proposals(transaction, remaining_proposals);
}

// Neither a cancellation nor a timeout of the statement reaches a new runner.
void run_cleanup(TransactionManager& manager, TransactionRunner::Body body) {
  const Result<void> result = manager.create_runner()->run_one_shot({}, body);
  if (!result) spdlog::info("could not erase a schema proposal: {}", result.error()->message);
}

// A row that is written under a new foreign key locks its parent row (get_parent_read_mode).
void record_locked_parents(StatementContext& context, const UncommittedSchema& schema) {
  if (!context.used_trees.has_writes()) return;
  for (const TableSchema* table : schema.catalog->list_objects<TableSchema>()) {
    for (const ForeignKey& key : table->foreign_keys) {
      if (!key.is_propagated && context.used_trees.has_written(*table) &&
          schema.old_catalog.find_object<TableSchema>(key.parent_table_id) != nullptr) {
        context.freezes.locked_table_ids.insert(key.parent_table_id);
      }
    }
  }
}

}  // namespace

Result<void> cover_concurrent_writes(StatementContext& context, const UncommittedSchema& schema,
                                     const TransactionManager& manager, TransactionRunner& runner,
                                     std::vector<std::string>& proposal_ids) {
  if (context.used_trees.get_altered_table_ids().empty() &&
      schema.catalog.get() == &schema.old_catalog)
    return {};
  Proposer proposer(context, schema, runner);
  for (const ObjectId id : context.used_trees.get_altered_table_ids()) {
    if (const auto* old_table = schema.old_catalog.find_object<TableSchema>(id))
      TRY(proposer.add_removals(*old_table));
  }
  if (proposer.has_changed_catalog()) {
    record_locked_parents(context, schema);
    TRY(proposer.add_replaced_counters());
  }
  for (const ObjectId id :
       std::set(schema.unlocked_table_ids.begin(), schema.unlocked_table_ids.end())) {
    const auto* table = schema.catalog->find_object<TableSchema>(id);
    if (table != nullptr && proposer.has_changed_catalog()) TRY(proposer.add_table(*table));
  }
  Result<void> result = proposer.run_proposal(manager, proposal_ids);
  if (result) result = proposer.check_earlier_reads();
  if (result) result = proposer.order_concurrent_writes(manager, proposal_ids);
  if (result || result.error()->code != kProposalLost) return result;
  // The commit now conflicts with the veto or with the other schema change, so the runner reports
  // the conflict, or executes a one-shot transaction again.
  return decide_proposal(*context.transaction, proposal_ids.back(), ProposalOutcome::kCommitted);
}

Result<void> validate_drop_guard(StatementContext& context, const Catalog& snapshot_catalog) {
  const auto is_used = [&](const TableSchema* table) {
    return context.used_trees.has_written(*table) || context.used_trees.has_read(*table);
  };
  for (const SchemaProposal& proposal : snapshot_catalog.get_proposals()) {
    if (std::ranges::none_of(proposal.catalog->list_objects<TableSchema>(), is_used)) continue;
    TRY(context.transaction->contains(kDropGuardTree, "", ReadMode::kValidated));
    break;
  }
  return {};
}

std::string generate_proposal_id(StatementContext& context, const TransactionManager& manager) {
  const UniqueId id = context.generate_unique_id();
  return std::string(id.begin(), id.end()) + encode(manager.get_writer_epoch());
}

Result<void> publish_freeze(Transaction& transaction, const Catalog& catalog, const std::string& id,
                            const std::set<ObjectId>& table_ids, Duration timeout) {
  StoredProposal proposal{.id = id,
                          .change_count = catalog.get_change_count(),
                          .objects = list_types_and_options(catalog)};
  for (const ObjectId table_id : table_ids) {
    const auto* table = catalog.find_object<TableSchema>(table_id);
    if (table == nullptr) continue;
    transaction.mark_schema_change(table->get_clustered_index().tree);
    proposal.objects.emplace_back(describe_unchanged_table(*table));
    proposal.objects.emplace_back(make_frozen_option(*table, timeout));
  }
  // Every change of the list needs a new schema version, even if no table remains.
  transaction.mark_schema_change(kProposalListId);
  return append_proposal(transaction, std::move(proposal));
}

void withdraw_freezes(TransactionManager& manager, std::span<const std::string> ids) {
  run_cleanup(manager, [&](Transaction& transaction) -> Result<void> {
    std::vector<StoredProposal> remaining_proposals;
    for (StoredProposal& proposal : TRY(read_proposals(transaction))) {
      // A vetoed freeze delays no write, and erase_proposals must remove its outcome.
      if (std::ranges::count(ids, proposal.id) == 0 ||
          TRY(read_proposal_outcome(transaction, proposal.id)) != ProposalOutcome::kUndecided) {
        remaining_proposals.push_back(std::move(proposal));
      }
    }
    transaction.mark_schema_change(kProposalListId);
    return write_proposals(transaction, remaining_proposals);
  });
}

bool is_abandoned(const TransactionManager& manager, const SchemaProposal& proposal) {
  const auto epoch = decode<WriterEpoch>(std::string_view(proposal.id).substr(sizeof(UniqueId)));
  return epoch && manager.has_ended(*epoch);
}

void append_abandoned_proposals(const TransactionManager& manager, const Catalog& catalog,
                                std::vector<std::string>& ids) {
  for (const SchemaProposal& proposal : catalog.get_proposals()) {
    if (is_abandoned(manager, proposal)) ids.push_back(proposal.id);
  }
}

void erase_proposals(TransactionManager& manager, std::span<const std::string> ids) {
  run_cleanup(manager,
              [&](Transaction& transaction) { return erase_stored_proposals(transaction, ids); });
}

}  // namespace quorate
