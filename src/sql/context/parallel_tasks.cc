#include "sql/context/parallel_tasks.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "sql/context/session_context.h"

namespace quorate {
namespace {

// One worker computes while another waits for storage.
constexpr std::size_t kWorkersPerThread = 2;
constexpr Duration kPollInterval = std::chrono::milliseconds(5);

// What a worker takes over from its session.
struct WorkerSettings {
  EvaluationContext evaluation;
  MemoryLimits memory_limits;
  ObjectId role_id = 0;
  std::size_t rows_per_scan_step = 0;
};

class WorkerContext final : public StatementContext {
 public:
  WorkerContext(SharedState& thread, const WorkerSettings& settings)
      : thread_(thread), memory_limits_(settings.memory_limits) {
    memory_limits_.temporary_storage = thread.temporary_storage;
    evaluation = settings.evaluation;
    evaluation.read_clock = nullptr;
    evaluation.object_names = &name_resolver_;
    role_id = settings.role_id;
    rows_per_scan_step = settings.rows_per_scan_step;
    writer_slot = thread.transaction_manager.get_writer_epoch().slot;
  }

  UniqueId generate_unique_id() override {
    return id_generator_.generate_id(thread_.transaction_manager.get_writer_epoch(),
                                     thread_.writer.id_block_count);
  }
  [[nodiscard]] MemoryLimits get_memory_limits(MemoryUse /*use*/) const override {
    return memory_limits_;
  }
  Result<std::int64_t> prepare_sequence_change(const SequenceSchema& sequence) override {
    return make_error(ErrorCode::kInternalError, "a scan task cannot change sequence {}",
                      sequence.id);
  }

 private:
  SharedState& thread_;
  MemoryLimits memory_limits_;
  CatalogNameResolver name_resolver_{*this};
  UniqueIdGenerator id_generator_;
};

// Hands out task indexes to workers, and collects their first failure. Thread-safe.
class TaskQueue {
 public:
  TaskQueue(WorkerSettings settings, std::size_t worker_count, std::size_t task_count,
            ScanTask task)
      : settings_(std::move(settings)),
        task_count_(task_count),
        task_(task),
        runners_(worker_count),
        running_worker_count_(worker_count) {}

  // These two run on thread.
  void run_worker(SharedState& thread, std::size_t worker_index) {
    WorkerContext context(thread, settings_);
    const std::unique_ptr<TransactionRunner> runner = thread.transaction_manager.create_runner();
    runners_[worker_index] = runner.get();
    const absl::Cleanup end_worker = [&] {
      runners_[worker_index] = nullptr;
      --running_worker_count_;
    };
    for (std::size_t index = next_index_++; index < task_count_ && get_result();
         index = next_index_++) {
      PROBE("sql.ran_scan_task");
      record_result(task_({context, *runner, thread.catalogs}, index));
    }
  }
  void interrupt_worker(std::size_t worker_index) {
    if (runners_[worker_index] == nullptr) return;
    runners_[worker_index]->set_interrupt(
        Error({.code = ErrorCode::kQueryCanceled, .message = "another scan task has failed"}));
  }

  void record_result(Result<void> result) {
    const MutexLock lock(mutex_);
    if (result_) result_ = std::move(result);
  }
  [[nodiscard]] Result<void> get_result() const {
    const MutexLock lock(mutex_);
    return result_;
  }

  [[nodiscard]] bool has_running_worker() const { return running_worker_count_ > 0; }

 private:
  const WorkerSettings settings_;
  const std::size_t task_count_;
  const ScanTask task_;
  // Only the thread of a worker uses its element.
  std::vector<TransactionRunner*> runners_;
  std::atomic<std::size_t> running_worker_count_;
  std::atomic<std::size_t> next_index_ = 0;
  mutable Mutex mutex_;
  Result<void> result_ ABSL_GUARDED_BY(mutex_);
};

WorkerSettings get_worker_settings(const SessionContext& session, std::size_t worker_count) {
  MemoryLimits limits = session.get_memory_limits(MemoryUse::kSchemaChange);
  limits.spill_threshold_bytes /= worker_count;
  limits.max_file_bytes /= worker_count;
  return {session.evaluation, limits, session.role_id, session.rows_per_scan_step};
}

}  // namespace

Result<void> run_parallel_tasks(SessionContext& session, ScanProgress work, ScanTask task) {
  if (work.total_count == 0) return {};
  std::span<SharedState* const> threads = session.shared.writer.threads;
  // The last of several threads runs the commit protocol.
  if (threads.size() > 1) threads = threads.first(threads.size() - 1);
  const bool can_wait = find_current_loop() != nullptr;
  const std::size_t worker_count =
      can_wait ? std::min(work.total_count, kWorkersPerThread * threads.size()) : 1;
  Mutex progress_mutex;
  const auto run_task = [&](const TaskWorker& worker, std::size_t task_index) -> Result<void> {
    TRY(task(worker, task_index));
    const MutexLock lock(progress_mutex);
    ++work.finished_count;
    session.report_progress(work);
    return {};
  };
  const auto queue = std::make_shared<TaskQueue>(get_worker_settings(session, worker_count),
                                                 worker_count, work.total_count, run_task);
  const absl::Cleanup end_report = [&] { session.report_progress({}); };
  session.report_progress(work);
  if (!can_wait) {
    queue->run_worker(session.shared, 0);
    return queue->get_result();
  }
  for (std::size_t index = 0; index < worker_count; ++index) {
    SharedState& thread = *threads[index % threads.size()];
    thread.loop.dispatch([&thread, queue, index] {
      thread.task_fibers.spawn([&thread, queue, index] { queue->run_worker(thread, index); });
    });
  }
  // task refers to the stack of this fiber, so even a failure waits for every worker.
  for (bool is_interrupted = false; queue->has_running_worker();) {
    sleep_fiber(kPollInterval);
    queue->record_result(session.check_session_interrupt());
    if (queue->get_result() || std::exchange(is_interrupted, true)) continue;
    for (std::size_t index = 0; index < worker_count; ++index) {
      threads[index % threads.size()]->loop.dispatch(
          [queue, index] { queue->interrupt_worker(index); });
    }
  }
  return queue->get_result();
}

}  // namespace quorate
