// A replica may collect by the holds of other writers only if the reader's own hold has expired.

#include "tests/simulation/cluster/page_oracle.h"

#include <gtest/gtest.h>

#include "tests/simulation/cluster/simulated_cluster.h"

namespace quorate::simulation {
namespace {

constexpr Duration kSilenceTimeout = 500ms;
constexpr Slot kReaderSlot = 0;
constexpr Slot kOtherSlot = 1;
constexpr NodeId kReplica = get_storage_id(0);
constexpr NodeId kOtherReplica = get_storage_id(1);
constexpr auto kExpectedFailure = "that no writer has released";

class PageOracleDeathTest : public testing::Test {
 protected:
  PageOracleDeathTest() {
    oracle_.record_start(kReplica);
    oracle_.record_start(kOtherReplica);
    header_.position.index = 1;
    oracle_.record_commit(kOtherSlot, header_, {});
  }

  void list_later_snapshot() {
    Snapshot later;
    later.indexes.at(kOtherSlot) = 1;
    oracle_.record_hold(get_writer_id(kOtherSlot),
                        {.slot = kOtherSlot, .later_snapshots = {later}});
  }

  void deliver_heartbeat(Duration delay) {
    scheduler_.run_for(delay);
    oracle_.record_delivery(kReplica, Heartbeat{.slot = kReaderSlot});
  }

  void copy_page(PageId page) {
    oracle_.record_copy(kOtherReplica, kReplica, {.pages = {{.page = page}}});
  }

  void refuse_read(NodeId replica) {
    oracle_.record_request(get_writer_id(kReaderSlot), {});
    oracle_.record_reply(replica, get_writer_id(kReaderSlot),
                         {.status = PageReplyStatus::kSnapshotTooOld});
  }

 private:
  Scheduler scheduler_;
  EntryHeader header_;
  PageOracle oracle_{scheduler_, kSilenceTimeout};
};

TEST_F(PageOracleDeathTest, HoldExpiresOnlyAtAReplicaWithoutHeartbeats) {
  list_later_snapshot();
  deliver_heartbeat(kSilenceTimeout - 1ms);
  deliver_heartbeat(kSilenceTimeout - 1ms);
  refuse_read(kOtherReplica);
  EXPECT_DEATH(refuse_read(kReplica), kExpectedFailure);
  deliver_heartbeat(kSilenceTimeout);
  deliver_heartbeat(1ms);
  refuse_read(kReplica);
}

TEST_F(PageOracleDeathTest, CopyOfAPageCarriesTheExpiryAtItsSource) {
  list_later_snapshot();
  deliver_heartbeat(kSilenceTimeout - 1ms);
  copy_page(PageId());
  deliver_heartbeat(kSilenceTimeout - 1ms);
  copy_page(PageId{1});
  EXPECT_DEATH(refuse_read(kReplica), kExpectedFailure);
  copy_page(PageId());
  refuse_read(kReplica);
}

TEST_F(PageOracleDeathTest, ExpiryReleasesNothingThatIsListedAfterTheNextHeartbeat) {
  deliver_heartbeat(kSilenceTimeout);
  list_later_snapshot();
  EXPECT_DEATH(refuse_read(kReplica), kExpectedFailure);
}

}  // namespace
}  // namespace quorate::simulation
