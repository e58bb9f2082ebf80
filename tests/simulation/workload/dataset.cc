#include "tests/simulation/workload/dataset.h"

#include <fmt/core.h>

#include "btree/key_range.h"
#include "protocol/placement.h"
#include "tests/simulation/workload/history.h"
#include "txn/transaction_manager.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kRowNumberBytes = 4;
constexpr std::size_t kMaxRegisterBytes = 2000;

class DatasetGenerator {
 public:
  DatasetGenerator(Random& random, std::uint32_t segment_count)
      : random_(random), segment_count_(segment_count) {}

  Dataset generate() {
    dataset_.accounts = add_registers(random_.draw_size(2, 16), add_trees(random_.draw_size(1, 8)));
    dataset_.counters = add_registers(random_.draw_size(1, 3), add_trees(2));
    dataset_.general_registers =
        add_registers(random_.draw_size(2, 16), add_trees(random_.draw_size(1, 16)));
    dataset_.schema = add_registers(1, add_trees(1)).front();
    dataset_.relation = add_registers(1, add_trees(1)).front();
    dataset_.manifests = add_registers(random_.draw_between(1, 6), add_trees(16));

    add_registers(1, add_trees(1));

    dataset_.initial_row_tree = add_trees(1).front();
    dataset_.row_count = random_.draw_size(16, 256);
    dataset_.rows_per_stripe = random_.draw_size(1, 32);
    // Long keys make inner pages split.
    dataset_.row_key_prefix_bytes =
        random_.draw_one_of<std::size_t>({0, 100, 1000, kMaxKeyBytes - kRowNumberBytes});
    dataset_.max_row_value_bytes =
        random_.draw_between(kMinValueBytes, kMaxEntryBytes - dataset_.get_row_key(0).size());
    return std::move(dataset_);
  }

 private:
  std::vector<TreeId> add_trees(std::size_t count) {
    std::vector<TreeId> trees(count);
    std::ranges::generate(
        trees, [&] { return get_initial_tree(random_.draw_index(segment_count_), tree_count_++); });
    return trees;
  }

  std::vector<RegisterId> add_registers(std::size_t count, const std::vector<TreeId>& trees) {
    const std::size_t value_bytes = random_.draw_size(kMinValueBytes, kMaxRegisterBytes);
    std::vector<RegisterId> ids(count);
    for (RegisterId& id : ids) {
      id = dataset_.registers.size();
      dataset_.registers.push_back({.tree = random_.draw_element(trees),
                                    .key = fmt::format("register {}", id),
                                    .value_bytes = value_bytes});
    }
    return ids;
  }

  Random& random_;
  std::uint32_t segment_count_;
  Dataset dataset_;
  std::size_t tree_count_ = 0;
};

}  // namespace

std::string Dataset::get_row_key(std::size_t row) const {
  return std::string(row_key_prefix_bytes, 'k') + fmt::format("{:0{}}", row, kRowNumberBytes);
}

TreeId get_initial_tree(SegmentId segment, std::size_t index) {
  return TreeId{static_cast<std::uint64_t>(get_first_page(segment)) |
                static_cast<std::uint64_t>(get_system_tree(index))};
}

Dataset generate_dataset(Random& random, std::uint32_t segment_count) {
  return DatasetGenerator(random, segment_count).generate();
}

}  // namespace quorate::simulation
