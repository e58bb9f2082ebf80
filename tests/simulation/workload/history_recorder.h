#pragma once

#include <functional>

#include "tests/simulation/runtime/scheduler.h"
#include "tests/simulation/workload/recording_transaction.h"

namespace quorate::simulation {

// The error with which a body rolls its transaction back.
inline constexpr ErrorCode kRollbackCode = ErrorCode::kCheckViolation;

struct TransactionPlan {
  std::string_view name = "scripted";
  std::function<Result<void>(RecordingTransaction&)> body;
  TransactionOptions options;
  bool is_one_shot = true;
  // The transaction first asks whether this epoch has ended.
  std::optional<WriterEpoch> queried_epoch;
};

// Runs transactions and keeps their history.
class HistoryRecorder {
 public:
  HistoryRecorder(const Scheduler& scheduler, Dataset dataset)
      : scheduler_(scheduler), dataset_(std::move(dataset)) {}

  [[nodiscard]] const Dataset& get_dataset() const { return dataset_; }
  [[nodiscard]] const History& get_history() const { return history_; }

  // Returns a new session identifier.
  std::size_t add_client() { return client_count_++; }

  // Adds a transaction that starts now.
  TransactionId add_transaction(std::size_t client, const TransactionPlan& plan);

  // Runs an added transaction to its end on the calling fiber.
  void run_transaction(TransactionId id, const TransactionPlan& plan, TransactionManager& manager,
                       TransactionRunner& runner);

 private:
  const Scheduler& scheduler_;
  Dataset dataset_;
  History history_;
  std::size_t client_count_ = 0;
};

}  // namespace quorate::simulation
