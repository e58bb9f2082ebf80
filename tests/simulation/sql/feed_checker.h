#pragma once

#include <deque>
#include <map>
#include <set>

#include "tests/simulation/cluster/simulated_cluster.h"
#include "tests/simulation/runtime/random.h"
#include "tests/support/test_session.h"

namespace quorate::simulation {

// Follows the change feed of a running SQL workload with several consumers, through random writers.
// Each makes an initial copy, and then applies every transaction to it. A CHECK fails if a change
// does not fit the copy, if a transaction leaves it inconsistent, or if two reads of one LSN
// differ.
class FeedChecker {
 public:
  FeedChecker(SimulatedCluster& cluster, Random random);

  // Call once the workload has created its tables. Each then has the replica identity FULL.
  Result<void> prepare_tables();
  // Gives each consumer without a connection a new one. The first publishes the tables.
  void connect_consumers();
  // Requires a healthy cluster without clients. Compares each copy with the tables, and checks that
  // the feed is discarded once its slots are dropped.
  Result<void> check_final_state();

  [[nodiscard]] std::uint64_t get_applied_count() const { return applied_count_; }

 private:
  // The values that are not NULL, by column name.
  using TableRow = std::map<std::string, std::string>;
  using Tables = std::map<std::string, std::multiset<TableRow>>;
  using Script = std::function<Result<void>(TestSession&)>;

  struct Consumer {
    std::string slot_name;
    Time start_time;
    // Absent until the initial copy is complete.
    std::optional<Tables> tables;
    std::uint64_t applied_lsn = 0;
    // The slot is known to have stored this.
    std::uint64_t confirmed_lsn = 0;
    // Shared with the fiber of its connection, which a crash destroys.
    std::shared_ptr<Result<void>> result = std::make_shared<Result<void>>();

    [[nodiscard]] bool is_connected() const { return result.use_count() > 1; }
  };

  void start_session(Consumer& consumer, NodeId writer, Script script);
  Result<void> run_session(Consumer& consumer, Script script);
  Result<void> wait_for_consumers();

  Result<void> follow_feed(Consumer& consumer, TestSession& session);
  Result<void> copy_tables(Consumer& consumer, TestSession& session);
  Result<Tables> read_tables(TestSession& session) const;
  // Without a max_row_count, reads to the end of the feed.
  Result<void> apply_changes(Consumer& consumer, TestSession& session,
                             std::optional<std::size_t> max_row_count);
  void apply_change(Tables& tables, const std::string& change) const;

  SimulatedCluster& cluster_;
  Random random_;
  // Of all consumers. A slot of test_decoding records every table, so only the runs with pgoutput
  // check that the publication starts the recording.
  bool uses_pgoutput_;
  std::vector<std::string> table_names_;
  std::deque<Consumer> consumers_;
  // The changes of each transaction, by its end.
  std::map<std::uint64_t, std::vector<std::string>> transactions_;
  std::uint64_t applied_count_ = 0;
};

}  // namespace quorate::simulation
