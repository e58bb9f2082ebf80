#pragma once

#include "tests/simulation/runtime/random.h"
#include "tests/txn/reference_model.h"

namespace quorate::reference {

inline constexpr std::size_t kTableCount = 4;

// Each table has an index, with one derived entry for each row.
TreeId get_table_tree(std::size_t table_index);
TreeId get_index_tree(TreeId table_tree);
std::string make_index_key(std::string_view row_key, std::string_view value);

// Runs random statements on a transaction, and compares their results with its model.
class RandomStatements {
 public:
  RandomStatements(simulation::Random& random, Transaction& transaction, ModelTransaction& model)
      : random_(random),
        transaction_(transaction),
        model_(model),
        main_tree_(get_table_tree(random.draw_index(kTableCount))) {}

  // Runs one statement, or one savepoint command.
  Result<void> run_step();

 private:
  void run_savepoint_command();
  Result<void> run_read(ReadMode mode);
  Result<void> run_scan(const TreeKey& first_key, ReadMode mode);
  Result<std::optional<std::string>> read_row(const TreeKey& key, ReadMode mode);
  Result<void> run_key_check();
  void check_presence(const TreeKey& key, ReadMode mode, bool has_row);
  Result<void> lock_key(const TreeKey& key);
  Result<void> run_write();
  Result<void> insert_row(const TreeKey& key, const std::string& value);
  TreeKey draw_key(bool is_checked);

  simulation::Random& random_;
  Transaction& transaction_;
  ModelTransaction& model_;
  // Most writes and locks go to one table, so that concurrent transactions can commit.
  TreeId main_tree_;
  std::vector<SavepointId> savepoints_;
};

}  // namespace quorate::reference
