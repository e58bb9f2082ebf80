#include "sql/catalog/change_buffer.h"

#include "base/probe.h"
#include "txn/feed/feed_format.h"

namespace quorate {
namespace {

// Three entries fill a leaf as far as Transaction::append_entries does.
constexpr std::size_t kChunkBytes = 2400;

}  // namespace

Result<void> ChangeBuffer::append_change(Transaction& transaction, std::string_view change) {
  if (!state.bytes) state.bytes = std::make_shared<std::string>();
  state.bytes->resize(state.size);
  encode_to(*state.bytes, change);
  state.size = state.bytes->size();
  if (state.size <= max_memory_bytes) return {};

  PROBE("feed.moved_changes_to_tree");
  if (state.tree == PageId::kNone) state.tree = TRY(transaction.create_tree());
  for (std::size_t offset = 0; offset < state.size; offset += kChunkBytes) {
    const std::string key = make_number_key(state.tree_bytes + offset);
    const std::array<std::string_view, 1> keys{key};
    const std::array values{std::string_view(*state.bytes).substr(offset, kChunkBytes)};
    TRY(transaction.append_entries(state.tree, keys, values));
  }
  // A savepoint may still refer to the old bytes.
  state = {.tree = state.tree, .tree_bytes = state.tree_bytes + state.size};
  return {};
}

void ChangeBuffer::finish_record(Transaction& transaction, std::int64_t commit_time) {
  const State changes = std::exchange(state, {});
  auto record = std::make_shared<ChangeRecord>(
      ChangeRecord{commit_time, changes.tree, changes.tree_bytes, {}});
  if (changes.bytes) record->bytes = std::move(*changes.bytes);
  record->bytes.resize(changes.size);
  transaction.set_change_record(std::move(record));
}

}  // namespace quorate
