#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/plan/partition_tree.h"
#include "sql/table/partition_constraint.h"
#include "sql/table/row_decoder.h"

namespace quorate::executor {

// Passes each change of a partitioned table to the leaf of its row, whose writer it builds at the
// first use. An update moves a row by a deletion and an insertion.
class PartitionModifier {
 public:
  // Requires modify.partitions, and a kind other than kMerge.
  PartitionModifier(Frame& frame, const plan::Modify& modify);
  PartitionModifier(const PartitionModifier&) = delete;
  PartitionModifier& operator=(const PartitionModifier&) = delete;
  ~PartitionModifier();

  // Computes and writes the change of the current row, and returns false if it is skipped. old_row
  // has the key slot and the value slot of the scan. An insert ignores it.
  Result<bool> modify_row(StoredRow old_row);

  // Ends a run.
  void clear();

 private:
  struct LeafInserter;
  struct LeafChanger;

  struct Leaf {
    std::unique_ptr<LeafInserter> inserter;
    std::unique_ptr<LeafChanger> updater;
    std::unique_ptr<LeafChanger> deleter;
    bool is_used = false;
  };

  template <typename Writer>
  Writer& get_writer(const TableSchema& table, std::unique_ptr<Writer> Leaf::* member,
                     plan::Modify::Kind kind);
  Result<bool> insert_row();

  Frame& frame_;
  const plan::Modify& modify_;
  const plan::PartitionTree& tree_;
  // Those that precede the routing.
  std::span<const plan::Assignment> assignments_;
  PartitionConstraint constraint_;
  std::vector<Leaf> leaves_;
  std::vector<Leaf*> used_leaves_;
  std::string key_buffer_;
};

// Has the requirements of PartitionModifier.
std::unique_ptr<Operator> make_partition_modify_operator(OperatorParts parts,
                                                         const plan::Modify& modify);

}  // namespace quorate::executor
