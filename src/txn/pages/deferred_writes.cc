#include "txn/pages/deferred_writes.h"

#include "base/check.h"

namespace quorate {
namespace {

// Each savepoint may retain a batch.
constexpr std::size_t kMaxSavepointCount = 8;
// The lists of trees are searched linearly.
constexpr std::size_t kMaxTreeCount = 64;

}  // namespace

bool DeferredWrites::try_defer(TreeId tree, std::string_view key,
                               std::optional<std::string_view> value) {
  if (++call_count_ <= limits_.immediate_write_count || savepoints_.size() > kMaxSavepointCount)
    return false;
  if (!has_writes(tree)) {
    if (excluded_trees_.size() > kMaxTreeCount || std::ranges::count(excluded_trees_, tree) > 0) {
      return false;
    }
    if (!batch_) batch_ = std::make_shared<Batch>();
    batch_->trees.push_back(tree);
  }
  batch_->writes.add_write(tree, key, value);
  return true;
}

bool DeferredWrites::is_full() const {
  return batch_ && (batch_->writes.get_bytes() >= limits_.max_deferred_write_bytes ||
                    batch_->trees.size() >= kMaxTreeCount);
}

std::shared_ptr<const RowBuffer> DeferredWrites::take_writes() {
  const std::shared_ptr<Batch> batch = std::exchange(batch_, nullptr);
  CHECK(batch);
  return {batch, &batch->writes};
}

void DeferredWrites::discard_writes() {
  batch_.reset();
  savepoints_.clear();
}

void DeferredWrites::create_savepoint() {
  savepoints_.push_back({batch_, batch_ ? batch_->writes.get_write_count() : 0});
}

void DeferredWrites::roll_back_to(SavepointId savepoint) {
  savepoints_.resize(static_cast<std::size_t>(savepoint) + 1);
  batch_ = savepoints_.back().batch;
  if (batch_) batch_->writes.roll_back_to(savepoints_.back().write_count);
}

void DeferredWrites::release_savepoint(SavepointId savepoint) {
  savepoints_.resize(static_cast<std::size_t>(savepoint));
}

}  // namespace quorate
