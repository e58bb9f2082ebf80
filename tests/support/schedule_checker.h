#pragma once

// Random transactions of three sessions under READ COMMITTED, and a search for an execution in
// which PostgreSQL gives them the same results.

#include <array>
#include <bitset>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "tests/support/postgres_server.h"

namespace quorate {

inline constexpr std::size_t kScheduleClientCount = 3;

// "1|NULL" for a row, the command tags, and "ERROR 40001" for an error.
using StepResult = std::vector<std::string>;

struct ScheduleStep {
  // One Query message.
  std::string sql;
  // The client closes its connection instead of sending sql, which is ROLLBACK.
  bool disconnects = false;
  // False for a step that only releases locks, whose time no client can observe.
  bool has_effect = true;
  // It is LOCK or a schema change.
  bool locks_table = false;
  // An earlier step of its transaction writes or locks.
  bool follows_write = false;
  // A ROLLBACK TO follows, and undoes it.
  bool is_undone = false;
  StepResult result = {};
  // A step with locks_table, of any client, had succeeded when it ended.
  bool follows_table_lock = false;
  // The position among the sent steps of all clients.
  std::size_t send_index = 0;
  // The clients whose commits were acknowledged before it was sent.
  std::bitset<kScheduleClientCount> earlier_commits = {};
};

// One transaction for each client.
class Schedule {
 public:
  static const char* const kFinalRead;

  // Returns the statements that create the initial state.
  static std::string get_setup_sql();

  explicit Schedule(std::mt19937& random);

  // Returns the statements that restore the initial state after this schedule.
  [[nodiscard]] std::string get_reset_sql() const;

  [[nodiscard]] bool has_next_step(std::size_t client_index) const;
  [[nodiscard]] bool is_finished() const;
  // Call just before the step is sent.
  const ScheduleStep& begin_step(std::size_t client_index);
  // Returns false after a conflict or deadlock. The transaction then does not count, and the caller
  // must roll it back.
  bool end_step(std::size_t client_index, StepResult result);

  [[nodiscard]] const std::vector<ScheduleStep>& get_steps(std::size_t client_index) const {
    return steps_.at(client_index);
  }
  // Returns whether a transaction that counts has run between two steps of another one.
  [[nodiscard]] bool has_overlap() const;
  // Returns whether a step without locks_table got 40001 before any step with it had succeeded.
  [[nodiscard]] bool has_conflict_without_table_lock() const {
    return has_conflict_without_table_lock_;
  }
  // Includes the transactions that do not count.
  [[nodiscard]] std::string format_steps() const;

 private:
  std::vector<ScheduleStep> draw_transaction(std::mt19937& random, bool may_lock_table);
  void relax_undone_steps(std::size_t client_index);

  std::array<std::vector<ScheduleStep>, kScheduleClientCount> steps_;
  std::array<std::size_t, kScheduleClientCount> ended_step_counts_{};
  std::bitset<kScheduleClientCount> commits_;
  std::size_t sent_step_count_ = 0;
  // The ended steps, by send_index.
  std::map<std::size_t, std::string> step_descriptions_;
  // A step with locks_table has succeeded.
  bool has_table_lock_ = false;
  bool has_conflict_without_table_lock_ = false;
  bool changes_schema_ = false;
};

// Waits for all responses to the Query message that was sent last.
StepResult receive_step_result(const PostgresConnection& connection);
StepResult execute_step(const PostgresConnection& connection, const std::string& sql);

class ScheduleChecker {
 public:
  // Creates the tables in a schema of the shared server, until the destruction.
  ScheduleChecker();
  ScheduleChecker(const ScheduleChecker&) = delete;
  ScheduleChecker& operator=(const ScheduleChecker&) = delete;
  ~ScheduleChecker();

  // Returns whether PostgreSQL gives the results of schedule, and then final_rows, in some order
  // that sends no step before one of its earlier_commits has ended. Tries about 2,000 orders.
  // If none matches, it repeats that with a pause of each client in turn: between the snapshot and
  // the first row of its first INSERT, UPDATE or DELETE.
  bool is_allowed(const Schedule& schedule, const StepResult& final_rows);

 private:
  struct Client {
    PostgresConnection connection;
    std::size_t ended_step_count = 0;
    bool is_running = false;
  };

  // In an order, this index stands for the end of the pause.
  static constexpr std::size_t kResumeIndex = kScheduleClientCount;

  bool search_all_orders(const StepResult& final_rows);
  bool try_extend_order(std::vector<std::size_t>& order, const StepResult& final_rows);
  [[nodiscard]] std::vector<std::size_t> list_ready_clients() const;
  // Waits until each client is idle or blocked. Returns false if a result differs.
  bool send_step(std::size_t client_index);
  bool is_blocked(const Client& client);
  void pause_client();
  void resume_client();
  void reset_state();

  PostgresConnection monitor_;
  std::vector<Client> clients_;
  const Schedule* schedule_ = nullptr;
  std::array<int, kScheduleClientCount> client_ranks_{};
  std::optional<std::size_t> pausing_client_index_;
  // monitor_ holds the advisory lock for which that client waits in a trigger.
  bool has_pause_lock_ = false;
  std::size_t reset_count_ = 0;
  std::size_t reset_count_limit_ = 0;
};

}  // namespace quorate
