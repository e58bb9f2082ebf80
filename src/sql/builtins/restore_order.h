#pragma once

#include <map>
#include <set>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

// A view, an index, a routine, or the step that gives a table column_count columns.
struct Definition {
  ObjectId relation_id = 0;
  std::size_t column_count = 0;

  auto operator<=>(const Definition&) const = default;
};

// Orders the definitions that follow CREATE SEQUENCE in a restore script. Through
// regclass literals, each kind can depend on each other.
class RestoreOrder {
 public:
  explicit RestoreOrder(const Catalog& catalog);

  // Returns the number of columns in the CREATE TABLE of table. The others are added.
  [[nodiscard]] std::size_t get_initial_column_count(const TableSchema& table) const {
    return initial_column_counts_.at(table.id);
  }

  // Returns false also if a partition of table lacks the key. Such a key is not among the
  // definitions: it must follow ATTACH PARTITION, which would make each partition inherit it.
  [[nodiscard]] bool has_valid_primary_key(const TableSchema& table) const;

  // Returns whether the CREATE TABLE of table has a primary key.
  [[nodiscard]] bool has_initial_primary_key(const TableSchema& table) const;

  [[nodiscard]] IndexReference get_index(ObjectId id) const { return indexes_.at(id); }

  [[nodiscard]] std::vector<Definition> list_prerequisites(Definition definition) const;

  // Returns target after its prerequisites, without what an earlier call has returned.
  std::vector<Definition> take_definitions(Definition target);

 private:
  void add_relation(ObjectId id, std::vector<Definition>& definitions) const;
  void add_named_relations(std::string_view sql, std::vector<Definition>& definitions) const;
  void add_columns(const TableSchema& table, std::size_t count,
                   std::vector<Definition>& definitions) const;

  const Catalog& catalog_;
  std::map<ObjectId, std::size_t> initial_column_counts_;
  // Those that need a statement of their own.
  std::map<ObjectId, IndexReference> indexes_;
  // What creates each table, identity sequence and initial primary key.
  std::map<ObjectId, Definition> table_steps_;
  std::set<Definition> visited_;
};

}  // namespace quorate
