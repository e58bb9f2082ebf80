#include "tests/simulation/workload/programs.h"

#include <array>

#include "runtime/fiber.h"
#include "tests/simulation/runtime/scheduler.h"

namespace quorate::simulation {
namespace {

ReadMode draw_read_mode(Random& random) {
  return random.draw_one_of({ReadMode::kSnapshot, ReadMode::kSnapshot, ReadMode::kSnapshot,
                             ReadMode::kValidated, ReadMode::kExclusive});
}

// Sometimes lets other transactions run.
void pause_occasionally(RecordingTransaction& transaction, Random& random) {
  if (random.draw_bool(0.1)) transaction.pause(random.draw_duration(10us, 20ms));
}

Result<void> transfer_money(RecordingTransaction& transaction, Random& random) {
  constexpr std::int64_t kOverdraftLimit = 150;
  const auto& accounts = transaction.get_dataset().accounts;
  const auto amount = static_cast<std::int64_t>(random.draw_between(1, 100));
  const std::int64_t balance = TRY(
      transaction.add_to_register(random.draw_element(accounts), -amount, draw_read_mode(random)));
  if (balance < -kOverdraftLimit) return make_error(kRollbackCode, "overdraft limit exceeded");
  pause_occasionally(transaction, random);
  TRY(transaction.add_to_register(random.draw_element(accounts), amount));
  return {};
}

Result<void> audit_accounts(RecordingTransaction& transaction, Random& random) {
  std::int64_t total = 0;
  for (const RegisterId account : transaction.get_dataset().accounts) {
    total += TRY(transaction.read_register(account))->number;
    pause_occasionally(transaction, random);
  }
  transaction.expect_consistent(total == 0, "the account balances sum to {}, not 0", total);
  return {};
}

Result<void> increment_counter(RecordingTransaction& transaction, Random& random) {
  TRY(transaction.add_to_register(random.draw_element(transaction.get_dataset().counters), 1));
  return {};
}

Result<void> increment_counters(RecordingTransaction& transaction, Random& /*random*/) {
  for (const RegisterId counter : transaction.get_dataset().counters) {
    TRY(transaction.add_to_register(counter, 1));
  }
  return {};
}

// Reads registers of all kinds, and writes one at most. This links unrelated histories causally.
Result<void> read_any_registers(RecordingTransaction& transaction, Random& random) {
  const Dataset& dataset = transaction.get_dataset();
  for (std::size_t count = random.draw_size(1, 12); count > 0; --count) {
    TRY(transaction.read_register(random.draw_index(dataset.get_progress_register())));
    pause_occasionally(transaction, random);
  }
  if (random.draw_bool(0.3)) {
    TRY(transaction.add_to_register(random.draw_element(dataset.general_registers), 1));
  }
  return {};
}

// Reads two registers and writes at most one: write skew, unless the reads are validated or both
// transactions lock the same third register.
Result<void> attempt_write_skew(RecordingTransaction& transaction, Random& random) {
  const Dataset& dataset = transaction.get_dataset();
  const auto registers = std::span(dataset.general_registers)
                             .first(std::min<std::size_t>(3, dataset.general_registers.size()));
  ReadMode mode = ReadMode::kValidated;
  if (random.draw_bool(0.2)) {
    TRY(transaction.read_register(dataset.counters.back(), ReadMode::kExclusive));
    mode = ReadMode::kSnapshot;
  }
  for (const RegisterId id : registers) {
    TRY(transaction.read_register(id, mode));
  }
  pause_occasionally(transaction, random);
  if (random.draw_bool(0.8)) TRY(transaction.add_to_register(random.draw_element(registers), 1));
  return {};
}

std::size_t draw_row_bytes(const Dataset& dataset, Random& random) {
  return random.draw_bool() ? dataset.max_row_value_bytes
                            : random.draw_between(kMinValueBytes, dataset.max_row_value_bytes);
}

Result<void> write_row(RecordingTransaction& transaction, Random& random, std::size_t row) {
  const std::size_t value_bytes = draw_row_bytes(transaction.get_dataset(), random);
  if (random.draw_bool(0.25)) return transaction.erase_row(row);
  return random.draw_bool() ? transaction.insert_row(row, value_bytes)
                            : transaction.put_row(row, value_bytes);
}

Result<void> write_random_row(RecordingTransaction& transaction, Random& random) {
  return write_row(transaction, random, random.draw_index(transaction.get_dataset().row_count));
}

Result<void> write_many_rows(RecordingTransaction& transaction, Random& random) {
  const std::size_t row_count = transaction.get_dataset().row_count;
  const std::size_t first_row = random.draw_index(row_count);
  for (std::size_t count = random.draw_size(4, row_count); count > 0; --count) {
    TRY(write_row(transaction, random, (first_row + row_count - count) % row_count));
  }
  return {};
}

// Leaves pages empty, to be merged.
Result<void> erase_many_rows(RecordingTransaction& transaction, Random& random) {
  const std::size_t row_count = transaction.get_dataset().row_count;
  const std::size_t begin_row = random.draw_index(row_count);
  return transaction.scan_rows(
      begin_row, std::min(row_count, begin_row + random.draw_size(4, row_count)),
      ScanDirection::kForward, ReadMode::kSnapshot,
      [&](std::size_t row) { return transaction.erase_row(row).map([] { return true; }); });
}

Result<void> scan_random_rows(RecordingTransaction& transaction, Random& random) {
  const std::size_t row_count = transaction.get_dataset().row_count;
  const std::size_t length = random.draw_size(1, row_count);
  const std::size_t begin_row = random.draw_between(0, row_count - length);
  const ScanDirection direction =
      random.draw_one_of({ScanDirection::kForward, ScanDirection::kBackward});
  const double write_probability = random.draw_one_of({0.0, 0.0, 0.3});
  return transaction.scan_rows(begin_row, begin_row + length, direction, draw_read_mode(random),
                               [&](std::size_t row) -> Result<bool> {
                                 if (random.draw_bool(write_probability)) {
                                   TRY(write_row(transaction, random, row));
                                 }
                                 return !random.draw_bool(0.02);
                               });
}

Result<void> run_random_operation(RecordingTransaction& transaction, Random& random) {
  const Dataset& dataset = transaction.get_dataset();
  const RegisterId id = random.draw_element(dataset.general_registers);
  switch (random.draw_index(6)) {
    case 0:
      TRY(transaction.read_register(id, draw_read_mode(random)));
      return {};
    case 1:
    case 2:
      TRY(transaction.add_to_register(id, 1));
      return {};
    case 3:
      return transaction.read_row(random.draw_index(dataset.row_count), draw_read_mode(random));
    case 4:
      return scan_random_rows(transaction, random);
    default:
      return write_random_row(transaction, random);
  }
}

Result<void> run_random_operations(RecordingTransaction& transaction, Random& random) {
  for (std::size_t count = random.draw_size(1, 6); count > 0; --count) {
    TRY(run_random_operation(transaction, random));
    pause_occasionally(transaction, random);
  }
  if (random.draw_bool(0.1)) return make_error(kRollbackCode, "rollback requested");
  return {};
}

Result<void> use_savepoints(RecordingTransaction& transaction, Random& random) {
  std::vector<RecordingTransaction::Savepoint> savepoints;
  for (std::size_t count = random.draw_between(2, 8); count > 0; --count) {
    if (random.draw_bool()) savepoints.push_back(transaction.create_savepoint());
    TRY(random.draw_bool(0.1) ? write_many_rows(transaction, random)
                              : run_random_operation(transaction, random));
    if (!savepoints.empty() && random.draw_bool(0.4)) {
      savepoints.resize(random.draw_between(1, savepoints.size()));
      transaction.roll_back_to(savepoints.back());
    }
  }
  return {};
}

// Holds its snapshot while old page versions are collected and logs are truncated.
Result<void> hold_old_snapshot(RecordingTransaction& transaction, Random& random) {
  TRY(read_any_registers(transaction, random));
  transaction.pause(random.draw_duration(50ms, 2s));
  TRY(scan_random_rows(transaction, random));
  return read_any_registers(transaction, random);
}

Result<void> truncate_rows(RecordingTransaction& transaction, Random& random) {
  TRY(transaction.truncate_rows());
  return random.draw_bool() ? write_many_rows(transaction, random) : Result<void>();
}

Result<void> read_relation(RecordingTransaction& transaction) {
  TRY(transaction.read_register(transaction.get_dataset().relation));
  return {};
}

Result<void> write_relation_slowly(RecordingTransaction& transaction, Random& random) {
  pause_occasionally(transaction, random);
  return write_relation(transaction);
}

template <Result<void> (*kBody)(RecordingTransaction&)>
Result<void> run_without_random(RecordingTransaction& transaction, Random& /*random*/) {
  return kBody(transaction);
}

}  // namespace

Result<void> write_relation(RecordingTransaction& transaction) {
  const Dataset& dataset = transaction.get_dataset();
  TRY(transaction.read_register(dataset.schema));
  TRY(transaction.add_to_register(dataset.relation, 1));
  return {};
}

Result<void> change_schema(RecordingTransaction& transaction) {
  const Dataset& dataset = transaction.get_dataset();
  TRY(transaction.add_to_register(dataset.schema, 1));
  transaction.get_transaction().mark_schema_change(dataset.registers[dataset.relation].tree);
  return {};
}

Result<void> read_everything(RecordingTransaction& transaction) {
  const Dataset& dataset = transaction.get_dataset();
  for (RegisterId id = 0; id < dataset.get_progress_register(); ++id) {
    TRY(transaction.read_register(id));
  }
  return transaction.scan_rows(0, dataset.row_count, ScanDirection::kForward, ReadMode::kSnapshot,
                               [](std::size_t /*row*/) { return true; });
}

std::span<const Program> get_programs() {
  static constexpr Program kBackfill = {"backfill", run_without_random<read_relation>};
  static constexpr std::array kPrograms = {
      Program{"transfer_money", transfer_money, 2},
      Program{"audit_accounts", audit_accounts, 0.5},
      Program{"increment_counter", increment_counter, 2},
      Program{"read_any_registers", read_any_registers, 1.5},
      Program{"attempt_write_skew", attempt_write_skew, 1.5},
      Program{"write_random_row", write_random_row, 2},
      Program{"write_many_rows", write_many_rows, 0.1},
      Program{"erase_many_rows", erase_many_rows, 0.1},
      Program{"scan_random_rows", scan_random_rows, 0.5},
      Program{"run_random_operations", run_random_operations, 1},
      Program{"use_savepoints", use_savepoints, 0.3},
      Program{"hold_old_snapshot", hold_old_snapshot, 0.05},
      Program{"truncate_rows", truncate_rows, 0.02},
      Program{"write_relation", write_relation_slowly, 1.5},
      Program{"change_schema", run_without_random<change_schema>, 0.5, &kBackfill},
      Program{"increment_counters", increment_counters, 0.3},
      Program{"read_everything", run_without_random<read_everything>, 0.1},
  };
  return kPrograms;
}

}  // namespace quorate::simulation
