#include "tests/simulation/workload/history_checker.h"

#include <algorithm>
#include <map>

#include "tests/simulation/runtime/scheduler.h"
#include "tests/simulation/workload/dependency_graph.h"

namespace quorate::simulation {
namespace {

constexpr Duration kStalenessBound = 1s;

// For each register, the lowest rank that a snapshot may contain.
using Frontier = std::vector<std::size_t>;

void merge_frontier(Frontier& frontier, const Frontier& other) {
  frontier.resize(std::max(frontier.size(), other.size()));
  for (RegisterId id = 0; id < other.size(); ++id) {
    frontier[id] = std::max(frontier[id], other[id]);
  }
}

class HistoryChecker {
 public:
  HistoryChecker(const Dataset& dataset, const History& history, ExecutionId final_read)
      : dataset_(dataset),
        history_(history),
        order_(dataset, history, final_read),
        causal_pasts_(history.executions.size()) {}

  Result<void> check() {
    for (ExecutionId id = 0; id < history_.executions.size(); ++id) {
      if (order_.is_committed(id)) TRY(check_writes(id));
      if (order_.is_observable(id)) TRY(check_results(id));
      TRY(check_schema_version(id));
    }
    for (const ExecutionId id : TRY(sort_by_dependencies(history_, order_))) {
      if (order_.is_observable(id)) TRY(check_causality(id));
    }
    index_commits();
    for (ExecutionId id = 0; id < history_.executions.size(); ++id) {
      if (order_.is_observable(id)) TRY(check_freshness(id));
    }
    return {};
  }

 private:
  [[nodiscard]] const TransactionRecord& get_transaction(ExecutionId id) const {
    return history_.transactions[history_.executions[id].transaction];
  }

  [[nodiscard]] Failure report(ExecutionId id, const std::string& problem) const {
    return make_violation("{}\n  in {}", problem, history_.describe_execution(id));
  }

  [[nodiscard]] Result<void> check_writes(ExecutionId id) const {
    const TransactionRecord& transaction = get_transaction(id);
    if (transaction.last_execution != id) {
      return report(id, "an execution committed although its transaction was re-executed");
    }
    if (transaction.outcome == Outcome::kFailed || transaction.outcome == Outcome::kRolledBack) {
      return report(id, "a transaction committed although it failed or was rolled back");
    }
    std::map<RegisterId, VersionId> final_writes;
    for (const VersionId version : history_.executions[id].writes) {
      final_writes[history_.versions[version].register_id] = version;
    }
    for (const auto& [register_id, version] : final_writes) {
      if (!order_.find_rank(version)) {
        return report(id, fmt::format("the committed write of version {} was lost", version));
      }
    }
    return {};
  }

  [[nodiscard]] Result<void> check_results(ExecutionId id) const {
    const Execution& execution = history_.executions[id];
    for (const Read& read : execution.reads) {
      if (read.version == kInitialVersion) continue;
      const ExecutionId writer = history_.versions[read.version].writer;
      const auto& writes = history_.executions[writer].writes;
      if (!order_.find_rank(read.version) || std::ranges::count(writes, read.version) == 0) {
        return report(id, fmt::format("read of uncommitted version {}\n  from {}", read.version,
                                      history_.describe_execution(writer)));
      }
    }
    if (!execution.anomaly.empty()) return report(id, execution.anomaly);
    return {};
  }

  // Writers cache definitions by schema version, so this also concerns discarded executions.
  Result<void> check_schema_version(ExecutionId id) {
    const Execution& execution = history_.executions[id];
    const auto read = std::ranges::find(execution.reads, dataset_.schema, &Read::register_id);
    if (read == execution.reads.end()) return {};
    const VersionId expected =
        schemas_.try_emplace({execution.writer_epoch, execution.schema_version}, read->version)
            .first->second;
    if (read->version == expected && order_.find_rank(read->version)) return {};
    return report(id, fmt::format("schema version {} stands for version {}, which is uncommitted "
                                  "or differs from version {}",
                                  execution.schema_version, read->version, expected));
  }

  [[nodiscard]] Result<void> check_reads_include(ExecutionId id, const Frontier& frontier,
                                                 std::string_view promise) const {
    for (const Read& read : history_.executions[id].reads) {
      if (frontier.empty() || *order_.find_rank(read.version) >= frontier[read.register_id]) {
        continue;
      }
      const VersionId missed = order_.get_versions(read.register_id)[frontier[read.register_id]];
      return report(id,
                    fmt::format("{} violated: the read of register {} missed version {}\n  from {}",
                                promise, read.register_id, missed,
                                history_.describe_execution(history_.versions[missed].writer)));
    }
    return {};
  }

  // Requires that the writers of the versions that id read have been checked.
  Result<void> check_causality(ExecutionId id) {
    const Execution& execution = history_.executions[id];
    Frontier& past = causal_pasts_[id];
    past.resize(dataset_.registers.size());
    for (const Read& read : execution.reads) {
      if (read.version == kInitialVersion) continue;
      merge_frontier(past, causal_pasts_[history_.versions[read.version].writer]);
    }
    TRY(check_reads_include(id, past, "atomic and causal visibility"));
    for (const VersionId version : execution.writes) {
      if (const auto rank = order_.find_rank(version)) {
        past[history_.versions[version].register_id] = *rank;
      }
    }
    return {};
  }

  [[nodiscard]] bool writes_register(ExecutionId id, RegisterId register_id) const {
    return std::ranges::any_of(history_.executions[id].writes, [&](VersionId version) {
      return history_.versions[version].register_id == register_id;
    });
  }

  void index_commits() {
    for (ExecutionId id = 0; id < history_.executions.size(); ++id) {
      if (!order_.has_committed_write(id)) continue;
      const Frontier& past = causal_pasts_[id];
      merge_frontier(commits_by_epoch_[history_.executions[id].writer_epoch], past);
      if (get_transaction(id).outcome == Outcome::kCommitted) {
        merge_frontier(acknowledged_by_time_[get_transaction(id).end_time], past);
      }
      if (writes_register(id, dataset_.relation)) relation_writers_.push_back(id);
    }
    Frontier acknowledged;
    for (auto& [time, frontier] : acknowledged_by_time_) {
      merge_frontier(acknowledged, frontier);
      frontier = acknowledged;
    }
  }

  [[nodiscard]] Frontier get_acknowledged_before(Time time) const {
    const auto next = acknowledged_by_time_.lower_bound(time);
    return next == acknowledged_by_time_.begin() ? Frontier() : std::prev(next)->second;
  }

  // Executions are checked in order, so each client's are in session order.
  Result<void> check_freshness(ExecutionId id) {
    const TransactionRecord& transaction = get_transaction(id);
    TRY(check_reads_include(id, get_acknowledged_before(transaction.start_time - kStalenessBound),
                            "the staleness bound"));
    if (transaction.options.is_strong) {
      TRY(check_reads_include(id, get_acknowledged_before(transaction.start_time), "strong read"));
    }
    if (transaction.options.requires_current_data &&
        (transaction.is_one_shot || order_.has_committed_write(id))) {
      TRY(check_reads_include(id, get_acknowledged_before(transaction.start_time),
                              "writes on current data"));
    }
    if (transaction.ended_epoch) {
      TRY(check_reads_include(id, commits_by_epoch_[*transaction.ended_epoch], "has_ended"));
    }
    Session& session = sessions_[transaction.client];
    TRY(check_reads_include(id, session.observed, "read-your-writes or monotonic reads"));
    TRY(check_reads_include(id, session.written_under_old_schema, "the schema barrier"));
    if (transaction.outcome != Outcome::kUnknown) {
      merge_frontier(session.observed, causal_pasts_[id]);
    }
    if (transaction.outcome == Outcome::kCommitted && writes_register(id, dataset_.schema)) {
      return check_schema_barrier(id, session.written_under_old_schema);
    }
    return {};
  }

  // Adds to frontier every write to the relation that did not see the schema change.
  Result<void> check_schema_barrier(ExecutionId change, Frontier& frontier) const {
    for (const ExecutionId id : relation_writers_) {
      const auto& reads = history_.executions[id].reads;
      const Read& schema = *std::ranges::find(reads, dataset_.schema, &Read::register_id);
      if (*order_.find_rank(schema.version) >= causal_pasts_[change][dataset_.schema]) continue;
      if (get_transaction(id).start_time > get_transaction(change).end_time) {
        return report(id, "a write committed under a schema that had been replaced\n  by " +
                              history_.describe_execution(change));
      }
      merge_frontier(frontier, causal_pasts_[id]);
    }
    return {};
  }

  struct Session {
    Frontier observed;
    Frontier written_under_old_schema;
  };

  const Dataset& dataset_;
  const History& history_;
  VersionOrder order_;
  // For each observable execution, its own committed writes and all that it depends on.
  std::vector<Frontier> causal_pasts_;
  // Everything acknowledged at or before each time.
  std::map<Time, Frontier> acknowledged_by_time_;
  std::map<WriterEpoch, Frontier> commits_by_epoch_;
  std::vector<ExecutionId> relation_writers_;
  std::map<std::size_t, Session> sessions_;
  std::map<std::pair<WriterEpoch, std::uint64_t>, VersionId> schemas_;
};

}  // namespace

Result<void> check_history(const Dataset& dataset, const History& history, ExecutionId final_read) {
  return HistoryChecker(dataset, history, final_read).check();
}

}  // namespace quorate::simulation
