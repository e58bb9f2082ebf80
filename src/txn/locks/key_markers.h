#pragma once

// A placement compares only the presence of a key that was validated by contains. That misses a
// lock on the key, and its removal and reinsertion. So these also change a marker, which the
// placement compares if the leaf of the key has changed. The keys of one tree share markers by a
// hash. See also marker_notices.h.

#include "btree/page_source.h"
#include "txn/maintenance/maintenance_queue.h"
#include "txn/transaction.h"

namespace quorate {

[[nodiscard]] TreeKey locate_marker(TreeId tree, std::string_view key);
[[nodiscard]] bool is_marker_tree(TreeId tree);

// Makes transaction conflict with the open ones that have validated the presence of key. It must
// also write the leaf of key. No earlier call may have had the same unique_value.
Result<void> change_key_marker(Transaction& transaction, TreeId tree, std::string_view key,
                               std::string_view unique_value);

Result<bool> has_key_marker_changed(TreeReader& view, TreeReader& later_view,
                                    const TreeKey& marker);

// Erases the markers of a tree that has been dropped.
Result<void> erase_key_markers(Transaction& transaction, TreeId tree);

}  // namespace quorate
