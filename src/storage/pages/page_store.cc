#include "storage/pages/page_store.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace quorate {
namespace {

// Multiples of StorageOptions::checkpoint_bytes.
constexpr std::size_t kMaxBufferFactor = 4;

}  // namespace

PageStore::PageStore(NodeContext& context, const StorageOptions& options, PageDatabase& database)
    : context_(context),
      options_(options),
      database_(database),
      floor_(get_indexes(database.get_checkpoint().logs)),
      next_floor_(floor_),
      next_checkpoint_time_(context.get_time()),
      last_checkpoint_time_(context.get_time()),
      written_copies_(database.get_initial_copies()) {}

KnownVersion PageStore::get_newest_version(PageId page) const {
  return std::ranges::max(active_->get_newest_version(page), previous_->get_newest_version(page),
                          {}, &KnownVersion::version);
}

void PageStore::raise_floor(EntryId entry) {
  floor_[entry.slot] = entry.index;
  next_floor_[entry.slot] = entry.index;
}

bool PageStore::is_full() const {
  return active_->get_bytes() > kMaxBufferFactor * options_.checkpoint_bytes;
}

void PageStore::checkpoint_if_due(const Snapshot& applied,
                                  absl::FunctionRef<Checkpoint()> make_checkpoint,
                                  const std::vector<CopyProgress>& copies, bool is_urgent) {
  const MonotonicTime now = context_.get_time();
  const bool is_retry = write_start_time_.has_value();
  const bool has_copied = copies != written_copies_;
  is_urgent |= has_copied && now >= last_checkpoint_time_ + options_.checkpoint_interval / 2;
  const bool is_due =
      now >= next_checkpoint_time_ || (!is_retry && (is_urgent || is_checkpoint_size_reached()));
  if (is_writing_ || !is_due || !database_.is_open()) return;
  // The random part keeps the replicas from checkpointing in step.
  const Duration interval = options_.checkpoint_interval;
  next_checkpoint_time_ =
      now + interval / 2 + Duration(context_.get_loop().generate_random() % interval.count());

  // A new checkpoint would also cover active_, which a retry does not write.
  const Checkpoint checkpoint = is_retry ? database_.get_checkpoint() : make_checkpoint();
  if (!is_retry) {
    if (active_->get_page_count() == 0 && checkpoint == database_.get_checkpoint() &&
        !database_.has_unlisted_versions() && !has_copied) {
      return;
    }
    previous_->reset(active_->get_page_count());
    std::swap(previous_, active_);
    floor_ = std::exchange(next_floor_, applied);
    write_start_time_ = now;
    previous_bound_ = {applied, std::ranges::max(get_positions(checkpoint.logs)).epoch};
  } else {
    database_.raise_page_bound(previous_bound_);
  }
  is_writing_ = true;
  last_checkpoint_time_ = now;
  // A copy can rely on the redo of a backfill, which may be in active_.
  written_copies_ = is_retry ? std::vector<CopyProgress>() : copies;
  const auto finish = [this](const Result<void>& result) {
    is_writing_ = false;
    if (result) {
      write_start_time_.reset();
    } else {
      PROBE("pages.checkpoint_failed");
      spdlog::warn("checkpoint failed: {}", result.error()->message);
    }
  };
  database_.write_checkpoint(previous_, checkpoint, finish, written_copies_);
}

void PageStore::read_page(PageId page, const Snapshot& snapshot, std::string copied,
                          Completion<MaterializedPage> completion) {
  // Copied first, because the buffers may be written and dropped during the read.
  std::string buffered = std::move(copied);
  previous_->append_history(page, buffered);
  active_->append_history(page, buffered);
  database_.read_page(page, snapshot, std::move(buffered), std::move(completion));
}

}  // namespace quorate
