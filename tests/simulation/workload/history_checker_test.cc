// Each check must be able to fail, so each gets a minimal history that violates it.

#include "tests/simulation/workload/history_checker.h"

#include <gmock/gmock.h>

#include "tests/simulation/runtime/scheduler.h"

namespace quorate::simulation {
namespace {

using testing::HasSubstr;

constexpr RegisterId kX = 0;
constexpr RegisterId kY = 1;
constexpr RegisterId kSchema = 2;
constexpr RegisterId kRelation = 3;
constexpr ReadMode kValidated = ReadMode::kValidated;

class HistoryCheckerTest : public testing::Test {
 protected:
  // Adds a committed one-shot transaction of a new client, after all earlier ones.
  TransactionRecord& add_transaction(std::vector<Read> reads) {
    history_.executions.push_back({.transaction = history_.transactions.size(),
                                   .schema_version = history_.executions.size(),
                                   .reads = std::move(reads)});
    time_ += 10ms;
    return history_.transactions.emplace_back(
        TransactionRecord{.client = history_.transactions.size(),
                          .is_one_shot = true,
                          .start_time = time_,
                          .end_time = time_ + 1ms,
                          .outcome = Outcome::kCommitted,
                          .last_execution = history_.executions.size() - 1});
  }

  // Makes the last transaction write a register that it has read.
  VersionId add_write(RegisterId id) {
    Execution& execution = history_.executions.back();
    execution.writes.push_back(history_.versions.size());
    history_.versions.push_back(
        {.register_id = id,
         .writer = history_.executions.size() - 1,
         .predecessor = std::ranges::find(execution.reads, id, &Read::register_id)->version});
    return execution.writes.back();
  }

  VersionId add_first_write(RegisterId id) {
    add_transaction({{id}});
    return add_write(id);
  }

  // Registers that are not in final_versions end in their initial version.
  std::string find_violation(const std::vector<VersionId>& final_versions) {
    std::vector<Read> reads = {{kX}, {kY}, {kSchema}, {kRelation}};
    for (const VersionId version : final_versions) {
      reads[history_.versions[version].register_id].version = version;
    }
    add_transaction(std::move(reads));
    const Dataset dataset = {.registers{4}, .schema = kSchema, .relation = kRelation};
    const Result<void> result = check_history(dataset, history_, history_.executions.size() - 1);
    return result ? "" : result.error()->message;
  }

  History history_;
  Time time_{};
};

TEST_F(HistoryCheckerTest, AcceptsWriteSkewAndStaleReadsWithinTheBound) {
  add_transaction({{kX}, {kY}});
  const VersionId x = add_write(kX);
  add_transaction({{kX}, {kY}});
  const VersionId y = add_write(kY);
  add_transaction({{kX}, {kY, y}});
  EXPECT_EQ(find_violation({x, y}), "");
}

TEST_F(HistoryCheckerTest, AcceptsEitherResultOfAnUnknownOutcome) {
  const VersionId x = add_first_write(kX);
  add_first_write(kY);
  history_.transactions[0].outcome = history_.transactions[1].outcome = Outcome::kUnknown;
  EXPECT_EQ(find_violation({x}), "");
}

TEST_F(HistoryCheckerTest, RejectsLostUpdate) {
  add_first_write(kX);
  EXPECT_THAT(find_violation({add_first_write(kX)}), HasSubstr("was lost"));
}

TEST_F(HistoryCheckerTest, RejectsPartialCommit) {
  add_transaction({{kX}, {kY}}).outcome = Outcome::kUnknown;
  add_write(kX);
  EXPECT_THAT(find_violation({add_write(kY)}), HasSubstr("was lost"));
}

TEST_F(HistoryCheckerTest, RejectsCommitOfFailedTransaction) {
  add_transaction({{kX}}).outcome = Outcome::kFailed;
  EXPECT_THAT(find_violation({add_write(kX)}), HasSubstr("although it failed"));
}

TEST_F(HistoryCheckerTest, RejectsDoubleCommit) {
  const VersionId first = add_first_write(kX);
  add_transaction({{kX, first}});
  history_.executions[0].transaction = 1;
  EXPECT_THAT(find_violation({add_write(kX)}), HasSubstr("re-executed"));
}

TEST_F(HistoryCheckerTest, RejectsErrorComputedFromUncommittedVersion) {
  add_transaction({{kX}}).outcome = Outcome::kFailed;
  add_transaction({{kX, add_write(kX)}}).outcome = Outcome::kRolledBack;
  EXPECT_THAT(find_violation({}), HasSubstr("read of uncommitted version"));
}

TEST_F(HistoryCheckerTest, RejectsAnomalyInResults) {
  add_transaction({});
  history_.executions.back().anomaly = "row 1 is missing";
  EXPECT_THAT(find_violation({}), HasSubstr("row 1 is missing"));
}

TEST_F(HistoryCheckerTest, RejectsEffectWithoutItsCause) {
  const VersionId x = add_first_write(kX);
  add_transaction({{kX, x}, {kY}});
  const VersionId y = add_write(kY);
  add_transaction({{kX}, {kY, y}});
  EXPECT_THAT(find_violation({x, y}), HasSubstr("causal visibility"));
}

TEST_F(HistoryCheckerTest, RejectsWriteSkewOfValidatedReads) {
  add_transaction({{kX}, {kY, kInitialVersion, kValidated}});
  const VersionId x = add_write(kX);
  add_transaction({{kX, kInitialVersion, kValidated}, {kY}});
  EXPECT_THAT(find_violation({x, add_write(kY)}), HasSubstr("dependency cycle"));
}

TEST_F(HistoryCheckerTest, RejectsWriteSkewUnderOneLock) {
  const std::vector<Read> reads = {{kRelation, kInitialVersion, ReadMode::kExclusive}, {kX}, {kY}};
  add_transaction(reads);
  const VersionId x = add_write(kX);
  add_transaction(reads);
  EXPECT_THAT(find_violation({x, add_write(kY)}), HasSubstr("dependency cycle"));
}

TEST_F(HistoryCheckerTest, RejectsPhantomInValidatedRange) {
  add_transaction({{kX}, {kY}});
  history_.executions.back().range_reads.push_back({{kY}, 0, 1});
  const VersionId x = add_write(kX);
  add_transaction({{kX, kInitialVersion, kValidated}, {kY}});
  const VersionId manifest = add_write(kY);
  history_.versions[manifest].content.rows = {{1, kMinValueBytes}};
  EXPECT_THAT(find_violation({x, manifest}), HasSubstr("dependency cycle"));
}

TEST_F(HistoryCheckerTest, RejectsStaleReadAfterOneSecond) {
  const VersionId x = add_first_write(kX);
  time_ += 1s;
  add_transaction({{kX}});
  EXPECT_THAT(find_violation({x}), HasSubstr("staleness bound"));
}

TEST_F(HistoryCheckerTest, RejectsStaleStrongRead) {
  const VersionId x = add_first_write(kX);
  add_transaction({{kX}}).options.is_strong = true;
  EXPECT_THAT(find_violation({x}), HasSubstr("strong read"));
}

TEST_F(HistoryCheckerTest, RejectsSessionThatMissesItsOwnWrite) {
  const VersionId x = add_first_write(kX);
  add_transaction({{kX}}).client = 0;
  EXPECT_THAT(find_violation({x}), HasSubstr("read-your-writes"));
}

TEST_F(HistoryCheckerTest, RejectsMissingCommitOfEndedEpoch) {
  const VersionId x = add_first_write(kX);
  add_transaction({{kX}}).ended_epoch = WriterEpoch();
  EXPECT_THAT(find_violation({x}), HasSubstr("has_ended"));
}

TEST_F(HistoryCheckerTest, RejectsWriteUnderReplacedSchema) {
  const VersionId schema = add_first_write(kSchema);
  add_transaction({{kSchema}, {kRelation}});
  EXPECT_THAT(find_violation({schema, add_write(kRelation)}), HasSubstr("had been replaced"));
}

TEST_F(HistoryCheckerTest, RejectsBackfillThatMissesWriteUnderOldSchema) {
  add_transaction({{kSchema}, {kRelation}});
  const VersionId row = add_write(kRelation);
  const VersionId schema = add_first_write(kSchema);
  add_transaction({{kRelation}}).client = 1;
  EXPECT_THAT(find_violation({schema, row}), HasSubstr("schema barrier"));
}

TEST_F(HistoryCheckerTest, RejectsTwoSchemasWithOneSchemaVersion) {
  const VersionId schema = add_first_write(kSchema);
  add_transaction({{kSchema, schema}});
  history_.executions.back().schema_version = 0;
  EXPECT_THAT(find_violation({schema}), HasSubstr("schema version 0"));
}

}  // namespace
}  // namespace quorate::simulation
