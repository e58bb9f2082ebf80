#include "sql/executor/subquery.h"

#include "base/check.h"
#include "types/size_limits.h"

namespace quorate::executor {
namespace {

using Kind = plan::SubqueryReference::Kind;

// Returns the key types if reference can be answered by a hash table.
std::optional<std::vector<TypeId>> find_hash_types(const plan::SubqueryReference& reference) {
  std::vector<TypeId> types;
  for (const plan::Predicate& predicate : reference.predicates) {
    const plan::Comparison* equality = get_equality(predicate);
    if (equality == nullptr || reference.kind == Kind::kAll) return std::nullopt;
    types.push_back(equality->type);
  }
  return types;
}

}  // namespace

Subquery::Subquery(Frame& frame, const plan::Query& query)
    : frame_(frame),
      reader_(frame, query),
      column_count_(query.outputs.size()),
      other_rows_(frame.memory, column_count_) {}

Result<Value> Subquery::evaluate(const plan::SubqueryReference& reference, Row operands) {
  const bool is_correlated = !reference.outer_slots.empty();
  if (reference.kind == Kind::kAny || reference.kind == Kind::kAll) {
    return make_value(TRY(is_correlated ? compare_with_new_rows(reference, operands)
                                        : compare_with_stored_rows(reference, operands)));
  }
  if (reference.kind == Kind::kArray && !reference.predicates.empty() && reference.is_shared &&
      !is_correlated) {
    if (result_.empty()) result_ = {TRY(list_stored_keys(reference))};
  } else if (!reference.reuses_row && (is_correlated || result_.empty())) {
    TRY(compute_result(reference));
  }
  CHECK(reference.column_index < result_.size());
  return result_[reference.column_index];
}

void Subquery::close() {
  reader_.close();
  result_.clear();
  are_rows_stored_ = false;
  hashed_rows_.reset();
  other_rows_.clear();
}

Result<void> Subquery::compute_result(const plan::SubqueryReference& reference) {
  TRY(reader_.open());
  if (reference.kind == Kind::kArray) {
    result_ = {TRY(compute_array())};
    // The search keys of an index are not a value of the statement.
    if (!reference.predicates.empty()) return {};
    TRY(check_array_size(result_[0].get_array().size()));
    return check_value_size(result_[0].get_heap_size());
  }
  const bool has_row = TRY(reader_.advance());
  if (reference.kind == Kind::kExists) {
    result_ = {Value::from_bool(has_row)};
    return {};
  }
  if (!has_row) {
    result_.assign(column_count_, Value());
    return {};
  }
  result_.assign(reader_.get_row().begin(), reader_.get_row().end());
  if (!TRY(reader_.advance())) return {};
  return make_error(ErrorCode::kCardinalityViolation,
                    "a subquery used as an expression returned more than one row");
}

Result<Value> Subquery::compute_array() {
  MemoryAccount memory = frame_.memory.create_child();
  std::vector<Value> elements;
  while (TRY(reader_.advance())) {
    TRY(memory.add_bytes(get_memory_size(reader_.get_row())));
    elements.push_back(reader_.get_row()[0]);
  }
  return Value::from_array(std::move(elements));
}

// Another copy of the same IN condition can be a filter, which must see the same rows.
Result<Value> Subquery::list_stored_keys(const plan::SubqueryReference& reference) {
  TRY(store_rows(reference));
  std::vector<Value> keys(hashed_rows_->get_key_count());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index] = hashed_rows_->get_key(index)[0];
  }
  return Value::from_array(std::move(keys));
}

Result<Truth> Subquery::compare_row(const plan::SubqueryReference& reference, Row operands,
                                    Row row) {
  TRY(frame_.check_for_interrupt());
  TruthFold fold(true);
  for (std::size_t index = 0; index < row.size(); ++index) {
    const plan::Predicate& predicate = reference.predicates[index];
    if (fold.add_value(TRY(evaluate_predicate(frame_, predicate, operands[index], row[index])))) {
      break;
    }
  }
  return fold.get_result();
}

Result<Truth> Subquery::compare_with_new_rows(const plan::SubqueryReference& reference,
                                              Row operands) {
  TruthFold fold(reference.kind == Kind::kAll);
  TRY(reader_.open());
  while (TRY(reader_.advance())) {
    if (fold.add_value(TRY(compare_row(reference, operands, reader_.get_row())))) break;
  }
  return fold.get_result();
}

Result<Truth> Subquery::compare_with_stored_rows(const plan::SubqueryReference& reference,
                                                 Row operands) {
  TRY(store_rows(reference));
  if (hashed_rows_) return search_hashed_rows(reference, operands, *hashed_rows_);
  TruthFold fold(reference.kind == Kind::kAll);
  for (std::size_t index = 0; index < other_rows_.get_row_count(); ++index) {
    const Row row = TRY(other_rows_.read_row(index));
    if (fold.add_value(TRY(compare_row(reference, operands, row)))) break;
  }
  return fold.get_result();
}

// Without an exact match, the result is NULL if some row differs from operands only by NULLs.
Result<Truth> Subquery::search_hashed_rows(const plan::SubqueryReference& reference, Row operands,
                                           const KeyTable& hashed_rows) {
  if (hashed_rows.find_key(operands)) return Truth::kTrue;
  for (std::size_t index = 0; index < other_rows_.get_row_count(); ++index) {
    const Truth truth = TRY(compare_row(reference, operands, TRY(other_rows_.read_row(index))));
    if (truth == Truth::kNull) return truth;
  }
  const std::size_t candidate_count = has_null(operands) ? hashed_rows.get_key_count() : 0;
  for (std::size_t index = 0; index < candidate_count; ++index) {
    const Truth truth = TRY(compare_row(reference, operands, hashed_rows.get_key(index)));
    if (truth == Truth::kNull) return truth;
  }
  return Truth::kFalse;
}

Result<void> Subquery::store_rows(const plan::SubqueryReference& reference) {
  if (std::exchange(are_rows_stored_, true)) return {};
  if (auto types = find_hash_types(reference)) {
    hashed_rows_.emplace(frame_.memory, std::move(*types));
  }
  TRY(reader_.open());
  while (TRY(reader_.advance())) {
    const Row row = reader_.get_row();
    if (hashed_rows_ && !has_null(row)) {
      TRY(hashed_rows_->insert_key(row));
    } else {
      TRY(other_rows_.append_row(row));
    }
  }
  return {};
}

}  // namespace quorate::executor
