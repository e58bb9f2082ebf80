// Damage to the page stores of real processes.

#include "base/codec.h"
#include "page/redo.h"
#include "platform/rocksdb_store.h"
#include "protocol/placement.h"
#include "storage/cluster_progress.h"
#include "storage/pages/page_database.h"
#include "storage/pages/page_keys.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/platform/real_loop.h"
#include "tests/support/file_damage.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using Path = std::filesystem::path;

constexpr auto kTimeout = std::chrono::seconds(60);

// The page store of a stopped node.
struct OfflineStore {
  explicit OfflineStore(const Path& directory)
      : store(create_rocksdb_store(loop, directory, std::size_t{8} << 20U)) {
    database.open();
    loop.run_until([&] { return database.is_open(); });
  }

  Result<void> erase_segment(SegmentId segment) {
    return await_completion<void>(loop, [&](Completion<void> completion) {
      database.erase_segment(get_first_page(segment), std::move(completion));
    });
  }

  // Empties the first page from first_page on, and keeps its version.
  Result<void> alter_page(PageId first_page) {
    const PageId page = TRY(await_completion<std::optional<PageId>>(loop, [&](auto completion) {
                          database.find_stored_page(first_page, std::move(completion));
                        })).value();
    const MaterializedPage stored = TRY(await_completion<MaterializedPage>(loop, [&](auto finish) {
      database.read_page(page, make_unbounded_snapshot(), "", std::move(finish));
    }));
    const std::string image = encode_page_image(Page());
    const auto fill = [&](KeyValueStore::Batch& batch) {
      batch.put(make_store_key(KeyKind::kPage, page),
                encode(PageRevision{stored.version, stored.origin, /*is_image=*/true, image}));
    };
    return await_completion<void>(
        loop, [&](Completion<void> completion) { store->write(fill, std::move(completion)); });
  }

  EpollEventLoop loop;
  std::unique_ptr<KeyValueStore> store;
  PageDatabase database{loop, *store};
};

class DamagedStoreTest : public ClusterTest {
 protected:
  // Stores 8 MB, which reach every segment.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterTest::SetUp());
    SqlClient client = connect_to(0);
    client.execute_checked("CREATE TABLE parcels (id integer PRIMARY KEY, label text)");
    client.execute_checked(
        "INSERT INTO parcels SELECT id, string_agg(md5(id || '/' || part), '') FROM "
        "generate_series(1, 8000) id, generate_series(1, 30) part GROUP BY id ORDER BY id");
    contents_ = read_contents(0);
    // Returns once every node has checkpointed the rows.
    ASSERT_TRUE(is_success(run_verify()));
    for (int number = 1; number <= 6; ++number) {
      stores_.push_back(cluster_.get_node(fmt::format("storage-{}", number))->data_directory /
                        "pages");
    }
  }

  std::string read_contents(int writer_index) {
    return connect_to(writer_index)
        .execute("SELECT count(*), md5(string_agg(md5(label), '' ORDER BY id)) FROM parcels");
  }

  Result<std::string> run_verify() { return cluster_.run_command("verify", {}); }

  // Restarts the cluster, and expects it to serve every row and to repair every replica.
  void expect_recovery() {
    ASSERT_TRUE(is_success(cluster_.start()));
    for (int writer_index = 0; writer_index < kWriterCount; ++writer_index) {
      EXPECT_EQ(read_contents(writer_index), contents_);
    }
    EXPECT_TRUE(is_success(
        retry_until_success(kTimeout, [&] { return run_verify().map([](const auto&) {}); })));
  }

  Result<void> wait_for_log(const std::string& node, std::string_view text) {
    const Path log = cluster_.get_directory() / "logs" / (node + ".log");
    return retry_until_success(kTimeout, [&]() -> Result<void> {
      if (TRY(read_whole_file(log)).find(text) != std::string::npos) return {};
      return make_error(ErrorCode::kInternalError, "{} has not logged \"{}\"", node, text);
    });
  }

  std::string contents_;
  std::vector<Path> stores_;
};

TEST_F(DamagedStoreTest, DifferentDamagedBlocksOnAllReplicasLoseNothing) {
  ASSERT_TRUE(is_success(cluster_.stop()));
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    const Path table = find_largest_table(stores_[index]);
    ASSERT_TRUE(is_success(flip_bit(table, 100 + std::filesystem::file_size(table) * index / 6)));
  }
  expect_recovery();
  EXPECT_TRUE(is_success(wait_for_log("storage-4", "salvaging the damaged file")));
}

TEST_F(DamagedStoreTest, CopyFromReplicasThatOmitPagesIsComplete) {
  ASSERT_TRUE(is_success(cluster_.stop()));
  for (SegmentId index = 0; index < 5; ++index) {
    ASSERT_TRUE(is_success(OfflineStore(stores_[index]).erase_segment(index + 3)));
  }
  ASSERT_TRUE(is_success(cluster_.wipe_node("storage-6")));
  expect_recovery();
}

TEST_F(DamagedStoreTest, PagesThatAllReplicasOmitFailReadsAndVerify) {
  ASSERT_TRUE(is_success(cluster_.stop()));
  for (const Path& store : stores_) {
    ASSERT_TRUE(is_success(OfflineStore(store).erase_segment(5)));
  }
  ASSERT_TRUE(is_success(cluster_.start()));

  EXPECT_EQ(read_contents(0), "ERROR XX001");
  EXPECT_EQ(connect_to(0).execute("SELECT id FROM parcels WHERE id = 1"), "1");
  const Result<std::string> verification = run_verify();
  ASSERT_FALSE(verification);
  EXPECT_THAT(verification.error()->message, HasSubstr("segment 5 is incomplete"));
}

TEST_F(DamagedStoreTest, ReplicaWithOtherContentsIsReported) {
  ASSERT_TRUE(is_success(cluster_.kill_node("storage-2")));
  const Result<std::string> incomplete = run_verify();
  ASSERT_FALSE(incomplete);
  EXPECT_THAT(incomplete.error()->message, HasSubstr("storage-2: "));

  ASSERT_TRUE(is_success(OfflineStore(stores_[1]).alter_page(get_first_page(5))));
  ASSERT_TRUE(is_success(cluster_.start()));

  const Result<std::string> verification = run_verify();
  ASSERT_FALSE(verification);
  EXPECT_THAT(verification.error()->message, HasSubstr(" on storage-2\n"));
  EXPECT_THAT(verification.error()->message, HasSubstr("the replicas of 1 of 16 segments differ"));
  EXPECT_TRUE(is_success(wait_for_log("storage-2", "differs on node")));
}

}  // namespace
}  // namespace quorate
