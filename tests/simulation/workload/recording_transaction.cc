#include "tests/simulation/workload/recording_transaction.h"

#include <algorithm>
#include <span>
#include <utility>

#include "runtime/fiber.h"

namespace quorate::simulation {

RecordingTransaction::RecordingTransaction(Transaction& transaction, const Dataset& dataset,
                                           History& history, TransactionId transaction_id,
                                           WriterEpoch writer_epoch)
    : transaction_(transaction),
      dataset_(dataset),
      history_(history),
      execution_id_(history.executions.size()),
      execution_(history.executions.emplace_back(
          Execution{.transaction = transaction_id,
                    .writer_epoch = writer_epoch,
                    .schema_version = transaction.get_schema_version()})) {
  history_.transactions[transaction_id].last_execution = execution_id_;
}

Result<const Content*> RecordingTransaction::read_register(RegisterId id, ReadMode mode) {
  const Register& target = dataset_.registers[id];
  const auto value = StoredValue::parse_bytes(TRY(transaction_.get(target.tree, target.key, mode)));
  const bool was_written =
      value && value->id < history_.versions.size() && *value == get_stored_value(id, value->id) &&
      (value->id == kInitialVersion || history_.versions[value->id].register_id == id);
  expect_consistent(was_written, "register {} has a value that was never written to it", id);
  const VersionId version = was_written ? value->id : kInitialVersion;

  const VersionId expected_version = find_current_version(id).value_or(version);
  expect_consistent(version == expected_version,
                    "register {} has version {} after this execution read or wrote version {}", id,
                    version, expected_version);
  if (version == kInitialVersion || history_.versions[version].writer != execution_id_) {
    execution_.reads.push_back({id, version, get_effective_mode(mode)});
  }
  return &history_.versions[version].content;
}

Result<void> RecordingTransaction::write_register(RegisterId id, Content content) {
  TRY(get_content(id));
  const Read* const read = find_read(id);
  const VersionId version = history_.versions.size();
  history_.versions.push_back({.register_id = id,
                               .writer = execution_id_,
                               .predecessor = read == nullptr ? kInitialVersion : read->version,
                               .content = std::move(content)});
  const Register& target = dataset_.registers[id];
  TRY(transaction_.put(target.tree, target.key, *get_stored_value(id, version).format_bytes()));
  execution_.writes.push_back(version);
  return {};
}

Result<std::int64_t> RecordingTransaction::add_to_register(RegisterId id, std::int64_t addend,
                                                           ReadMode mode) {
  const std::int64_t sum = TRY(read_register(id, mode))->number + addend;
  TRY(write_register(id, {.number = sum}));
  return sum;
}

Result<void> RecordingTransaction::read_row(std::size_t row, ReadMode mode) {
  const ExpectedRow expected = TRY(get_expected_row(row));
  const auto bytes = TRY(transaction_.get(expected.tree, dataset_.get_row_key(row), mode));
  expect_consistent(StoredValue::parse_bytes(bytes) == expected.value,
                    "row {} differs from value {} of its manifest", row, expected.value.id);
  record_range_read(row, row + 1, mode);
  return {};
}

Result<void> RecordingTransaction::insert_row(std::size_t row, std::size_t value_bytes) {
  const ExpectedRow expected = TRY(get_expected_row(row));
  const StoredValue value = create_row_value(value_bytes);
  const bool was_absent =
      TRY(transaction_.insert(expected.tree, dataset_.get_row_key(row), *value.format_bytes()));
  expect_consistent(was_absent == (expected.value == StoredValue{}),
                    "insert of row {} returned {}, contrary to its manifest", row, was_absent);
  return was_absent ? update_manifest(row, value) : Result<void>();
}

Result<void> RecordingTransaction::put_row(std::size_t row, std::size_t value_bytes) {
  const ExpectedRow expected = TRY(get_expected_row(row));
  const StoredValue value = create_row_value(value_bytes);
  TRY(transaction_.put(expected.tree, dataset_.get_row_key(row), *value.format_bytes()));
  return update_manifest(row, value);
}

Result<void> RecordingTransaction::erase_row(std::size_t row) {
  const ExpectedRow expected = TRY(get_expected_row(row));
  const bool was_present = TRY(transaction_.erase(expected.tree, dataset_.get_row_key(row)));
  expect_consistent(was_present == (expected.value != StoredValue{}),
                    "erase of row {} returned {}, contrary to its manifest", row, was_present);
  return was_present ? update_manifest(row, {}) : Result<void>();
}

Result<void> RecordingTransaction::truncate_rows() {
  const TreeId old_tree = TRY(get_expected_row(0)).tree;
  const TreeId new_tree = TRY(transaction_.create_tree());
  for (const RegisterId manifest : dataset_.manifests) {
    TRY(write_register(manifest, {.row_tree = new_tree}));
  }
  return transaction_.drop_tree(old_tree);
}

Result<void> RecordingTransaction::scan_rows(
    std::size_t begin_row, std::size_t end_row, ScanDirection direction, ReadMode mode,
    absl::FunctionRef<Result<bool>(std::size_t row)> visit) {
  std::vector<std::pair<std::size_t, StoredValue>> expected_rows;
  for (std::size_t row = begin_row; row < end_row; ++row) {
    const StoredValue value = TRY(get_expected_row(row)).value;
    if (value != StoredValue{}) expected_rows.emplace_back(row, value);
  }
  const bool is_forward = direction == ScanDirection::kForward;
  if (!is_forward) std::ranges::reverse(expected_rows);

  KeyRange range;
  if (begin_row > 0) range.begin = dataset_.get_row_key(begin_row);
  if (end_row < dataset_.row_count) range.end = dataset_.get_row_key(end_row);
  const TreeId tree = TRY(get_expected_row(begin_row)).tree;
  const std::unique_ptr<Cursor> cursor = transaction_.scan(tree, range, direction, mode);
  for (const auto& [row, value] : expected_rows) {
    const bool is_match = TRY(cursor->advance()) &&
                          cursor->get_key() == dataset_.get_row_key(row) &&
                          StoredValue::parse_bytes(cursor->get_value()) == value;
    expect_consistent(is_match, "the {} scan of rows [{}, {}) did not return value {} of row {}",
                      is_forward ? "forward" : "backward", begin_row, end_row, value.id, row);
    if (!is_match || !TRY(visit(row))) {
      record_range_read(is_forward ? begin_row : row, is_forward ? row + 1 : end_row, mode);
      return {};
    }
  }
  if (TRY(cursor->advance())) {
    expect_consistent(false, "the scan of rows [{}, {}) returned the extra row {} with value {}",
                      begin_row, end_row, cursor->get_key().substr(dataset_.row_key_prefix_bytes),
                      StoredValue::parse_bytes(cursor->get_value()).value_or(StoredValue()).id);
  }
  record_range_read(begin_row, end_row, mode);
  return {};
}

void RecordingTransaction::pause(Duration duration) {
  is_paused_ = true;
  sleep_fiber(duration);
  is_paused_ = false;
}

RecordingTransaction::Savepoint RecordingTransaction::create_savepoint() {
  return {.id = transaction_.create_savepoint(),
          .read_count = execution_.reads.size(),
          .range_read_count = execution_.range_reads.size(),
          .write_count = execution_.writes.size()};
}

void RecordingTransaction::roll_back_to(const Savepoint& savepoint) {
  transaction_.roll_back_to(savepoint.id);
  execution_.writes.resize(savepoint.write_count);
  // As in PostgreSQL, the rollback releases explicit locks, but SERIALIZABLE remembers every read.
  for (Read& read : std::span(execution_.reads).subspan(savepoint.read_count)) {
    read.mode = get_effective_mode(ReadMode::kSnapshot);
  }
  if (get_effective_mode(ReadMode::kSnapshot) == ReadMode::kSnapshot) {
    execution_.range_reads.resize(savepoint.range_read_count);
  }
}

const Read* RecordingTransaction::find_read(RegisterId id) const {
  const auto read = std::ranges::find(execution_.reads, id, &Read::register_id);
  return read == execution_.reads.end() ? nullptr : &*read;
}

std::optional<VersionId> RecordingTransaction::find_current_version(RegisterId id) const {
  const auto write =
      std::find_if(execution_.writes.rbegin(), execution_.writes.rend(),
                   [&](VersionId version) { return history_.versions[version].register_id == id; });
  if (write != execution_.writes.rend()) return *write;
  const Read* const read = find_read(id);
  return read == nullptr ? std::nullopt : std::optional(read->version);
}

StoredValue RecordingTransaction::get_stored_value(RegisterId id, VersionId version) const {
  if (version == kInitialVersion) return {};
  // Most consecutive versions have equal sizes.
  const std::size_t byte_count = dataset_.registers[id].value_bytes + (version % 8 == 0 ? 50 : 0);
  return {static_cast<std::uint32_t>(version), static_cast<std::uint32_t>(byte_count)};
}

ReadMode RecordingTransaction::get_effective_mode(ReadMode mode) const {
  const bool is_serializable =
      history_.transactions[execution_.transaction].options.is_serializable;
  return is_serializable ? std::max(mode, ReadMode::kValidated) : mode;
}

Result<const Content*> RecordingTransaction::get_content(RegisterId id) {
  const std::optional<VersionId> version = find_current_version(id);
  return version ? &history_.versions[*version].content : read_register(id);
}

Result<RecordingTransaction::ExpectedRow> RecordingTransaction::get_expected_row(std::size_t row) {
  const Content* const manifest = TRY(get_content(dataset_.get_manifest(row)));
  return ExpectedRow{.tree = manifest->row_tree.value_or(dataset_.initial_row_tree),
                     .value = manifest->get_row(row)};
}

Result<void> RecordingTransaction::update_manifest(std::size_t row, StoredValue value) {
  Content manifest = *TRY(get_content(dataset_.get_manifest(row)));
  manifest.rows.resize(dataset_.row_count);
  manifest.rows[row] = value;
  return write_register(dataset_.get_manifest(row), std::move(manifest));
}

StoredValue RecordingTransaction::create_row_value(std::size_t value_bytes) {
  return {++history_.row_write_count, static_cast<std::uint32_t>(value_bytes)};
}

void RecordingTransaction::record_range_read(std::size_t begin_row, std::size_t end_row,
                                             ReadMode mode) {
  if (get_effective_mode(mode) == ReadMode::kSnapshot) return;
  for (const RegisterId manifest : dataset_.manifests) {
    if (const Read* const read = find_read(manifest)) {
      execution_.range_reads.push_back({*read, begin_row, end_row});
    }
  }
}

}  // namespace quorate::simulation
