#include "sql/executor/common_table.h"

#include <absl/cleanup/cleanup.h>

namespace quorate::executor {
namespace {

class WithOperator final : public Operator {
 public:
  WithOperator(OperatorParts parts, const plan::With& with)
      : Operator(std::move(parts)), with_(with) {}

  Result<void> open() override {
    for (const std::uint32_t index : with_.common_table_indexes) {
      if (!get_frame().plan.common_tables[index].is_correlated) continue;
      get_frame().get_common_table(index).discard_rows();
    }
    return get_input().open();
  }

  Result<bool> advance() override { return get_input().advance(); }

 private:
  const plan::With& with_;
};

class CommonTableScanOperator final : public Operator {
 public:
  CommonTableScanOperator(OperatorParts parts, const plan::CommonTableScan& scan)
      : Operator(std::move(parts)), scan_(scan) {}

  Result<void> open() override {
    next_index_ = 0;
    return {};
  }

  Result<bool> advance() override {
    TRY(get_frame().check_for_interrupt());
    const std::optional<Row> row = TRY(read_row(next_index_++));
    if (row) get_frame().store_slots(scan_.slots, *row);
    return row.has_value();
  }

 private:
  Result<std::optional<Row>> read_row(std::size_t index) {
    CommonTable& table = get_frame().get_common_table(scan_.index);
    if (!scan_.reads_working_table) return table.read_row(index);
    if (index == table.working_table->get_row_count()) return std::nullopt;
    return table.working_table->read_row(index);
  }

  const plan::CommonTableScan& scan_;
  std::size_t next_index_ = 0;
};

class RecursiveUnionOperator final : public Operator {
 public:
  RecursiveUnionOperator(OperatorParts parts, const plan::RecursiveUnion& operation)
      : Operator(std::move(parts)),
        operation_(operation),
        columns_(operation.columns),
        distinct_rows_(get_frame().memory, columns_.types),
        working_table_(std::make_unique<RowStore>(get_frame().memory, columns_.slots.size())),
        new_rows_(std::make_unique<RowStore>(get_frame().memory, columns_.slots.size())) {}

  Result<void> open() override {
    release_resources();
    input_index_ = 0;
    return get_input().open();
  }

  Result<bool> advance() override {
    do {
      while (TRY(get_input(input_index_).advance())) {
        const Row row = get_frame().load_slots(columns_.slots, row_);
        if (!operation_.is_all && !TRY(distinct_rows_.insert_key(row)).is_new) continue;
        TRY(new_rows_->append_row(row));
        return true;
      }
    } while (TRY(start_iteration()));
    return false;
  }

 private:
  void release_resources() override {
    distinct_rows_.clear();
    working_table_->clear();
    new_rows_->clear();
  }

  // Returns false if the last iteration added no row.
  Result<bool> start_iteration() {
    if (new_rows_->get_row_count() == 0) return false;
    std::swap(working_table_, new_rows_);
    new_rows_->clear();
    get_frame().get_common_table(operation_.common_table_index).working_table =
        working_table_.get();
    input_index_ = 1;
    TRY(get_input(input_index_).open());
    return true;
  }

  const plan::RecursiveUnion& operation_;
  ColumnList columns_;
  KeyTable distinct_rows_;
  std::unique_ptr<RowStore> working_table_;
  std::unique_ptr<RowStore> new_rows_;
  std::vector<Value> row_;
  std::size_t input_index_ = 0;
};

}  // namespace

CommonTable::CommonTable(Frame& frame, const plan::Query& query)
    : frame_(frame), reader_(frame, query), rows_(frame.memory, query.outputs.size()) {}

Result<std::optional<Row>> CommonTable::read_row(std::size_t index) {
  while (index >= rows_.get_row_count()) {
    if (!TRY(advance_reader())) return std::nullopt;
    TRY(rows_.append_row(reader_.get_row()));
  }
  return rows_.read_row(index);
}

Result<void> CommonTable::finish() {
  for (std::size_t index = rows_.get_row_count(); TRY(read_row(index));) {
    ++index;
  }
  return {};
}

void CommonTable::discard_rows() {
  is_open_ = false;
  rows_.clear();
}

void CommonTable::close() {
  discard_rows();
  reader_.close();
}

Result<bool> CommonTable::advance_reader() {
  frame_.active_queries.push_back(this);
  const absl::Cleanup deactivate_query = [this] { frame_.active_queries.pop_back(); };
  if (!std::exchange(is_open_, true)) TRY(reader_.open());
  return reader_.advance();
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::With& with) {
  return std::make_unique<WithOperator>(std::move(parts), with);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::CommonTableScan& scan) {
  return std::make_unique<CommonTableScanOperator>(std::move(parts), scan);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts,
                                        const plan::RecursiveUnion& operation) {
  return std::make_unique<RecursiveUnionOperator>(std::move(parts), operation);
}

}  // namespace quorate::executor
