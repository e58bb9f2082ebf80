#pragma once

#include <deque>
#include <memory>
#include <thread>

#include "tests/promises/history.h"
#include "tests/promises/recording_client.h"

namespace quorate::promises {

// Runs recording clients in the background. Knows the database only by its DSNs.
class Recorder {
 public:
  // Replaces the tables of lists. Starts client_count clients, two readers per DSN, and
  // client_count / 2 clients of the indexed lists.
  static Result<std::unique_ptr<Recorder>> start_recording(const std::vector<std::string>& dsns,
                                                           int client_count, std::uint64_t seed);

  // Stops the clients, resolves their unknown outcomes and reads every list through every DSN.
  // Fails if a DSN stays unavailable for a minute.
  Result<History> finish_recording();

 private:
  Result<void> append_final_read(History& history, int writer_index);

  RecordingContext context_;
  std::deque<RecordingClient> clients_;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::promises
