#include "sql/executor/lookup_cache.h"

#include <algorithm>

#include "sql/evaluator/evaluator.h"

namespace quorate::executor {
namespace {

// A short statement would not recover the cost of filling the cache.
constexpr std::size_t kUncachedLookupCount = 64;

class LookupCacheOperator final : public Operator {
 public:
  LookupCacheOperator(OperatorParts parts, const plan::TableScan& scan)
      : Operator(std::move(parts)),
        scan_(scan),
        slots_(list_needed_slots(scan)),
        keys_(get_frame().memory, get_key_types(*scan.table, *scan.index)),
        rows_(get_frame().memory, slots_.size()),
        key_(scan.prefix.size()) {}

  Result<void> open() override {
    const MemoryAccount& memory = get_frame().memory;
    const bool is_full = memory.get_used_bytes() > memory.get_guaranteed_bytes();
    ++lookup_count_;
    if (lookup_count_ <= kUncachedLookupCount || (is_full && 2 * hit_count_ < lookup_count_)) {
      return search_table();
    }
    for (std::size_t index = 0; index < key_.size(); ++index) {
      TRY(evaluate_into(get_frame(), scan_.prefix[index].value, key_[index]));
    }
    if (const std::optional<std::size_t> index = keys_.find_key(key_)) {
      ++hit_count_;
      has_row_ = has_rows_[*index];
      get_frame().store_slots(slots_, rows_.get_row(*index));
      return {};
    }
    TRY(search_table());
    return is_full ? Result<void>() : remember_result();
  }

  Result<bool> advance() override { return std::exchange(has_row_, false); }

 private:
  static std::vector<Slot> list_needed_slots(const plan::TableScan& scan) {
    std::vector<Slot> slots;
    for (Slot index = 0; index < scan.needed_columns.size(); ++index) {
      if (scan.needed_columns[index]) slots.push_back(scan.first_slot + index);
    }
    return slots;
  }

  void release_resources() override {
    keys_.clear();
    rows_.clear();
    clear_and_trim(has_rows_);
    lookup_count_ = 0;
    hit_count_ = 0;
  }

  Result<void> search_table() {
    TRY(get_input().open());
    has_row_ = TRY(get_input().advance());
    return {};
  }

  Result<void> remember_result() {
    TRY(keys_.insert_key(key_));
    has_rows_.push_back(has_row_);
    return rows_.append_row(get_frame().load_slots(slots_, row_));
  }

  const plan::TableScan& scan_;
  std::vector<Slot> slots_;
  KeyTable keys_;
  // For each of keys_, the row and whether there is one.
  RowVector rows_;
  std::vector<bool> has_rows_;
  std::size_t lookup_count_ = 0;
  std::size_t hit_count_ = 0;

  std::vector<Value> key_;
  std::vector<Value> row_;
  bool has_row_ = false;
};

}  // namespace

std::unique_ptr<Operator> add_lookup_cache(Frame& frame, const plan::TableScan& scan,
                                           std::unique_ptr<Operator> scan_operator) {
  const auto reads_slot = [](const plan::SearchKey& key) {
    return !get_read_slots(key.value).empty();
  };
  if (!scan.is_point_lookup() || scan.needs_key || std::ranges::none_of(scan.prefix, reads_slot)) {
    return scan_operator;
  }
  return std::make_unique<LookupCacheOperator>(make_parts(frame, std::move(scan_operator)), scan);
}

}  // namespace quorate::executor
