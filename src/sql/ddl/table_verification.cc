#include "sql/ddl/table_verification.h"

#include <algorithm>
#include <map>

#include "base/mutex.h"
#include "sql/binder/index_time_zones.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/index_digest.h"
#include "sql/ddl/scan_plan.h"
#include "sql/ddl/stored_expression.h"
#include "sql/plan/privileges.h"
#include "sql/spill/record_sorter.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"
#include "sql/table/index_encoder.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"
#include "sql/table/overflow.h"
#include "txn/sharded_trees.h"
#include "types/key_encoding.h"

namespace quorate {
namespace {

bool is_damage(const Error& error) {
  return error->code == ErrorCode::kDataCorrupted || is_row_error(error);
}

// A search that reaches a freed page, as of a damaged parent table, reports a dropped tree.
bool is_tree_damage(const Error& error) {
  return is_damage(error) || error->code == ErrorCode::kUndefinedObject;
}

std::unique_ptr<Cursor> scan_tree(StatementContext& context, TreeId tree, KeyRange keys = {}) {
  return context.transaction->scan(tree, std::move(keys), ScanDirection::kForward,
                                   ReadMode::kSnapshot);
}

// Like partition_tree, but a damaged tree gets one range.
Result<std::vector<KeyRange>> partition_unverified_tree(StatementContext& context, TreeId tree) {
  Result<std::vector<KeyRange>> ranges = partition_tree(context, tree);
  if (!ranges && is_tree_damage(ranges.error())) return std::vector<KeyRange>(1);
  return ranges;
}

// Returns ranges for scan_index.
Result<std::vector<KeyRange>> partition_index(StatementContext& context, const IndexSchema& index) {
  std::vector<KeyRange> ranges = TRY(partition_tree(context, index.tree));
  if (!index.is_sharded) return ranges;
  for (KeyRange& range : std::span(ranges).subspan(1)) {
    range.begin = std::string(get_logical_key(range.begin));
  }
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  for (std::size_t position = 1; position < ranges.size(); ++position) {
    ranges[position - 1].end = ranges[position].begin;
  }
  ranges.back().end.reset();
  return ranges;
}

// Reads the rows once, sorts the entries that all indexes should have, and merges those with the
// stored ones. A large table is first compared by digests, in parallel ranges. It is read again
// only if that finds a problem, and only the entries whose digests differ are sorted.
class TableVerifier {
 public:
  TableVerifier(StatementContext& context, const TableSchema& table)
      : context_(context),
        table_(table),
        decoder_(table, ColumnMask(table.columns.size(), true)),
        limits_(context.get_memory_limits(MemoryUse::kSchemaChange)),
        row_(table.columns.size()) {}

  Result<std::vector<std::string>> list_problems() {
    snapshot_ = context_.transaction->export_snapshot();
    const bool has_rows = TRY(verify_structure(table_.get_clustered_index().tree, "the rows"));
    if (TRY(verify_structure(table_.overflow_tree, "the overflow values")) && has_rows) {
      const Result<void> result = verify_contents();
      if (!result && !is_tree_damage(result.error())) return Failure(result.error());
      if (!result) TRY(add_problem("the verification is incomplete: " + result.error()->message));
    }
    std::vector<std::string> lines;
    lines.reserve(problems_.size());
    for (const auto& [description, problem] : problems_) {
      lines.push_back(fmt::format(R"(table "{}": {} (count: {}{}))", table_.name, description,
                                  problem.count, problem.example));
    }
    return lines;
  }

 private:
  struct SecondaryIndex {
    const IndexSchema* schema;
    IndexEncoder encoder;
    // Starts the keys of its entries in sorter_.
    std::string prefix;
    // Null if the index has none in digests_.
    IndexDigest* digest = nullptr;
  };

  struct Problem {
    std::uint64_t count = 0;
    std::string example;
  };

  struct TreeRange {
    TreeId tree = TreeId::kNone;
    KeyRange keys;
  };

  Result<void> verify_links(TreeId tree) {
    // Each part reads all internal pages.
    constexpr std::size_t kMaxPartCount = 12;
    const std::size_t part_count =
        snapshot_ ? std::min(TRY(partition_unverified_tree(context_, tree)).size(), kMaxPartCount)
                  : 1;
    if (part_count == 1) return context_.transaction->verify_tree(tree, {});
    return run_tasks_at_snapshot(
        context_, *snapshot_,
        {.table_id = table_.id, .phase = "verifying links", .total_count = part_count},
        [&](StatementContext& context, const TableSchema&, std::size_t index) {
          return context.transaction->verify_tree(tree, {index, part_count});
        });
  }

  // Returns nothing for a table that is read in one pass.
  Result<std::vector<TreeRange>> list_ranges() {
    std::vector<TreeRange> ranges;
    const auto add_ranges = [&](TreeId tree, std::vector<KeyRange> partition) {
      for (KeyRange& keys : partition) {
        ranges.push_back({tree, std::move(keys)});
      }
    };
    if (!snapshot_) return ranges;
    const TreeId row_tree = table_.get_clustered_index().tree;
    add_ranges(row_tree, TRY(partition_tree(context_, row_tree)));
    if (ranges.size() == 1) return std::vector<TreeRange>();
    add_ranges(table_.overflow_tree, TRY(partition_tree(context_, table_.overflow_tree)));
    for (const SecondaryIndex& index : indexes_) {
      add_ranges(index.schema->tree, TRY(partition_index(context_, *index.schema)));
    }
    return ranges;
  }

  // Sets digests_. Returns true if the contents have no problem.
  Result<bool> try_verify_in_parallel() {
    const std::vector<TreeRange> ranges = TRY(list_ranges());
    if (ranges.empty()) return false;
    std::vector<ObjectId> object_ids;
    object_ids.reserve(indexes_.size() + checks_.size());
    for (const SecondaryIndex& index : indexes_) {
      object_ids.push_back(index.schema->id);
    }
    for (const auto& [check, condition] : checks_) {
      object_ids.push_back(check->id);
    }
    Mutex mutex;
    bool has_problem = false;
    const Result<void> result = run_tasks_at_snapshot(
        context_, *snapshot_,
        {.table_id = table_.id, .phase = "verifying ranges", .total_count = ranges.size()},
        [&](StatementContext& context, const TableSchema& table,
            std::size_t index) -> Result<void> {
          TableVerifier verifier(context, table);
          TRY(verifier.digest_range(object_ids, ranges[index]));
          const MutexLock lock(mutex);
          has_problem |= !verifier.problems_.empty();
          for (const auto& [tree, digest] : verifier.digests_) {
            digests_[tree].add_digest(digest);
          }
          return {};
        });
    if (!result && !is_tree_damage(result.error())) return Failure(result.error());
    if (!result) digests_.clear();
    return result && !has_problem && std::ranges::none_of(digests_, [](const auto& entry) {
             return entry.second.has_difference();
           });
  }

  // object_ids are the indexes and CHECK constraints to verify.
  Result<void> digest_range(std::span<const ObjectId> object_ids, const TreeRange& range) {
    const auto index = std::ranges::find(table_.indexes, range.tree, &IndexSchema::tree);
    if (index == table_.indexes.begin()) return digest_rows(object_ids, range.keys);
    const std::unique_ptr<Cursor> entries =
        index == table_.indexes.end() ? scan_tree(context_, range.tree, range.keys)
                                      : scan_index(*context_.transaction, *index, range.keys,
                                                   ScanDirection::kForward, ReadMode::kSnapshot);
    for (IndexDigest& digest = digests_[range.tree]; TRY(entries->advance());) {
      digest.add_stored_entry(entries->get_key(),
                              range.tree == table_.overflow_tree ? "" : entries->get_value());
    }
    return {};
  }

  Result<void> digest_rows(std::span<const ObjectId> object_ids, const KeyRange& keys) {
    for (const ObjectId id : object_ids) {
      if (const IndexSchema* index = table_.find_index(id)) {
        indexes_.push_back({index, IndexEncoder(table_, *index), {}, &digests_[index->tree]});
      } else {
        TRY(add_check(*std::ranges::find(table_.checks, id, &CheckConstraint::id)));
      }
    }
    IndexDigest& chunks = digests_[table_.overflow_tree];
    const std::unique_ptr<Cursor> rows =
        scan_tree(context_, table_.get_clustered_index().tree, keys);
    while (TRY(rows->advance())) {
      TRY(verify_row({rows->get_key(), rows->get_value()},
                     [&](const SecondaryIndex& index, std::string_view value) {
                       index.digest->add_expected_entry(key_, value);
                       return Result<void>();
                     }));
      TRY(visit_overflow_chunks(context_, table_, rows->get_value(), [&](std::string_view key) {
        chunks.add_expected_entry(key, "");
        return Result<void>();
      }));
    }
    return {};
  }

  // Returns whether tree is intact.
  Result<bool> verify_structure(TreeId tree, std::string_view contents) {
    const Result<void> result = verify_links(tree);
    if (result) return true;
    if (!is_damage(result.error())) return Failure(result.error());
    TRY(add_problem(
        fmt::format("the tree of {} is damaged: {}", contents, result.error()->message)));
    return false;
  }

  // Returns false if binding shows that a regclass literal names no relation. Release 0.1.0 let a
  // drop or a rename cause that.
  Result<bool> verify_relation_names(const Result<void>& binding, std::string_view description) {
    if (binding || binding.error()->code != ErrorCode::kUndefinedTable) return true;
    TRY(add_problem(fmt::format("{} is invalid: {}", description, binding.error()->message)));
    return false;
  }

  Result<void> add_check(const CheckConstraint& check) {
    Result<RowExpression> condition = bind_check(context_, table_, check.sql);
    if (TRY(verify_relation_names(condition.map([](const RowExpression&) {}),
                                  fmt::format(R"(check constraint "{}")", check.name))) &&
        check.is_validated && TRY(is_check_immutable(context_, table_, check.sql))) {
      checks_.emplace_back(&check, std::move(*condition));
    }
    return {};
  }

  Result<void> add_index(const IndexSchema& index) {
    const std::string description = fmt::format(R"(index "{}")", index.name);
    if (IndexSchema copy = index;
        !TRY(verify_relation_names(analyze_index_expressions(context_, table_, copy), description)))
      return {};
    if (!TRY(has_current_time_zones(*context_.catalog, table_, index)))
      return add_problem(description + " was built with other time zone rules");
    if (!TRY(verify_structure(index.tree, description))) return {};
    std::string prefix;
    append_key(TypeId::kInt8, Value::from_integer(std::ssize(indexes_)), {}, prefix);
    indexes_.push_back({&index, IndexEncoder(table_, index), std::move(prefix)});
    return {};
  }

  Result<void> verify_contents() {
    for (const IndexSchema& index : std::span(table_.indexes).subspan(1)) {
      if (index.is_readable) TRY(add_index(index));
    }
    for (const CheckConstraint& check : table_.checks) {
      TRY(add_check(check));
    }
    for (const ColumnSchema& column : table_.columns) {
      if (column.default_sql.empty()) continue;
      TRY(verify_relation_names(bind_default(context_, column).map([](const RowExpression&) {}),
                                fmt::format(R"(the default of column "{}")", column.name)));
    }
    return TRY(try_verify_in_parallel()) ? Result<void>() : compare_sorted_entries();
  }

  Result<void> compare_sorted_entries() {
    for (SecondaryIndex& index : indexes_) {
      if (!digests_.empty()) index.digest = &digests_.at(index.schema->tree);
    }
    const auto sort_entry = [&](const SecondaryIndex& index, std::string_view value) {
      if (!may_differ(index, key_)) return Result<void>();
      return sorter_.add_record(*context_.transaction, {key_.insert(0, index.prefix), value});
    };
    const std::unique_ptr<Cursor> rows = scan_tree(context_, table_.get_clustered_index().tree);
    while (TRY(rows->advance())) {
      TRY(verify_row({rows->get_key(), rows->get_value()}, sort_entry));
    }
    TRY(sorter_.sort_records(*context_.transaction));
    has_expected_entry_ = TRY(sorter_.advance());
    for (const SecondaryIndex& index : indexes_) {
      TRY(compare_entries(index));
    }
    if (!digests_.empty() && !digests_.at(table_.overflow_tree).has_difference()) return {};
    return count_chunk_references(context_, table_, [&](std::string_view, std::uint64_t count) {
      if (count == 1) return Result<void>();
      return add_problem(count == 0 ? "overflow chunks belong to no row"
                                    : "overflow chunks belong to several rows");
    });
  }

  Result<void> add_problem(const std::string& description, std::string_view row_key = {}) {
    Problem& problem = problems_[description];
    const std::vector<std::uint16_t> columns = table_.get_clustered_index().get_column_indexes();
    if (problem.count++ > 0 || row_key.empty() || columns.empty()) return {};
    const auto row = fetch_row(context_, table_, columns, row_key, ReadMode::kSnapshot);
    if (!row) return is_damage(row.error()) ? Result<void>() : Failure(row.error());
    if (const std::optional<std::vector<Value>>& values = *row) {
      problem.example =
          ", first: " + describe_key(context_, table_, columns, select_values(*values, columns));
    }
    return {};
  }

  static bool may_differ(const SecondaryIndex& index, std::string_view key) {
    return index.digest == nullptr || index.digest->has_difference(key);
  }

  // Calls visit_entry with each index and the value of its entry, whose key is in key_.
  Result<void> verify_row(
      StoredRow stored_row,
      absl::FunctionRef<Result<void>(const SecondaryIndex&, std::string_view)> visit_entry) {
    if (TRY(decode_row(stored_row))) TRY(verify_constraints(stored_row.key));
    for (SecondaryIndex& index : indexes_) {
      const auto entry = index.encoder.encode_entry(context_, row_, stored_row.key, key_);
      if (!entry && is_damage(entry.error())) {
        TRY(add_problem(fmt::format(R"(an expression of index "{}" fails)", index.schema->name),
                        stored_row.key));
      } else if (const std::optional<std::string_view> value = TRY(entry)) {
        TRY(visit_entry(index, *value));
      }
    }
    return {};
  }

  // Returns false if a column is unreadable. That column is then NULL in row_.
  Result<bool> decode_row(StoredRow stored_row) {
    const Result<void> result = decoder_.decode_row(context_, stored_row, row_);
    if (result) return true;
    if (!is_damage(result.error())) return Failure(result.error());
    for (std::size_t index = 0; index < row_.size(); ++index) {
      ColumnMask column(row_.size());
      column[index] = true;
      const Result<void> outcome =
          RowDecoder(table_, column).decode_row(context_, stored_row, row_);
      if (outcome) continue;
      if (!is_damage(outcome.error())) return Failure(outcome.error());
      row_[index] = Value();
      TRY(add_problem(fmt::format(R"(column "{}" is unreadable)", table_.columns[index].name),
                      stored_row.key));
    }
    return false;
  }

  Result<void> verify_constraints(std::string_view row_key) {
    const auto add_violation = [&](std::string_view kind, std::string_view name) {
      return add_problem(fmt::format(R"(rows violate {} "{}")", kind, name), row_key);
    };
    for (std::size_t index = 0; index < row_.size(); ++index) {
      const ColumnSchema& column = table_.columns[index];
      if (column.is_not_null && row_[index].is_null()) {
        TRY(add_violation("NOT NULL of column", column.name));
      }
    }
    if (const IndexSchema& index = table_.get_clustered_index(); !index.columns.empty()) {
      encode_key_columns(table_, index, row_, key_);
      if (key_ != row_key) TRY(add_problem("rows are stored under another primary key", row_key));
    }
    for (const auto& [check, condition] : checks_) {
      const Result<Value> result = condition.evaluate(context_, row_);
      if (!result && !is_damage(result.error())) return Failure(result.error());
      if (result && (result->is_null() || result->get_bool())) continue;
      TRY(add_violation("check constraint", check->name));
    }
    for (const ForeignKey& foreign_key : table_.foreign_keys) {
      if (foreign_key.is_validated &&
          TRY(is_orphan(context_, foreign_key, row_, ReadMode::kSnapshot))) {
        TRY(add_violation("foreign key", foreign_key.name));
      }
    }
    return {};
  }

  // Returns nullopt after the last expected entry of index.
  [[nodiscard]] std::optional<StoredRow> get_expected_entry(const SecondaryIndex& index) const {
    if (!has_expected_entry_) return std::nullopt;
    const auto [key, value] = sorter_.get_record();
    if (!key.starts_with(index.prefix)) return std::nullopt;
    return StoredRow{key.substr(index.prefix.size()), value};
  }

  Result<void> compare_entries(const SecondaryIndex& index) {
    const IndexSchema& schema = *index.schema;
    const auto add_index_problem = [&](std::string_view text, std::string_view row_key = {}) {
      return add_problem(fmt::format(R"(index "{}" {})", schema.name, text), row_key);
    };
    const std::unique_ptr<Cursor> stored =
        scan_index(*context_.transaction, schema, {}, ScanDirection::kForward, ReadMode::kSnapshot);
    bool has_stored = TRY(stored->advance());
    // The previous expected key. No key is empty.
    key_.clear();
    for (auto expected = get_expected_entry(index); expected || has_stored;
         expected = get_expected_entry(index)) {
      if (!expected || (has_stored && stored->get_key() < expected->key)) {
        if (may_differ(index, stored->get_key()))
          TRY(add_index_problem("has entries that match no row"));
        has_stored = TRY(stored->advance());
        continue;
      }
      const bool is_stored = has_stored && stored->get_key() == expected->key &&
                             stored->get_value() == expected->value;
      if (const bool is_duplicate = expected->key == key_; is_duplicate || !is_stored) {
        TRY(add_index_problem(
            is_duplicate ? "is unique, but rows have duplicate keys" : "lacks the entries of rows",
            TRY(get_row_key(table_, schema, *expected))));
      }
      if (is_stored) has_stored = TRY(stored->advance());
      key_.assign(expected->key);
      has_expected_entry_ = TRY(sorter_.advance());
    }
    return {};
  }

  StatementContext& context_;
  const TableSchema& table_;
  RowDecoder decoder_;
  // Null if the transaction has writes, which no other fiber can read.
  std::shared_ptr<const OpenSnapshot> snapshot_;
  // Of the indexes and the overflow values.
  std::map<TreeId, IndexDigest> digests_;
  std::vector<SecondaryIndex> indexes_;
  std::vector<std::pair<const CheckConstraint*, RowExpression>> checks_;
  MemoryLimits limits_;
  MemoryAccount memory_{limits_};
  RecordSorter sorter_{memory_};
  bool has_expected_entry_ = false;
  // By description.
  std::map<std::string, Problem> problems_;
  std::vector<Value> row_;
  std::string key_;
};

// Takes a regclass, or no argument for every table.
Result<Value> verify_tables(StatementContext& context, std::span<const Value> arguments) {
  const Catalog& catalog = context.catalog->get_shared_part();
  if (!is_superuser(catalog, context.role_id)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "permission denied: verifying a table requires a superuser");
  }
  std::vector<const TableSchema*> tables = catalog.list_objects<TableSchema>();
  if (!arguments.empty()) {
    const auto id = static_cast<ObjectId>(arguments[0].get_integer());
    const auto* table = catalog.find_object<TableSchema>(id);
    if (table == nullptr) {
      return make_error(ErrorCode::kWrongObjectType, "relation {} is not a stored table", id);
    }
    tables = list_table_hierarchy(catalog, *table);
  }
  std::vector<Value> lines;
  for (const TableSchema* table : tables) {
    for (const std::string& line : TRY(verify_table(context, *table))) {
      lines.push_back(Value::from_string(line));
    }
  }
  return Value::from_array(std::move(lines));
}

}  // namespace

Result<std::vector<std::string>> verify_table(StatementContext& context, const TableSchema& table) {
  return TableVerifier(context, table).list_problems();
}

Result<void> count_chunk_references(
    StatementContext& context, const TableSchema& table,
    absl::FunctionRef<Result<void>(std::string_view key, std::uint64_t reference_count)> visit) {
  const std::unique_ptr<Cursor> chunks = scan_tree(context, table.overflow_tree);
  if (!TRY(chunks->advance())) return {};
  const MemoryLimits limits = context.get_memory_limits(MemoryUse::kSchemaChange);
  MemoryAccount memory(limits);
  RecordSorter references(memory);
  const std::unique_ptr<Cursor> rows = scan_tree(context, table.get_clustered_index().tree);
  while (TRY(rows->advance())) {
    TRY(visit_overflow_chunks(context, table, rows->get_value(), [&](std::string_view key) {
      return references.add_record(*context.transaction, {key, {}});
    }));
  }
  TRY(references.sort_records(*context.transaction));
  bool has_reference = TRY(references.advance());
  do {
    std::uint64_t reference_count = 0;
    while (has_reference && references.get_record().key <= chunks->get_key()) {
      if (references.get_record().key == chunks->get_key()) ++reference_count;
      has_reference = TRY(references.advance());
    }
    TRY(visit(chunks->get_key(), reference_count));
  } while (TRY(chunks->advance()));
  return {};
}

void add_verification_functions(SystemObjects& objects) {
  SystemFunction function{.name = "quorate_verify_tables",
                          .result_type = {TypeId::kTextArray},
                          .is_volatile = true,
                          .evaluate = verify_tables};
  objects.add_function(function);
  function.name = "quorate_verify_table";
  function.argument_types = {{TypeId::kRegclass}};
  objects.add_function(function);
}

}  // namespace quorate
