#include <algorithm>
#include <functional>
#include <limits>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/early_evaluation.h"
#include "sql/executor/lookup_cache.h"
#include "sql/executor/operator.h"
#include "sql/executor/partition_scan.h"
#include "sql/executor/search_filter.h"
#include "sql/table/snapshot_reader.h"
#include "sql/table/table_reader.h"
#include "types/comparison.h"

namespace quorate::executor {
namespace {

// Beyond this, a scan with several lists reads the index to learn which combinations can match.
constexpr double kMaxEnumeratedCombinationCount = 10'000;

// The values that a scan searches for in one index column.
class SearchList {
 public:
  SearchList(const plan::TableScan& scan, std::size_t position)
      : scan_(scan),
        position_(position),
        type_(scan.table->get_key_column(scan.index->columns[position]).type.id),
        is_descending_(scan.index->columns[position].is_descending !=
                       (scan.direction == ScanDirection::kBackward)) {}

  // Replaces the array in prefix by its first element, or by NULL, which matches no row. Searching
  // for the distinct elements in index order keeps the rows in that order.
  void load_array(std::span<Value> prefix) {
    const Value array = std::move(prefix[position_]);
    const Row elements = array.is_null() ? Row() : array.get_array();
    elements_.assign(elements.begin(), elements.end());
    std::erase_if(elements_, std::mem_fn(&Value::is_null));
    std::ranges::sort(elements_, std::bind_front(&SearchList::is_before, this));
    const auto duplicates =
        std::ranges::unique(elements_, [&](const Value& left, const Value& right) {
          return std::is_eq(compare_values(type_, left, right));
        });
    elements_.erase(duplicates.begin(), duplicates.end());
    if (elements_.empty()) elements_.emplace_back();
    index_ = 0;
    prefix[position_] = elements_[0];
  }

  // Stores the next element in prefix. Returns false if it has wrapped around to the first.
  bool store_next_element(std::span<Value> prefix) {
    index_ = (index_ + 1) % elements_.size();
    prefix[position_] = elements_[index_];
    return index_ != 0;
  }

  // Skips the elements that precede the next index entry with the values that prefix has before
  // this column. Returns false if it has wrapped around to the first.
  Result<bool> skip_absent_elements(StatementContext& context, std::uint32_t null_positions,
                                    ReadMode mode, std::span<Value> prefix) {
    const IndexColumn& column = scan_.index->columns[position_];
    if (column.expression) return true;
    IndexRange range{.prefix = prefix.first(position_), .null_positions = null_positions};
    (is_descending_ ? range.upper : range.lower) = IndexBound{.values = {elements_[index_]}};
    ColumnMask columns(scan_.table->columns.size());
    columns[column.column_index] = true;
    std::vector<Value> row(columns.size());
    TableReader reader(*scan_.table, *scan_.index, columns, /*needs_stored_row=*/false);
    reader.open(context, range, scan_.direction, mode);
    const auto next = TRY(reader.read_row(row))
                          ? std::ranges::lower_bound(elements_, row[column.column_index],
                                                     std::bind_front(&SearchList::is_before, this))
                          : elements_.end();
    index_ = (next - elements_.begin()) % elements_.size();
    prefix[position_] = elements_[index_];
    return next != elements_.end();
  }

  [[nodiscard]] std::size_t get_size() const { return elements_.size(); }
  void clear() { clear_and_trim(elements_); }

 private:
  [[nodiscard]] bool is_before(const Value& left, const Value& right) const {
    const std::weak_ordering order = compare_values(type_, left, right);
    return is_descending_ ? std::is_gt(order) : std::is_lt(order);
  }

  const plan::TableScan& scan_;
  std::size_t position_;
  TypeId type_;
  bool is_descending_;
  std::vector<Value> elements_;
  std::size_t index_ = 0;
};

// Decodes more columns of a row, then applies either of its tests, if it has one.
struct FilterStage {
  FilterStage(const TableSchema& table, ColumnMask decoded_columns)
      : columns(std::move(decoded_columns)), decoder(table, columns) {}

  ColumnMask columns;
  RowDecoder decoder;
  std::span<const Expression> conjuncts;
  std::function<bool()> is_unneeded;
};

// Moves the columns of scan that are in slots from remaining_columns to the result.
ColumnMask take_columns(const plan::TableScan& scan, const plan::SlotSet& slots,
                        ColumnMask& remaining_columns) {
  ColumnMask columns(remaining_columns.size());
  for (const Slot slot : slots) {
    if (slot < scan.first_slot || slot >= scan.get_key_slot()) continue;
    ColumnMask::swap(columns[slot - scan.first_slot], remaining_columns[slot - scan.first_slot]);
  }
  return columns;
}

// Assigns each needed column of scan to the first of conjuncts that reads it, or to a last stage.
std::vector<FilterStage> plan_filter_stages(const plan::TableScan& scan,
                                            std::span<const Expression> conjuncts) {
  std::vector<FilterStage> stages;
  ColumnMask remaining_columns = scan.needed_columns;
  for (const Expression& conjunct : conjuncts) {
    stages.emplace_back(*scan.table,
                        take_columns(scan, get_read_slots(conjunct), remaining_columns));
    stages.back().conjuncts = {&conjunct, 1};
  }
  stages.emplace_back(*scan.table, std::move(remaining_columns));
  return stages;
}

class TableScanOperator final : public Operator {
 public:
  TableScanOperator(OperatorParts parts, const plan::TableScan& scan,
                    std::vector<FilterStage> stages = {},
                    std::span<const Expression> conjuncts = {})
      : Operator(std::move(parts)),
        scan_(scan),
        stages_(std::move(stages)),
        conjuncts_(conjuncts),
        reader_(*scan.table, *scan.index,
                stages_.empty() ? scan.needed_columns : ColumnMask(scan.needed_columns.size()),
                scan.needs_key || scan.needs_value || !stages_.empty()),
        row_(std::span(get_frame().slots).subspan(scan.first_slot, scan.table->columns.size())),
        prefix_(scan.prefix.size()) {
    for (std::size_t position = prefix_.size(); position-- > 0;) {
      const plan::SearchKey::Kind kind = scan.prefix[position].kind;
      if (kind == plan::SearchKey::Kind::kList) lists_.emplace_back(scan, position);
      if (kind == plan::SearchKey::Kind::kNull) range_.null_positions |= 1U << position;
    }
    range_.excludes_null = scan.excludes_null;
    for (std::size_t index = 0; index < row_.size(); ++index) {
      if (scan.needed_columns[index] &&
          get_type_info(scan.table->columns[index].type.id).length < 0) {
        large_columns_.push_back(index);
      }
    }
  }

  Result<void> open() override {
    TRY(evaluate_range([&](const Expression& key, Value& value) -> Result<bool> {
      TRY(evaluate_into(get_frame(), key, value));
      return true;
    }));
    remaining_row_count_ = std::numeric_limits<std::size_t>::max();
    open_reader();
    return {};
  }

  Result<bool> advance() override {
    do {
      if (remaining_row_count_-- == 0) return false;
      get_frame().scan_cost += row_cost_;
      while (!TRY(reads_snapshot_ ? read_snapshot_row() : reader_.read_row(row_))) {
        if (!(skips_prefixes_ ? TRY(skip_to_next_prefix()) : store_next_prefix())) return false;
        TRY(get_frame().check_for_interrupt());
        open_reader();
      }
    } while (!TRY(run_filter_stages()));
    for (const std::size_t index : large_columns_) {
      TRY(get_frame().count_new_value(row_[index]));
    }
    if (reads_snapshot_) return true;
    if (scan_.needs_key) {
      get_frame().slots[scan_.get_key_slot()] = Value::from_string(reader_.get_stored_row().key);
    }
    if (scan_.needs_value) {
      get_frame().slots[scan_.get_value_slot()] =
          Value::from_string(reader_.get_stored_row().value);
    }
    return true;
  }

  Result<std::size_t> skip_rows(std::size_t row_count) override {
    return stages_.empty() && lists_.empty() && !reads_snapshot_ ? reader_.skip_rows(row_count) : 0;
  }

  void add_early_filter(Slot slot, const std::function<bool()>& is_unneeded) override {
    if (stages_.empty() || slot < scan_.first_slot || slot >= scan_.get_key_slot()) return;
    ColumnMask remaining_columns = std::move(stages_.back().columns);
    stages_.back() = {*scan_.table, take_columns(scan_, {slot}, remaining_columns)};
    stages_.back().is_unneeded = is_unneeded;
    stages_.emplace_back(*scan_.table, std::move(remaining_columns));
  }

  Result<ScanEstimate> estimate_first_scan() override {
    constexpr int kMaxSampledSearchCount = 16;
    const auto evaluate_key = [&](const Expression& key, Value& value) -> Result<bool> {
      std::optional<Value> result = TRY(evaluate_early(get_frame(), key));
      if (result) value = std::move(*result);
      return result.has_value();
    };
    if (!TRY(evaluate_range(evaluate_key)))
      return ScanEstimate{.row_count = std::numeric_limits<double>::infinity()};
    ScanEstimate estimate{.row_cost = row_cost_};
    int sample_count = 0;
    do {
      estimate.row_count +=
          TRY(reader_.estimate_row_count(*get_frame().context->transaction, range_));
    } while (++sample_count < kMaxSampledSearchCount && store_next_prefix());
    estimate.row_count /= sample_count;
    for (const SearchList& list : lists_) {
      estimate.row_count *= static_cast<double>(list.get_size());
    }
    return estimate;
  }

  Result<double> estimate_first_table() override {
    return reader_.estimate_row_count(*get_frame().context->transaction, {});
  }

  void truncate_first_scan(std::size_t row_count) override { remaining_row_count_ = row_count; }

 private:
  void release_resources() override {
    reader_.close();
    if (snapshot_reader_) snapshot_reader_->close();
    std::ranges::for_each(lists_, &SearchList::clear);
  }

  Result<bool> read_snapshot_row() {
    return snapshot_reader_->read_row(
        std::span(get_frame().slots).subspan(scan_.first_slot, row_.size() + 2));
  }

  Result<bool> run_filter_stages() {
    for (const FilterStage& stage : stages_) {
      if (!reads_snapshot_)
        TRY(stage.decoder.decode_row(*get_frame().context, reader_.get_stored_row(), row_));
      if (!TRY(evaluate_conjuncts(get_frame(), stage.conjuncts))) return false;
      if (stage.is_unneeded && stage.is_unneeded()) return false;
    }
    return true;
  }

  // evaluate_key stores the value of a search key. It and this function return false if there is
  // none.
  Result<bool> evaluate_range(const auto& evaluate_key) {
    for (std::size_t position = 0; position < prefix_.size(); ++position) {
      if (!TRY(evaluate_key(scan_.prefix[position].value, prefix_[position]))) return false;
    }
    range_.prefix = prefix_;
    if (!TRY(evaluate_bound(evaluate_key, scan_.lower, range_.lower))) return false;
    if (!TRY(evaluate_bound(evaluate_key, scan_.upper, range_.upper))) return false;
    double combination_count = 1;
    for (SearchList& list : lists_) {
      list.load_array(prefix_);
      combination_count *= static_cast<double>(list.get_size());
    }
    reads_snapshot_ = get_frame().context->statement->snapshot != nullptr;
    skips_prefixes_ =
        !reads_snapshot_ && lists_.size() > 1 && combination_count > kMaxEnumeratedCombinationCount;
    return true;
  }

  static Result<bool> evaluate_bound(const auto& evaluate_key,
                                     const std::optional<plan::SearchBound>& bound,
                                     std::optional<IndexBound>& result) {
    if (!bound) return true;
    result.emplace().is_inclusive = bound->is_inclusive;
    for (const Expression& key : bound->values) {
      if (!TRY(evaluate_key(key, result->values.emplace_back()))) return false;
    }
    return true;
  }

  [[nodiscard]] ReadMode get_read_mode() const {
    const bool skips_rows = scan_.skips_locked_rows && !scan_.is_point_lookup();
    return skips_rows ? get_frame().context->get_skipping_read_mode() : ReadMode::kSnapshot;
  }

  void open_reader() {
    StatementContext& context = *get_frame().context;
    const ReadMode mode = get_read_mode();
    if (mode == ReadMode::kSkipping) {
      context.transaction->set_search_filter(create_search_filter(get_frame(), scan_, conjuncts_));
    }
    if (reads_snapshot_) [[unlikely]] {
      if (!snapshot_reader_) {
        snapshot_reader_ =
            std::make_unique<SnapshotReader>(*scan_.table, *scan_.index, scan_.needed_columns);
      }
      snapshot_reader_->open(context, range_, scan_.direction, mode);
    } else {
      reader_.open(context, range_, scan_.direction, mode);
    }
    if (mode == ReadMode::kSkipping) context.transaction->set_search_filter(nullptr);
  }

  // Like store_next_prefix, but omits most combinations that the index does not have.
  Result<bool> skip_to_next_prefix() {
    // The lists before list_index are at their first element.
    bool must_advance = true;
    for (std::size_t list_index = 0; list_index < lists_.size();) {
      TRY(get_frame().check_for_interrupt());
      SearchList& list = lists_[list_index];
      must_advance = (must_advance && !list.store_next_element(prefix_)) ||
                     !TRY(list.skip_absent_elements(*get_frame().context, range_.null_positions,
                                                    get_read_mode(), prefix_));
      if (!must_advance && list_index == 0) return true;
      list_index = must_advance ? list_index + 1 : list_index - 1;
    }
    return false;
  }

  // Moves to the next combination of list elements. Returns false after the last.
  bool store_next_prefix() {
    for (SearchList& list : lists_) {
      if (list.store_next_element(prefix_)) return true;
    }
    return false;
  }

  const plan::TableScan& scan_;
  std::vector<FilterStage> stages_;
  std::span<const Expression> conjuncts_;
  TableReader reader_;
  double row_cost_ = reader_.get_row_cost();
  std::span<Value> row_;
  // The needed columns whose values can be large.
  absl::InlinedVector<std::uint16_t, 8> large_columns_;
  absl::InlinedVector<Value, 3> prefix_;
  IndexRange range_;
  std::size_t remaining_row_count_ = 0;
  // The list of the last index column, which varies fastest, comes first.
  std::vector<SearchList> lists_;
  bool skips_prefixes_ = false;
  // Replaces reader_ under a StatementSnapshot.
  std::unique_ptr<SnapshotReader> snapshot_reader_;
  bool reads_snapshot_ = false;
};

}  // namespace

std::unique_ptr<Operator> make_filtering_scan(Frame& frame, const plan::Node& root) {
  const auto* filter = root.get_if<plan::Filter>();
  if (filter != nullptr && !filter->preconditions.empty()) return nullptr;
  const auto* scan = (filter != nullptr ? root.inputs[0] : root).get_if<plan::TableScan>();
  if (scan == nullptr || !scan->index->is_clustered() || scan->is_point_lookup()) return nullptr;
  const auto conjuncts =
      filter != nullptr ? std::span(filter->conjuncts) : std::span<const Expression>();
  // The scan stores the key after its filter stages, which is too late for a Memoize in a subquery.
  plan::SlotSet read_slots;
  add_read_slots(conjuncts, read_slots);
  if (read_slots.contains(scan->get_key_slot())) return nullptr;
  if (scan->partitions) return make_partition_scan(frame, *scan, filter);
  return std::make_unique<TableScanOperator>(OperatorParts{.frame = frame}, *scan,
                                             plan_filter_stages(*scan, conjuncts), conjuncts);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::TableScan& scan) {
  Frame& frame = parts.frame;
  if (scan.partitions) return make_partition_scan(frame, scan, /*filter=*/nullptr);
  return add_lookup_cache(frame, scan, std::make_unique<TableScanOperator>(std::move(parts), scan));
}

}  // namespace quorate::executor
