#include "tests/simulation/workload/history_recorder.h"

namespace quorate::simulation {
namespace {

Outcome get_outcome(const Result<void>& result) {
  if (result) return Outcome::kCommitted;
  switch (result.error()->code) {
    case kRollbackCode:
      return Outcome::kRolledBack;
    case ErrorCode::kOutcomeUnknown:
      return Outcome::kUnknown;
    case ErrorCode::kSerializationFailure:
    case ErrorCode::kUnavailable:
    case ErrorCode::kSnapshotTooOld:
    case ErrorCode::kDataCorrupted:
    case ErrorCode::kQueryCanceled:
      return Outcome::kFailed;
    default:
      fail_check(__FILE__, __LINE__, "the error is documented",
                 get_sqlstate(result.error()->code) + " " + result.error()->message);
  }
}

Result<void> run_interactive(TransactionRunner& runner, const TransactionOptions& options,
                             TransactionRunner::Body body) {
  std::unique_ptr<Transaction> transaction = TRY(runner.begin(options));
  TRY(body(*transaction));
  return runner.commit(std::move(transaction));
}

}  // namespace

TransactionId HistoryRecorder::add_transaction(std::size_t client, const TransactionPlan& plan) {
  history_.transactions.push_back({.name = plan.name,
                                   .client = client,
                                   .options = plan.options,
                                   .is_one_shot = plan.is_one_shot,
                                   .start_time = scheduler_.get_time()});
  return history_.transactions.size() - 1;
}

void HistoryRecorder::run_transaction(TransactionId id, const TransactionPlan& plan,
                                      TransactionManager& manager, TransactionRunner& runner) {
  TransactionRecord& record = history_.transactions[id];
  if (plan.queried_epoch && manager.has_ended(*plan.queried_epoch)) {
    record.ended_epoch = plan.queried_epoch;
  }
  const auto execute = [&](Transaction& transaction) {
    RecordingTransaction recording(transaction, dataset_, history_, id, manager.get_writer_epoch());
    scheduler_.print_trace("execution {} of transaction {} ({}) starts on slot {}",
                           *record.last_execution, id, plan.name, manager.get_writer_epoch().slot);
    return plan.body(recording);
  };
  const Result<void> result = plan.is_one_shot ? runner.run_one_shot(plan.options, execute)
                                               : run_interactive(runner, plan.options, execute);
  record.end_time = scheduler_.get_time();
  record.outcome = get_outcome(result);
  if (!result) {
    record.error_code = result.error()->code;
    record.error_message = result.error()->message;
  }
  if (scheduler_.prints_trace()) {
    scheduler_.print_trace(
        "transaction {} ends ({}) after {}", id, result ? "committed" : result.error()->message,
        record.last_execution ? history_.describe_execution(*record.last_execution)
                              : "no execution");
  }
}

}  // namespace quorate::simulation
