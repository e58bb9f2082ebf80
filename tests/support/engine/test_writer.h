#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "txn/transaction_manager.h"

namespace quorate {

class TestVolume;

// The production Engine on a simulated cluster, for tests of the SQL layer. A call blocks and runs
// the cluster where the Engine would suspend, so it takes no time on the caller's event loop, and
// only a hook can suspend.
class TestWriter final : public TransactionManager {
 public:
  static constexpr std::uint8_t kLastSlot = 7;

  // Creates the first writer of a new volume.
  TestWriter();
  // Creates another writer of the volume of peer.
  TestWriter(const TestWriter& peer, std::uint8_t slot);
  TestWriter(const TestWriter&) = delete;
  TestWriter& operator=(const TestWriter&) = delete;
  ~TestWriter() override;

  std::unique_ptr<TransactionRunner> create_runner() override;
  [[nodiscard]] bool is_available() const override {
    return !is_unavailable && engine_.is_available();
  }
  [[nodiscard]] bool can_commit() const override { return !is_unavailable && engine_.can_commit(); }
  [[nodiscard]] bool has_write_quorums(std::uint8_t slot, TreeId tree) const override {
    return engine_.has_write_quorums(slot, tree);
  }
  [[nodiscard]] WriterEpoch get_writer_epoch() const override { return engine_.get_writer_epoch(); }
  [[nodiscard]] bool has_ended(WriterEpoch writer_epoch) const override {
    return engine_.has_ended(writer_epoch);
  }
  [[nodiscard]] std::vector<HotPage> get_hot_pages(std::size_t max_count) const override {
    return hot_pages.empty() ? engine_.get_hot_pages(max_count) : hot_pages;
  }
  [[nodiscard]] std::chrono::microseconds get_cache_lag() const override {
    return engine_.get_cache_lag();
  }

  // Makes storage close this writer's epoch. Transactions that are open can no longer commit.
  void end_epoch();

  // Returns the number of entries in all trees that have not been dropped. Like written_key_count,
  // it omits kCatalogChangeTree, whose size is bounded.
  [[nodiscard]] std::size_t count_entries() const;

  // Gives every entry of every tree a leaf of its own. The Engine detects conflicts by page, so
  // without this, transactions on different rows of a small table conflict.
  void split_leaves();

  [[nodiscard]] TestVolume& get_volume() const { return *volume_; }

  // Makes transactions fail to start, with kUnavailable.
  bool is_unavailable = false;
  // Makes each commit return only when the other writers have applied it.
  bool waits_for_replication = true;
  // Replaces the Engine's hot pages, unless empty.
  std::vector<HotPage> hot_pages;
  // The number of coming commits with writes that lose a conflict to another transaction.
  std::uint32_t forced_conflict_count = 0;
  // Makes the next commit fail as if it had used up its retries.
  bool fails_next_commit = false;
  // Makes every one-shot body run twice, the first time without effect.
  bool repeats_one_shot_bodies = false;
  // Called before each one-shot transaction starts.
  std::function<void()> before_transaction;
  // Called after each interactive transaction has taken its snapshot.
  std::function<void()> after_begin;
  // Called before each commit with writes is validated. It may run other transactions.
  std::function<void()> before_commit;
  // Called by Transaction::check_for_interrupt. It may suspend.
  std::function<void()> on_interrupt_check;

  // The numbers of calls of run_one_shot, of calls of begin, and of keys in committed writes.
  std::uint64_t one_shot_count = 0;
  std::uint64_t interactive_count = 0;
  std::uint64_t written_key_count = 0;

 private:
  std::shared_ptr<TestVolume> volume_;
  TransactionManager& engine_;
};

}  // namespace quorate
