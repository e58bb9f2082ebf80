// An entry of many megabytes takes long to send and to write. Nobody may mistake that for a
// failure.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class LargeEntryTest : public Scenario {
 protected:
  static constexpr std::size_t kEntryBytes = std::size_t{17} << 20U;
  static constexpr std::size_t kRowBytes = 2500;

  TransactionPlan plan_large_write() {
    return {.body = [this](RecordingTransaction& recording) -> Result<void> {
      Transaction& transaction = recording.get_transaction();
      tree_ = TRY(transaction.create_tree());
      TRY(write_rows(transaction, 'x'));
      return recording.write_register(kZ, {.row_tree = tree_});
    }};
  }

  Result<void> write_rows(Transaction& transaction, char filler) {
    for (std::size_t row = 0; row < kEntryBytes / kRowBytes; ++row) {
      TRY(transaction.put(tree_, fmt::format("{:08}", row), std::string(kRowBytes, filler)));
    }
    return {};
  }

  // Counts the large messages of type T that are sent to destination while the first is in transit.
  template <typename T>
  std::size_t count_slow_replies(NodeId destination) {
    std::size_t count = 0;
    const auto is_large = [](const Envelope& envelope) {
      return envelope.encoded.size() > kEntryBytes;
    };
    const RuleId rule = add_rule<T>(kAnyNode, {destination}, [&](const Envelope& envelope) {
      count += is_large(envelope) ? 1 : 0;
      return !is_large(envelope);
    });
    wait_until([&] { return count > 0; });
    run_for(300ms);
    remove_rule(rule);
    return count;
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.engine.spill_page_count = kEntryBytes;
  }

  TreeId tree_ = PageId::kNone;
};

TEST_F(LargeEntryTest, OutcomeTimeoutGrowsWithTheEntry) {
  const RuleId slow_writes = hold<LogStatusReport>(kAnyNode, kAnyNode);
  const TransactionRecord& transaction = start(kWriterA, plan_large_write());
  wait_for_message<AppendRequest>({kWriterA}, [](const AppendRequest& request) {
    return request.entry.attempts.size() > kEntryBytes;
  });
  run_for(5500ms);
  remove_rule(slow_writes);

  EXPECT_EQ(wait_for_outcome(transaction), Outcome::kCommitted);
}

TEST_F(LargeEntryTest, WriterFetchesItOnce) {
  // A writer gets no redo of the new pages of a load, so the entry must change existing pages.
  ASSERT_EQ(wait_for_outcome(start(kWriterA, plan_large_write())), Outcome::kCommitted);
  drop<ChosenEntry>({kWriterA}, {kWriterB});
  start(kWriterA, {.body = [this](RecordingTransaction& recording) {
          return write_rows(recording.get_transaction(), 'y');
        }});
  EXPECT_EQ(count_slow_replies<FetchReply>(kWriterB), 1);
}

TEST_F(LargeEntryTest, LogReplicaCopiesItOnce) {
  const NodeId lagging = get_storage_id(0);
  drop<AppendRequest>({kWriterA}, {lagging});
  // Otherwise the peers would soon drop the entry.
  drop<CheckpointReport>(kAnyNode, kAnyNode);
  start(kWriterA, plan_large_write());
  EXPECT_EQ(count_slow_replies<CopyLogReply>(lagging), 1);
}

}  // namespace
}  // namespace quorate::simulation
