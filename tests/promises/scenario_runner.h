#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace quorate::promises {

struct ScenarioOptions {
  int round_count = 1;
  std::uint64_t seed = 1;
  int writer_count = 3;
  int writer_thread_count = 3;
  int zone_round_trip_ms = 0;
  bool uses_tls = false;
  // Smaller than the freight data, so that writers keep fetching pages from storage.
  int cache_mb = 16;
  int recording_client_count = 12;
  // Background load, whose invariants are checked too.
  int freight_client_count = 12;
  int freight_scale = 1;
  double freight_rate = 300;
  // Each round of faults waits up to 20 s for a second with at least this many freight commits.
  int min_freight_rate = 0;
  // Otherwise it has random routing, interactive transactions, a hot row and reads through an
  // index, which cause more conflicts but limit its rate.
  bool uses_plain_freight = false;
  std::string freight_mix = "freight";
  // Where a failed run leaves its history and the nodes' logs.
  std::filesystem::path output_directory = "promise-failures";
};

// Runs a scenario under load on a new local cluster and checks what the clients recorded. Returns
// a summary of the history, or an error that describes the violations.
Result<std::string> run_scenario(const std::string& name, const ScenarioOptions& options);

}  // namespace quorate::promises
