#pragma once

#include <spdlog/spdlog.h>

#include <deque>

#include "tests/simulation/cluster/simulated_cluster.h"
#include "tests/simulation/sql/sql_writer.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {

// Sessions on the fibers of a simulated cluster with two writers. Unlike those of SessionFixture,
// they use the Engine directly, so they can wait for rows.
class SimulatedSessionFixture : public testing::Test {
 protected:
  class Client {
   public:
    Client(simulation::SimulatedCluster& cluster, Slot slot, std::int32_t process_id)
        : scheduler_(cluster.get_scheduler()),
          writer_(get_sql_writer(*cluster.find_writer(simulation::get_writer_id(slot)))) {
      start_task([&] {
        session_ = TestSession::connect(writer_.database,
                                        {.user_name = "quorate", .process_id = process_id})
                       .value();
      });
      wait_for_task();
    }
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;
    ~Client() {
      wait_for_task();
      start_task([&] { session_.reset(); });
      wait_for_task();
    }

    // Sends sql, and returns whether it is still running after 500 ms.
    [[nodiscard]] bool start_blocked_query(std::string sql) {
      start_query(std::move(sql));
      return !scheduler_.run_until([&] { return !is_running_; }, std::chrono::milliseconds(500));
    }
    Transcript wait_for_responses() {
      wait_for_task();
      return responses_;
    }
    Transcript execute_query(std::string sql) {
      start_query(std::move(sql));
      return wait_for_responses();
    }
    // Sends each statement in a message of its own, and expects no error.
    void run_statements(std::initializer_list<std::string> statements) {
      for (const std::string& sql : statements) {
        EXPECT_THAT(execute_query(sql).back(), testing::Not(testing::StartsWith("ERROR")))
            << sql << ": " << session_->last_error.message;
      }
    }

    Session& get_session() { return session_->get_session(); }

   private:
    void start_query(std::string sql) {
      start_task([this, sql = std::move(sql)] { responses_ = session_->execute_query(sql); });
    }
    void start_task(std::function<void()> task) {
      CHECK(!std::exchange(is_running_, true));
      writer_.sessions.spawn([this, task = std::move(task)] {
        task();
        is_running_ = false;
      });
    }
    void wait_for_task() {
      CHECK(scheduler_.run_until([&] { return !is_running_; }, std::chrono::seconds(30)));
    }

    simulation::Scheduler& scheduler_;
    simulation::SqlWriter& writer_;
    std::unique_ptr<TestSession> session_;
    Transcript responses_;
    bool is_running_ = false;
  };

  explicit SimulatedSessionFixture(const simulation::ClusterOptions& options = {})
      : cluster_(options) {
    CHECK(cluster_.get_scheduler().run_until([&] { return cluster_.is_healthy(); },
                                             std::chrono::seconds(30)));
  }

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::err); }

  Client& connect_client(Slot slot) {
    return clients_.emplace_back(cluster_, slot, static_cast<std::int32_t>(clients_.size() + 1));
  }

  simulation::SimulatedCluster cluster_;
  std::deque<Client> clients_;
};

}  // namespace quorate
