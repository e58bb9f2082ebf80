#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <random>

#include "cli/client/connection.h"
#include "tests/promises/history.h"
#include "tests/promises/list_table.h"

namespace quorate::promises {

// State that all clients of a recording share.
struct RecordingContext {
  std::vector<std::string> dsns;
  KeyGenerator key_generator{0};
  KeyGenerator indexed_key_generator{kFirstIndexedKey};
  std::atomic<TransactionId> next_id = 0;
};

struct ClientProfile {
  bool is_serializable = false;
  bool is_strong = false;
  bool is_replayed = false;
  bool uses_indexed_keys = false;
  client::Clock::duration timeout{};
  // If set, the client only reads, and only on this writer. Clients that write wait for their
  // commits on a writer that is cut off, so they would not see whether it serves stale reads.
  std::optional<int> observed_writer_index;
};

// Sends random transactions, one at a time, and records what it is told. Moves to a random writer
// now and then, and whenever its connection fails.
class RecordingClient {
 public:
  RecordingClient(RecordingContext& context, int client_index, const ClientProfile& profile,
                  std::uint64_t seed);

  // Runs one transaction, or fails to connect.
  void run_step();

  // Asks one writer for the outcomes that pg_xact_status has not given yet. Returns whether it
  // has given all of them.
  bool resolve_outcomes();

  std::deque<TransactionRecord> take_records() { return std::move(records_); }

 private:
  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(random_); }
  Result<void> connect_to_random_writer();
  Result<void> query_pending_statuses();
  std::vector<Operation> draw_operations();
  Result<void> execute_one_shot(TransactionRecord& record);
  Result<void> execute_interactive(TransactionRecord& record);
  void handle_error(TransactionRecord& record, const Error& error);

  RecordingContext& context_;
  std::mt19937_64 random_;
  // The fields that the next record inherits from this client and its connection.
  TransactionRecord record_template_;
  ClientProfile profile_;
  std::optional<client::Connection> connection_;
  // The keys of the last acknowledged write, which are read first on a new connection.
  std::vector<Key> last_appended_keys_;
  bool is_new_connection_ = false;
  std::deque<TransactionRecord> records_;
  std::vector<TransactionRecord*> pending_status_records_;
};

}  // namespace quorate::promises
