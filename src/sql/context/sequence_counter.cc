#include "sql/context/sequence_counter.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "base/codec.h"
#include "sql/catalog/system_trees.h"
#include "sql/ddl/dependencies.h"

namespace quorate {

SequenceParameters get_sequence_parameters(const Catalog& catalog, const SequenceSchema& sequence) {
  return {.counter_key = sequence.counter_key,
          .initial_value = sequence.initial_value,
          .increment = sequence.increment,
          .minimum = sequence.minimum,
          .maximum = sequence.maximum,
          .is_cyclic = sequence.is_cyclic,
          .cache_size = catalog.find_cache_size(sequence)};
}

std::optional<SequenceParameters> find_sequence_parameters(const Catalog& catalog,
                                                           ObjectId sequence_id) {
  const auto* sequence = catalog.find_object<SequenceSchema>(sequence_id);
  if (sequence == nullptr) return std::nullopt;
  return get_sequence_parameters(catalog, *sequence);
}

Result<SequenceParameters> narrow_to_columns(const Catalog& catalog, const SequenceSchema& sequence,
                                             SequenceParameters parameters) {
  // Spares parsing the other defaults. A quote in the name is doubled there.
  const std::string_view name_prefix =
      std::string_view(sequence.name).substr(0, sequence.name.find_first_of("'\""));
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    for (const ColumnSchema& column : table->columns) {
      if (column.type.id != TypeId::kInt4 && column.type.id != TypeId::kInt2) continue;
      const std::int64_t limit = column.type.id == TypeId::kInt4 ? INT32_MAX : INT16_MAX;
      const std::string_view sql = catalog.get_default_sql(column);
      if ((parameters.maximum <= limit && parameters.minimum >= -limit - 1) ||
          sql.find(name_prefix) == std::string_view::npos ||
          std::ranges::count(TRY(list_named_objects(catalog, sql)), sequence.id) == 0) {
        continue;
      }
      parameters.minimum = std::clamp(parameters.minimum, -limit - 1, limit);
      parameters.maximum = std::clamp(parameters.maximum, -limit - 1, limit);
    }
  }
  return parameters;
}

Result<SequenceCounter> read_counter(Transaction& transaction, const SequenceParameters& parameters,
                                     ReadMode mode) {
  const std::optional<std::string_view> encoding =
      TRY(transaction.get(kSequenceTree, parameters.counter_key, mode));
  if (!encoding) return SequenceCounter{.last_value = parameters.initial_value};
  return decode<SequenceCounter>(*encoding);
}

Result<void> write_counter(Transaction& transaction, const SequenceParameters& parameters,
                           const SequenceCounter& counter) {
  return transaction.put(kSequenceTree, parameters.counter_key, encode(counter));
}

Result<std::int64_t> get_next_value(const SequenceParameters& parameters,
                                    const SequenceCounter& counter,
                                    std::string_view sequence_name) {
  if (counter.is_position_unknown()) [[unlikely]] {
    Failure failure = make_error(
        ErrorCode::kObjectNotInPrerequisiteState,
        R"(nextval: the position of sequence "{}" is unknown after a salvage)", sequence_name);
    failure.value()->detail =
        "Stored rows can have later values, and too few values remain to skip those.";
    failure.value()->hint =
        fmt::format("Use setval to move the sequence beyond its stored values, and at least to {}.",
                    counter.last_value);
    return failure;
  }
  const absl::int128 value =
      absl::int128(counter.last_value) + (counter.is_called ? parameters.increment : 0);
  const bool is_ascending = parameters.increment > 0;
  if (is_ascending ? value <= parameters.maximum : value >= parameters.minimum) {
    return std::clamp(static_cast<std::int64_t>(value), parameters.minimum, parameters.maximum);
  }
  if (parameters.is_cyclic) return is_ascending ? parameters.minimum : parameters.maximum;
  return make_error(ErrorCode::kSequenceLimitExceeded,
                    R"(nextval: reached {} value of sequence "{}" ({}))",
                    is_ascending ? "maximum" : "minimum", sequence_name,
                    is_ascending ? parameters.maximum : parameters.minimum);
}

std::int64_t advance_counter(const SequenceParameters& parameters, std::int64_t first_value,
                             std::int64_t max_count, SequenceCounter& counter) {
  const absl::int128 limit = parameters.increment > 0 ? parameters.maximum : parameters.minimum;
  const absl::int128 step_count =
      std::min<absl::int128>(max_count - 1, (limit - first_value) / parameters.increment);
  counter.last_value = static_cast<std::int64_t>(first_value + step_count * parameters.increment);
  counter.is_called = true;
  return static_cast<std::int64_t>(step_count) + 1;
}

}  // namespace quorate
