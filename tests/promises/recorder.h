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
  // Replaces the table promise_lists and starts client_count clients, plus two readers per DSN.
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
