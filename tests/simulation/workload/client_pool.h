#pragma once

#include <deque>
#include <vector>

#include "tests/simulation/cluster/simulated_cluster.h"
#include "tests/simulation/workload/programs.h"

namespace quorate::simulation {

// Sessions that run a random mix of programs, and reconnect to a random writer when theirs fails.
// They work in simultaneous bursts, so that few transactions cause much contention.
class ClientPool {
 public:
  // Starts about transaction_count transactions, over duration.
  ClientPool(SimulatedCluster& cluster, HistoryRecorder& recorder, Random random,
             std::size_t transaction_count, Duration duration);

  // Returns whether duration has elapsed and every transaction has ended or was cut off by a crash.
  [[nodiscard]] bool has_finished() const;

  // Returns whether a client is working inside the body of a transaction, for which others may be
  // queued: it has paused itself, or may be the one that is spilling. Any other wait for the
  // cluster does not count, because it may be a stall.
  [[nodiscard]] bool is_working(bool are_pages_allocated) const;

 private:
  struct Client {
    std::size_t id = 0;
    Random random;
    // Shared with the client's fiber, so that the count tells whether the fiber exists.
    std::shared_ptr<bool> connection = std::make_shared<bool>();
    // Null outside a body. Valid only while connected.
    const RecordingTransaction* execution = nullptr;

    [[nodiscard]] bool is_connected() const { return connection.use_count() > 1; }
  };

  void connect_clients();
  void run_session(Client& client, WriterProcess& writer);
  void wait_for_next_transaction(Random& random);
  TransactionPlan draw_plan(const Program& program, Random& random) const;
  void run_transaction(Client& client, WriterProcess& writer, TransactionRunner& runner,
                       const Program& program);

  SimulatedCluster& cluster_;
  HistoryRecorder& recorder_;
  Time end_time_;
  std::deque<Client> clients_;
  std::vector<double> program_weights_;
  Duration burst_interval_{};
  double burst_length_;
  double one_shot_probability_;
  double serializable_probability_;
  double strong_probability_;
  double long_execution_probability_;
  double interrupt_probability_;
  double reconnect_probability_;
};

}  // namespace quorate::simulation
