// Random interleavings of transactions on two writers, compared with reference_model.h. Each seed
// draws the limits at which a transaction changes its method.

#include <gtest/gtest.h>

#include "tests/simulation/transaction_limits.h"
#include "tests/support/engine/test_volume.h"
#include "tests/txn/random_statements.h"

namespace quorate::reference {
namespace {

constexpr std::size_t kClientCount = 3;
constexpr std::size_t kStepCount = 600;
constexpr std::size_t kSeedsPerTest = 10;
// Few seeds have a commit after a move, so a test continues until it has seen one.
constexpr std::size_t kMaxSeedsPerTest = 100;

struct OutcomeCounts {
  std::size_t commit_count = 0;
  std::size_t conflict_count = 0;
  // Commits that have moved to a newer snapshot after their first write.
  std::size_t moved_commit_count = 0;
};

class RandomRun {
 public:
  RandomRun(std::uint64_t seed, OutcomeCounts& counts)
      : random_(seed),
        counts_(counts),
        has_default_limits_(random_.draw_bool()),
        volume_(has_default_limits_ ? TransactionLimits() : draw_small_limits()) {
    const std::array engines = {&volume_.start_writer(0), &volume_.start_writer(1)};
    for (Client& client : clients_) {
      client.runner = random_.draw_element(engines)->create_runner();
    }
    // Each writer then learns of the other's commits only from the storage nodes.
    if (random_.draw_bool()) {
      volume_.get_cluster().add_filter([](const simulation::Envelope& envelope) {
        return envelope.get_if<ChosenEntry>() == nullptr;
      });
    }
  }

  void run_steps() {
    for (std::size_t step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      Client& client = random_.draw_element(clients_);
      const Result<void> result = caller_.run_call([&] { return run_step(client); });
      ASSERT_TRUE(result) << result.error()->message;
    }
  }

 private:
  struct Client {
    std::unique_ptr<TransactionRunner> runner;
    std::unique_ptr<Transaction> transaction;
    std::unique_ptr<ModelTransaction> model;
    std::unique_ptr<RandomStatements> statements;
  };

  // The transactions of this test are short.
  TransactionLimits draw_small_limits() {
    TransactionLimits limits = simulation::draw_transaction_limits(random_);
    limits.max_logged_read_count = random_.draw_size(4, 64);
    limits.max_buffered_write_bytes = random_.draw_size(1024, 32'768);
    return limits;
  }

  Result<void> run_step(Client& client) {
    if (!client.model) return start_transaction(client);
    const bool commits = random_.draw_bool(0.2);
    Result<void> result = commits ? client.runner->commit(std::move(client.transaction))
                                  : client.statements->run_step();
    if (result && !commits) return {};
    if (result) {
      ++counts_.commit_count;
      counts_.moved_commit_count += client.model->has_moved() ? 1 : 0;
      client.model->check_commit();
    } else {
      if (result.error()->code != ErrorCode::kSerializationFailure) return result;
      ++counts_.conflict_count;
      // On private pages, a transaction also loses to a background merge.
      EXPECT_TRUE(!has_default_limits_ || client.model->may_conflict()) << result.error()->message;
      client.model->record_failure();
      client.runner->release_turn();
    }
    client.statements.reset();
    client.model.reset();
    client.transaction.reset();
    return compare_committed_entries(*client.runner);
  }

  Result<void> start_transaction(Client& client) {
    using enum Isolation;
    const Isolation isolation =
        random_.draw_one_of({kReadCommitted, kReadCommitted, kRepeatableRead, kSerializable});
    const TransactionOptions options{.is_serializable = isolation == kSerializable,
                                     .is_read_committed = isolation == kReadCommitted,
                                     .requires_current_data = true,
                                     .is_strong = true};
    if (random_.draw_bool(0.25)) return run_one_shot(*client.runner, options, isolation);
    client.transaction = TRY(client.runner->begin(options));
    client.model = std::make_unique<ModelTransaction>(history_, isolation);
    client.statements =
        std::make_unique<RandomStatements>(random_, *client.transaction, *client.model);
    return {};
  }

  Result<void> run_one_shot(TransactionRunner& runner, const TransactionOptions& options,
                            Isolation isolation) {
    std::unique_ptr<ModelTransaction> model;
    const auto run_body = [&,
                           seed = random_.draw_bits()](Transaction& transaction) -> Result<void> {
      simulation::Random random(seed);
      model = std::make_unique<ModelTransaction>(history_, isolation);
      RandomStatements statements(random, transaction, *model);
      do {
        TRY(statements.run_step());
      } while (random.draw_bool(0.8));
      return {};
    };
    TRY(runner.run_one_shot(options, run_body));
    model->check_commit();
    return compare_committed_entries(runner);
  }

  Result<void> compare_committed_entries(TransactionRunner& runner) {
    Entries expected_entries = history_.back().entries;
    for (const auto& [key, value] : history_.back().entries) {
      expected_entries[{get_index_tree(key.tree), make_index_key(key.key, value)}] = "";
    }
    const auto reader = TRY(runner.begin({.is_strong = true, .is_single_query = true}));
    Entries entries;
    for (std::size_t index = 0; index < kTableCount; ++index) {
      for (const TreeId tree : {get_table_tree(index), get_index_tree(get_table_tree(index))}) {
        const std::size_t earlier_entry_count = entries.size();
        const auto cursor = reader->scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
        while (TRY(cursor->advance())) {
          entries[{tree, std::string(cursor->get_key())}] = cursor->get_value();
        }
        // A system tree has no root before its first write.
        if (entries.size() > earlier_entry_count) TRY(reader->verify_tree(tree, {}));
      }
    }
    EXPECT_TRUE(entries == expected_entries) << "after version " << history_.size() - 1;
    return {};
  }

  simulation::Random random_;
  OutcomeCounts& counts_;
  bool has_default_limits_;
  TestVolume volume_;
  History history_{1};
  std::array<Client, kClientCount> clients_;
  BlockingCaller caller_{volume_};
};

class ReferenceModelTest : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, ReferenceModelTest, testing::Range<std::size_t>(0, 16));

TEST_P(ReferenceModelTest, ResultsAndOutcomesAreThoseOfTheModel) {
  OutcomeCounts counts;
  for (std::size_t index = 0; index < kMaxSeedsPerTest && !HasFailure(); ++index) {
    if (index >= kSeedsPerTest && counts.moved_commit_count > 0) break;
    const std::uint64_t seed = GetParam() * kSeedsPerTest + index;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomRun(seed, counts).run_steps();
  }
  if (HasFailure()) return;
  EXPECT_GT(counts.commit_count, counts.conflict_count);
  EXPECT_GT(counts.conflict_count, 0U);
  EXPECT_GT(counts.moved_commit_count, 0U);
}

}  // namespace
}  // namespace quorate::reference
