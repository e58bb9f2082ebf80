#include "tests/support/engine/test_writer.h"

#include "btree/split.h"
#include "sql/catalog/system_trees.h"
#include "tests/support/engine/blocking_transaction.h"

namespace quorate {
namespace {

using Change = BlockingTransaction::Change;

static_assert(TestWriter::kLastSlot == simulation::kMaxWriterCount - 1);

// A system tree that the SQL layer does not use.
constexpr TreeId kForcedConflictTree = get_system_tree(1023);

class BlockingRunner final : public TransactionRunner {
 public:
  BlockingRunner(TestWriter& writer, TransactionManager& engine)
      : BlockingRunner(writer, engine, engine.create_runner()) {}
  BlockingRunner(TestWriter& writer, TransactionManager& engine,
                 std::unique_ptr<TransactionRunner> target)
      : writer_(writer), engine_(engine), target_(std::move(target)), caller_(volume_) {}

  std::unique_ptr<TransactionRunner> create_nested_runner() override {
    return std::make_unique<BlockingRunner>(writer_, engine_, target_->create_nested_runner());
  }

  Result<std::unique_ptr<Transaction>> begin(const TransactionOptions& options) override {
    ++writer_.interactive_count;
    TRY(check_availability());
    std::unique_ptr<Transaction> target =
        TRY(caller_.run_call([&] { return target_->begin(options); }));
    if (writer_.after_begin) writer_.after_begin();
    return std::make_unique<BlockingTransaction>(writer_, caller_, std::move(target));
  }

  Result<void> commit(std::unique_ptr<Transaction> transaction) override {
    auto& blocking_transaction = dynamic_cast<BlockingTransaction&>(*transaction);
    const std::vector<Change> changes = blocking_transaction.take_changes();
    std::unique_ptr<Transaction> target = blocking_transaction.release_target();
    if (!changes.empty()) TRY(run_commit_hooks(*target));
    TRY(caller_.run_call([&] { return target_->commit(std::move(target)); }));
    record_commit(changes);
    return {};
  }

  std::unique_ptr<Transaction> import_snapshot(const OpenSnapshot& snapshot) override {
    return std::make_unique<BlockingTransaction>(writer_, caller_,
                                                 target_->import_snapshot(snapshot));
  }

  void release_turn() override { target_->release_turn(); }
  void discard_retry_state() override { target_->discard_retry_state(); }
  void extend_retry_window(Duration duration) override { target_->extend_retry_window(duration); }
  void exclude_from_reservation(TreeId tree) override { target_->exclude_from_reservation(tree); }

  Result<void> renew_turn() override {
    return caller_.run_call([&] { return target_->renew_turn(); });
  }

  bool postpone_turn(Transaction& transaction) override {
    return target_->postpone_turn(dynamic_cast<BlockingTransaction&>(transaction).get_target());
  }
  void release_unused_turn(Transaction& transaction) override {
    target_->release_unused_turn(dynamic_cast<BlockingTransaction&>(transaction).get_target());
  }

  Result<void> begin_query(Transaction& transaction, std::uint64_t fingerprint,
                           bool may_wait) override {
    auto* const blocking = dynamic_cast<BlockingTransaction*>(&transaction);
    Transaction& target = blocking == nullptr ? transaction : blocking->get_target();
    return caller_.run_call([&] { return target_->begin_query(target, fingerprint, may_wait); });
  }
  void fix_snapshot() override { target_->fix_snapshot(); }

  Result<void> reserve_search(Transaction& transaction, std::uint64_t fingerprint) override {
    Transaction& target = dynamic_cast<BlockingTransaction&>(transaction).get_target();
    return caller_.run_call([&] { return target_->reserve_search(target, fingerprint); });
  }

  void record_loss(Transaction& transaction) override {
    target_->record_loss(dynamic_cast<BlockingTransaction&>(transaction).get_target());
  }

  Result<void> confirm_reads(Transaction& transaction) override {
    Transaction& target = dynamic_cast<BlockingTransaction&>(transaction).get_target();
    return caller_.run_call([&] { return target_->confirm_reads(target); });
  }

  bool has_tree_changed_since(TreeId tree, std::uint64_t schema_version) override {
    return caller_.run_call([&] { return target_->has_tree_changed_since(tree, schema_version); });
  }

  Result<void> run_one_shot(const TransactionOptions& options, Body body) override {
    ++writer_.one_shot_count;
    if (writer_.before_transaction) writer_.before_transaction();
    TRY(check_availability());
    if (writer_.repeats_one_shot_bodies) {
      BlockingTransaction discarded(writer_, caller_,
                                    TRY(caller_.run_call([&] { return target_->begin(options); })));
      static_cast<void>(body(discarded));
    }
    std::vector<Change> changes;
    TRY(run_body_on_this_stack(options, [&](Transaction& target) -> Result<void> {
      BlockingTransaction transaction(writer_, caller_, target);
      TRY(body(transaction));
      changes = transaction.take_changes();
      return changes.empty() ? Result<void>() : run_commit_hooks(target);
    }));
    record_commit(changes);
    return {};
  }

  [[nodiscard]] bool has_confirmed_failure() const override {
    return !writer_.is_unavailable && target_->has_confirmed_failure();
  }

  RowWaiter& get_row_waiter() override { return target_->get_row_waiter(); }
  Result<std::shared_ptr<const std::vector<QueuedRowClaim>>> list_row_claims(
      bool is_contended_only) override {
    return caller_.run_call([&] { return target_->list_row_claims(is_contended_only); });
  }
  Result<void> synchronize() override {
    TRY(check_availability());
    return caller_.run_call([&] { return target_->synchronize(); });
  }

  void set_interrupt(std::optional<Error> error) override {
    target_->set_interrupt(std::move(error));
  }

  void set_tree_describer(std::function<std::string(TreeId)> describe) override {
    target_->set_tree_describer(std::move(describe));
  }

 private:
  [[nodiscard]] Result<void> check_availability() const {
    if (writer_.is_unavailable) return make_error(ErrorCode::kUnavailable, "no quorum");
    return {};
  }

  // The Engine's fiber passes each execution back to the caller, so that body can suspend the
  // caller's fiber, for example on a client's socket.
  Result<void> run_body_on_this_stack(const TransactionOptions& options, Body body) {
    Transaction* execution = nullptr;
    Result<void> body_result;
    Waiter body_end;
    std::optional<Result<void>> result;
    caller_.start_call([&] {
      result = target_->run_one_shot(options, [&](Transaction& transaction) {
        execution = &transaction;
        body_end.wait();
        return body_result;
      });
    });
    while (true) {
      volume_.run_until([&] { return result || execution != nullptr; });
      if (result) return *result;
      body_result = body(*std::exchange(execution, nullptr));
      body_end.notify();
    }
  }

  Result<void> run_commit_hooks(Transaction& transaction) {
    // A copy, because the hook may replace itself.
    if (const std::function<void()> hook = writer_.before_commit) hook();
    if (std::exchange(writer_.fails_next_commit, false)) {
      return make_error(ErrorCode::kSerializationFailure, "fails_next_commit was set");
    }
    if (writer_.forced_conflict_count == 0) return {};
    const auto write_key =
        [value = std::to_string(--writer_.forced_conflict_count)](Transaction& rival) {
          return rival.put(kForcedConflictTree, "key", value);
        };
    return caller_.run_call([&]() -> Result<void> {
      TRY(write_key(transaction));
      return engine_.create_runner()->run_one_shot({}, write_key);
    });
  }

  void record_commit(const std::vector<Change>& changes) {
    std::set<std::pair<TreeId, std::string_view>> written_keys;
    for (const Change& change : changes) {
      if (change.kind == Change::Kind::kDrop) volume_.get_written_trees().erase(change.tree);
      if (change.kind != Change::Kind::kWrite || change.tree == kCatalogChangeTree) continue;
      volume_.get_written_trees().insert(change.tree);
      written_keys.emplace(change.tree, change.key);
    }
    writer_.written_key_count += written_keys.size();
    if (writer_.waits_for_replication && !changes.empty()) {
      volume_.replicate_commits(writer_.get_writer_epoch().slot);
    }
  }

  TestWriter& writer_;
  TestVolume& volume_ = writer_.get_volume();
  TransactionManager& engine_;
  std::unique_ptr<TransactionRunner> target_;
  // Last, so that an unfinished call is unwound first.
  BlockingCaller caller_;
};

void run_transaction(TestVolume& volume, TransactionManager& engine, TransactionRunner::Body body) {
  const Result<void> result = BlockingCaller(volume).run_call(
      [&] { return engine.create_runner()->run_one_shot({.is_strong = true}, body); });
  CHECK(result, "{}", result.error()->message);
}

std::vector<TreeKey> list_keys(TestVolume& volume, TransactionManager& engine) {
  std::vector<TreeKey> keys;
  run_transaction(volume, engine, [&](Transaction& transaction) -> Result<void> {
    keys.clear();
    for (const TreeId tree : volume.get_written_trees()) {
      const auto cursor = transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
      while (TRY(cursor->advance())) {
        keys.push_back({tree, std::string(cursor->get_key())});
      }
    }
    return {};
  });
  return keys;
}

}  // namespace

TestWriter::TestWriter()
    : volume_(std::make_shared<TestVolume>()), engine_(volume_->start_writer(0)) {}

TestWriter::TestWriter(const TestWriter& peer, std::uint8_t slot)
    : volume_(peer.volume_), engine_(volume_->start_writer(slot)) {}

TestWriter::~TestWriter() {
  volume_->stop_writer(engine_.get_writer_epoch().slot);
}

std::unique_ptr<TransactionRunner> TestWriter::create_runner() {
  return std::make_unique<BlockingRunner>(*this, engine_);
}

void TestWriter::end_epoch() {
  volume_->end_epoch(get_writer_epoch().slot);
}

std::size_t TestWriter::count_entries() const {
  return list_keys(*volume_, engine_).size();
}

void TestWriter::split_leaves() {
  for (const TreeKey& split : list_keys(*volume_, engine_)) {
    run_transaction(*volume_, engine_, [&](Transaction& transaction) {
      return dynamic_cast<PageTransaction&>(transaction)
          .restructure(split.tree, [&](PageSource& source) {
            return split_at_key(source, split.tree, split.key);
          });
    });
  }
  volume_->replicate_commits(get_writer_epoch().slot);
}

}  // namespace quorate
