#include "sql/context/salvaged_sequences.h"

#include <absl/numeric/int128.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "runtime/time_slice.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/system_trees.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/sequence_counter.h"
#include "sql/context/spare_sequence_ranges.h"
#include "txn/last_salvage.h"

namespace quorate {
namespace {

// The entry of kSequenceTree with the id of the last salvage that has advanced the sequences.
constexpr std::string_view kSalvageKey = "salvage";
// A kept entry is about 1 s ahead of a lost reservation at most (S4). This covers the spare ranges
// of 16 writers.
constexpr std::int64_t kMarginRangeCount = 16 * SpareSequenceRanges::kRangeCount;
// A sequence is short unless this many margins remain.
constexpr std::int64_t kMinRemainingMarginCount = 8;
// A short sequence loses this fraction of its remaining values.
constexpr std::int64_t kRemainingValueDivisor = 64;

Result<void> advance_sequence(Transaction& transaction, const Catalog& catalog,
                              const SequenceSchema& sequence) {
  const SequenceParameters parameters = get_sequence_parameters(catalog, sequence);
  SequenceCounter counter = TRY(read_counter(transaction, parameters));
  const Result<std::int64_t> next_value = get_next_value(parameters, counter, sequence.name);
  // A sequence that gives no value repeats none.
  if (!next_value) return {};
  const SequenceParameters usable = TRY(narrow_to_columns(catalog, sequence, parameters));
  const absl::int128 limit = parameters.increment > 0 ? usable.maximum : usable.minimum;
  const absl::int128 remaining_count = (limit - *next_value) / parameters.increment + 1;
  const absl::int128 margin =
      absl::int128(kMarginRangeCount) *
      std::max(parameters.cache_size.value_or(1), SpareSequenceRanges::kRangeSize);
  const bool is_short = remaining_count < margin * kMinRemainingMarginCount;
  const absl::int128 skipped_count = is_short ? remaining_count / kRemainingValueDivisor : margin;
  if (skipped_count > 0) {
    advance_counter(parameters, *next_value, static_cast<std::int64_t>(skipped_count), counter);
  }
  // A cyclic sequence does not promise unique values.
  if (is_short && !parameters.is_cyclic) {
    counter.mark_position_unknown();
    spdlog::warn(R"(after the salvage, nextval of sequence "{}"."{}" fails until a setval)",
                 catalog.get_namespace_of(sequence.id), sequence.name);
  }
  return write_counter(transaction, parameters, counter);
}

Result<void> advance_sequences_once(TransactionRunner& runner, CatalogCache& catalogs) {
  const std::optional<std::uint64_t> salvage_id = TRY(read_last_salvage_id(*TRY(runner.begin({}))));
  if (!salvage_id) return {};
  const std::string encoded_id = encode(*salvage_id);
  return runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
    if (TRY(transaction.get(kSequenceTree, kSalvageKey, ReadMode::kSnapshot)) == encoded_id)
      return {};
    const std::shared_ptr<const Catalog> catalog = TRY(catalogs.get_catalog(transaction));
    for (const SequenceSchema* sequence : catalog->list_objects<SequenceSchema>()) {
      TRY(advance_sequence(transaction, *catalog, *sequence));
      yield_if_slice_expired();
    }
    return transaction.put(kSequenceTree, kSalvageKey, encoded_id);
  });
}

}  // namespace

Result<void> advance_salvaged_sequences(TransactionRunner& runner, CatalogCache& catalogs) {
  Result<void> result = advance_sequences_once(runner, catalogs);
  if (result || result.error()->code != ErrorCode::kDataCorrupted)
    return convert_unknown_outcome(std::move(result));
  // A damaged counter must not keep clients from reading the salvaged tables.
  spdlog::error("cannot advance the sequences after the salvage: {}", result.error()->message);
  return {};
}

}  // namespace quorate
