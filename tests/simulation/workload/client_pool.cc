#include "tests/simulation/workload/client_pool.h"

#include <algorithm>

namespace quorate::simulation {
namespace {

constexpr Duration kConnectInterval = 10ms;

// Makes transaction yield soon, in the middle of a later operation.
Result<void> use_up_time_slice(Transaction& transaction, SimulatedEventLoop& loop,
                               std::size_t call_count) {
  for (; call_count > 0; --call_count) {
    TRY(transaction.check_for_interrupt());
  }
  loop.advance_monotonic_clock(1ms);
  return {};
}

}  // namespace

ClientPool::ClientPool(SimulatedCluster& cluster, HistoryRecorder& recorder, Random random,
                       std::size_t transaction_count, Duration duration)
    : cluster_(cluster),
      recorder_(recorder),
      end_time_(cluster.get_scheduler().get_time() + duration),
      program_weights_(random.draw_swarm_weights(get_programs())),
      burst_length_(random.draw_log_uniform(1, 10)),
      one_shot_probability_(random.draw_one_of({0.0, 0.5, 0.8, 1.0})),
      serializable_probability_(random.draw_one_of({0.0, 0.0, 0.3, 1.0})),
      strong_probability_(random.draw_one_of({0.0, 0.1, 0.5})),
      long_execution_probability_(random.draw_one_of({0.0, 0.05, 0.3})),
      interrupt_probability_(random.draw_one_of({0.0, 0.0, 0.05})),
      reconnect_probability_(random.draw_one_of({0.0, 0.02, 0.3})) {
  for (std::size_t count = random.draw_size(2, 16); count > 0; --count) {
    clients_.push_back({.id = recorder_.add_client(), .random = random.fork()});
  }
  burst_interval_ = std::chrono::duration_cast<Duration>(duration * burst_length_ *
                                                         clients_.size() / transaction_count);
  connect_clients();
}

bool ClientPool::has_finished() const {
  return cluster_.get_scheduler().get_time() >= end_time_ &&
         std::ranges::none_of(clients_, &Client::is_connected);
}

bool ClientPool::is_working(bool are_pages_allocated) const {
  return std::ranges::any_of(clients_, [&](const Client& client) {
    return client.is_connected() && client.execution != nullptr &&
           (are_pages_allocated || client.execution->is_paused());
  });
}

void ClientPool::connect_clients() {
  if (cluster_.get_scheduler().get_time() >= end_time_) return;
  for (Client& client : clients_) {
    if (client.is_connected()) continue;
    const Slot slot = get_slot(client.random.draw_element(cluster_.get_writers()));
    WriterProcess* writer = cluster_.find_writer(get_rival_writer_id(slot));
    if (writer == nullptr || client.random.draw_bool()) {
      writer = cluster_.find_writer(get_writer_id(slot));
    }
    if (writer == nullptr || !writer->engine.is_available()) continue;
    client.execution = nullptr;
    writer->clients.spawn(
        [this, &client, writer, connection = client.connection] { run_session(client, *writer); });
  }
  cluster_.get_scheduler().schedule(kConnectInterval, [this] { connect_clients(); });
}

void ClientPool::run_session(Client& client, WriterProcess& writer) {
  const std::unique_ptr<TransactionRunner> runner = writer.engine.create_runner();
  if (!runner->synchronize()) return;
  while (cluster_.get_scheduler().get_time() < end_time_) {
    const Program* program = &get_programs()[client.random.draw_weighted_index(program_weights_)];
    for (; program != nullptr; program = program->follow_up) {
      run_transaction(client, writer, *runner, *program);
    }
    if (client.random.draw_bool(reconnect_probability_)) return;
    wait_for_next_transaction(client.random);
    // Staying tests that an unavailable writer refuses transactions on existing connections.
    if (!writer.engine.is_available() && client.random.draw_bool()) return;
  }
}

void ClientPool::wait_for_next_transaction(Random& random) {
  const Time now = cluster_.get_scheduler().get_time();
  Duration delay = random.draw_duration(1us, 5ms);
  if (random.draw_bool(1 / burst_length_)) {
    delay += random.draw_bool(0.8) ? burst_interval_ - now % burst_interval_
                                   : random.draw_jitter(2 * burst_interval_);
  }
  sleep_fiber(std::clamp(end_time_ - now, Duration(), delay));
}

TransactionPlan ClientPool::draw_plan(const Program& program, Random& random) const {
  TransactionPlan plan = program.create_plan(random.draw_bits());
  plan.is_one_shot = random.draw_bool(one_shot_probability_);
  plan.options.is_serializable = random.draw_bool(serializable_probability_);
  plan.options.is_strong = random.draw_bool(strong_probability_);
  plan.options.requires_current_data = random.draw_bool(0.7);
  plan.options.includes_pending_commits = random.draw_bool(0.7);
  plan.options.is_replayed = !random.draw_bool(0.8) && !plan.is_one_shot;
  if (random.draw_bool(0.1)) plan.options.max_retries = random.draw_one_of({0U, 1U, 3U});
  const auto& executions = recorder_.get_history().executions;
  if (!executions.empty()) plan.queried_epoch = random.draw_element(executions).writer_epoch;
  return plan;
}

void ClientPool::run_transaction(Client& client, WriterProcess& writer, TransactionRunner& runner,
                                 const Program& program) {
  TransactionPlan plan = draw_plan(program, client.random);
  if (client.random.draw_bool(long_execution_probability_)) {
    plan.body = [body = std::move(plan.body), &writer,
                 call_count = client.random.draw_between(100, 200)](
                    RecordingTransaction& transaction) -> Result<void> {
      TRY(use_up_time_slice(transaction.get_transaction(), writer.loop, call_count));
      return body(transaction);
    };
  }
  plan.body = [body = std::move(plan.body), &client](RecordingTransaction& transaction) {
    client.execution = &transaction;
    Result<void> result = body(transaction);
    client.execution = nullptr;
    return result;
  };
  // The timer does nothing once this transaction has ended.
  const auto running = std::make_shared<TransactionRunner*>(&runner);
  if (client.random.draw_bool(interrupt_probability_)) {
    writer.loop.schedule(client.random.draw_duration(1us, 50ms), [weak = std::weak_ptr(running)] {
      if (const auto target = weak.lock()) {
        (*target)->set_interrupt(make_error(ErrorCode::kQueryCanceled, "interrupted").value());
      }
    });
  }
  recorder_.run_transaction(recorder_.add_transaction(client.id, plan), plan, writer.engine,
                            runner);
  runner.set_interrupt(std::nullopt);
}

}  // namespace quorate::simulation
