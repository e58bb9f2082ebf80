#include "sql/executor/partition_scan.h"

#include <algorithm>

#include "sql/executor/early_evaluation.h"
#include "sql/plan/partition_tree.h"
#include "sql/table/index_encoder.h"
#include "sql/table/index_key.h"

namespace quorate::executor {
namespace {

// Returns whether the order of scan is that of the range partitions of its table, apart from a
// default partition. If so, the result says whether it is the reverse order.
std::optional<bool> find_partition_direction(const plan::TableScan& scan) {
  const Partitioning& partitioning = *scan.table->partitioning;
  const auto is_direct = [&](const TableSchema* leaf) {
    return leaf->partitioned_table_id == scan.table->id;
  };
  if (partitioning.strategy != Partitioning::Strategy::kRange ||
      partitioning.column_indexes.size() > 1 ||
      !std::ranges::all_of(scan.partitions->get_leaves(), is_direct)) {
    return std::nullopt;
  }
  for (std::size_t position = 0; position < scan.index->columns.size(); ++position) {
    const IndexColumn& column = scan.index->columns[position];
    if (column.column_index == partitioning.column_indexes.front())
      return column.is_descending != (scan.direction == ScanDirection::kBackward);
    if (position == scan.prefix.size() ||
        scan.prefix[position].kind == plan::SearchKey::Kind::kList) {
      break;
    }
  }
  return std::nullopt;
}

// Reads the selected leaves one after the other, or merges them if the consumer needs an order
// that this would not give.
class PartitionScanOperator final : public Operator {
 public:
  PartitionScanOperator(Frame& frame, const plan::TableScan& scan, const plan::Filter* filter)
      : Operator({.frame = frame}),
        scan_(scan),
        filter_(filter),
        tree_(*scan.partitions),
        is_reversed_(find_partition_direction(scan)),
        encoder_(*scan.table, *scan.index),
        leaves_(tree_.get_leaves().size()) {}

  Result<void> open() override {
    release_resources();
    TRY(guard_partition_list());
    TRY(select_leaves());
    position_ = 0;
    row_limit_.reset();
    is_merging_ = scan_.is_ordered && selected_.size() > 1 &&
                  (!is_reversed_ || tree_.get_leaves()[selected_.back()]->partition_bound.empty());
    if (scan_.is_ordered && is_reversed_.value_or(false)) std::ranges::reverse(selected_);
    return {};
  }

  Result<bool> advance() override {
    const Leaf* const leaf = TRY(is_merging_ ? merge_next_row() : append_next_row());
    if (leaf == nullptr) return false;
    if (scan_.needs_key) {
      Value& key = get_frame().slots[scan_.get_key_slot()];
      plan::encode_located_row({leaf->table, key.get_string()}, key_buffer_);
      key = Value::from_string(key_buffer_);
    }
    return true;
  }

  Result<ScanEstimate> estimate_first_scan() override {
    TRY(select_leaves());
    ScanEstimate total;
    total.row_count = TRY(extrapolate_row_count([&](Operator& leaf_scan) -> Result<double> {
      const ScanEstimate estimate = TRY(leaf_scan.estimate_first_scan());
      total.row_cost = estimate.row_cost;
      return estimate.row_count;
    }));
    return total;
  }

  Result<double> estimate_first_table() override {
    TRY(select_leaves());
    return extrapolate_row_count(std::mem_fn(&Operator::estimate_first_table));
  }

  void truncate_first_scan(std::size_t row_count) override {
    row_limit_ = row_count / std::max<std::size_t>(selected_.size(), 1) + 1;
  }

 private:
  struct Leaf {
    const TableSchema* table = nullptr;
    plan::Node node;
    std::unique_ptr<Operator> scan;
    // In a merge, the slots of the next row and its position in the order.
    std::vector<Value> row;
    std::string sort_key;
  };

  void release_resources() override {
    for (Leaf* leaf : open_leaves_) {
      leaf->scan->close();
      leaf->row.clear();
    }
    open_leaves_.clear();
    heap_.clear();
  }

  // A new partition locks the empty tree of its partitioned table. A validated scan that lacks the
  // partition therefore conflicts with its creation, and cannot miss its rows.
  Result<void> guard_partition_list() const {
    StatementContext& context = *get_frame().context;
    for (const TableSchema* table : tree_.get_partitioned_tables()) {
      TRY(context.transaction->contains(
          table->get_clustered_index().tree, "",
          std::max(ReadMode::kSnapshot, context.statement->minimum_read_mode)));
    }
    return {};
  }

  Result<void> select_leaves() {
    absl::InlinedVector<plan::PartitionTree::Restriction, 4> restrictions;
    for (const plan::PartitionCondition& condition : scan_.partition_conditions) {
      if (std::optional<Value> value = TRY(evaluate_early(get_frame(), condition.key.value)))
        restrictions.push_back({&condition, std::move(*value)});
    }
    selected_.clear();
    tree_.select_leaves(restrictions, selected_);
    return {};
  }

  Result<double> extrapolate_row_count(absl::FunctionRef<Result<double>(Operator&)> estimate) {
    constexpr std::size_t kMaxSampleCount = 4;
    const std::size_t sample_count = std::min(selected_.size(), kMaxSampleCount);
    double row_count = 0;
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      const std::size_t position = (2 * sample + 1) * selected_.size() / (2 * sample_count);
      row_count += TRY(estimate(*get_leaf(selected_[position]).scan)) *
                   static_cast<double>(selected_.size()) / static_cast<double>(sample_count);
    }
    return std::max(row_count, 1.0);
  }

  [[nodiscard]] plan::TableScan make_leaf_scan(const TableSchema& table) const {
    const auto own_scan = std::ranges::find(scan_.leaf_scans, &table, &plan::TableScan::table);
    const bool has_own_index = own_scan != scan_.leaf_scans.end() && own_scan->index != nullptr;
    const plan::TableScan& search = has_own_index ? *own_scan : scan_;
    plan::TableScan scan{
        .table = &table,
        .first_slot = scan_.first_slot,
        .skips_locked_rows = scan_.skips_locked_rows,
        .is_target = scan_.is_target,
        .index = has_own_index ? search.index : tree_.find_index(table, *scan_.index),
        .prefix = search.prefix,
        .lower = search.lower,
        .upper = search.upper,
        .excludes_null = search.excludes_null,
        .direction = search.direction,
        .needed_columns = scan_.needed_columns,
        .needs_key = scan_.needs_key,
        .needs_value = scan_.needs_value};
    if (!scan_.is_ordered) return scan;
    for (const IndexSchema* index : {scan_.index, &scan_.table->get_clustered_index()}) {
      for (const std::uint16_t column_index : index->get_column_indexes()) {
        if (column_index != IndexColumn::kExpression) scan.needed_columns[column_index] = true;
      }
    }
    return scan;
  }

  Leaf& get_leaf(std::uint32_t leaf_index) {
    std::unique_ptr<Leaf>& leaf = leaves_[leaf_index];
    if (leaf) return *leaf;
    leaf = std::make_unique<Leaf>();
    leaf->table = tree_.get_leaves()[leaf_index];
    leaf->node = make_node(make_leaf_scan(*leaf->table));
    if (filter_ != nullptr) leaf->node = add_filter(std::move(leaf->node), filter_->conjuncts);
    leaf->scan = build_operator_tree(get_frame(), leaf->node);
    return *leaf;
  }

  Result<Leaf*> open_next_leaf() {
    TRY(get_frame().check_for_interrupt());
    Leaf& leaf = get_leaf(selected_[position_++]);
    open_leaves_.push_back(&leaf);
    get_frame().context->used_trees.record_relation(leaf.table->id);
    TRY(leaf.scan->open());
    if (row_limit_) leaf.scan->truncate_first_scan(*row_limit_);
    return &leaf;
  }

  Result<bool> read_row(Leaf& leaf) {
    get_frame().slots[scan_.get_table_id_slot()] = Value::from_integer(leaf.table->id);
    return leaf.scan->advance();
  }

  // These two return the leaf of the next row, or nullptr at the end.
  Result<Leaf*> append_next_row() {
    while (open_leaves_.empty() || !TRY(read_row(*open_leaves_.back()))) {
      release_resources();
      if (position_ == selected_.size()) return nullptr;
      TRY(open_next_leaf());
    }
    return open_leaves_.back();
  }

  Result<Leaf*> merge_next_row() {
    if (!heap_.empty()) {
      Leaf& previous = *heap_.back();
      heap_.pop_back();
      TRY(push_next_row(previous));
    }
    while (position_ < selected_.size()) {
      TRY(push_next_row(*TRY(open_next_leaf())));
    }
    if (heap_.empty()) return nullptr;
    std::ranges::pop_heap(heap_, std::bind_front(&PartitionScanOperator::is_after, this));
    std::ranges::move(heap_.back()->row, get_slots().begin());
    return heap_.back();
  }

  Result<void> push_next_row(Leaf& leaf) {
    if (!TRY(read_row(leaf))) return {};
    const std::span<Value> slots = get_slots();
    TRY(encoder_.encode_key(*get_frame().context, slots, leaf.sort_key));
    if (scan_.index->kind == IndexKind::kNonUnique) {
      encode_key_columns(*scan_.table, scan_.table->get_clustered_index(), slots, key_buffer_);
      leaf.sort_key += key_buffer_;
    }
    leaf.row.assign(slots.begin(), slots.end());
    heap_.push_back(&leaf);
    std::ranges::push_heap(heap_, std::bind_front(&PartitionScanOperator::is_after, this));
    return {};
  }

  [[nodiscard]] bool is_after(const Leaf* left, const Leaf* right) const {
    return scan_.direction == ScanDirection::kForward ? left->sort_key > right->sort_key
                                                      : left->sort_key < right->sort_key;
  }

  [[nodiscard]] std::span<Value> get_slots() const {
    return std::span(get_frame().slots).subspan(scan_.first_slot, scan_.get_slot_count());
  }

  const plan::TableScan& scan_;
  const plan::Filter* filter_;
  const plan::PartitionTree& tree_;
  std::optional<bool> is_reversed_;
  IndexEncoder encoder_;
  // One for each leaf of tree_, which is null until its first use.
  std::vector<std::unique_ptr<Leaf>> leaves_;
  plan::PartitionTree::LeafIndexes selected_;
  // The number of selected_ leaves that were opened.
  std::size_t position_ = 0;
  std::vector<Leaf*> open_leaves_;
  bool is_merging_ = false;
  // The leaves that have a row. Between calls, the last is that of the current row, and is not part
  // of the heap.
  std::vector<Leaf*> heap_;
  // For each leaf.
  std::optional<std::size_t> row_limit_;
  std::string key_buffer_;
};

}  // namespace

std::unique_ptr<Operator> make_partition_scan(Frame& frame, const plan::TableScan& scan,
                                              const plan::Filter* filter) {
  return std::make_unique<PartitionScanOperator>(frame, scan, filter);
}

}  // namespace quorate::executor
