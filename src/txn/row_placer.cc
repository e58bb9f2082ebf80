#include "txn/row_placer.h"

#include "base/probe.h"
#include "btree/range_comparison.h"
#include "btree/search.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

// Returns a range with every key that the leaf has in any of the three images. A leaf does not
// store the start of its key range.
KeyRange get_leaf_range(const PageAccess& access, const Page& newer_image) {
  const Page& base = *access.base_image;
  std::optional<std::string_view> begin;
  for (const Page* const image : {&base, access.image.get(), &newer_image}) {
    if (image->get_entry_count() > 0 && (!begin || image->get_key(0) < *begin)) {
      begin = image->get_key(0);
    }
  }
  KeyRange range{.begin = std::string(begin.value_or(""))};
  if (base.get_right_sibling() != PageId::kNone) range.end = base.get_high_key();
  return range;
}

}  // namespace

Result<void> RowPlacer::place_rows(PageTransaction& target) {
  PROBE("txn.placed_rows");
  conflict_.reset();
  target.inherit_start(transaction_.get_pages());
  if (target.has_writer_recovered()) {
    conflict_ = {.cause = AbortCause::kWriterRecovered};
    return make_conflict_error("a recovery of this writer");
  }
  const RowLog& log = transaction_.get_log();
  for (const PageAccess& access : first_attempt_.pages) {
    TRY(check_schema(access.tree));
    if (access.kind == RecordKind::kWrite && !access.is_private && access.base_image->is_leaf()) {
      TRY(check_written_leaf(access, target.get_view()));
    }
  }
  for (const KeyRead& read : log.reads) {
    if (read.mode == ReadMode::kSnapshot) continue;
    if (const std::optional<std::string> key = TRY(repeat_read(read, target))) {
      PROBE("txn.validated_key_changed");
      return record_conflict(read.tree,
                             TRY(find_position(target.get_view(), read.tree, *key)).page.id);
    }
  }
  TRY(confirm_plain_reads(target));
  for (const KeyWrite& write : log.writes) {
    if (write.value) {
      TRY(target.put(write.tree, write.key, *write.value));
    } else {
      TRY(target.erase(write.tree, write.key));
    }
  }
  return {};
}

Result<void> RowPlacer::check_schema(TreeId tree) {
  if (!writer_.get_pipeline().get_schema().has_changed_since(tree,
                                                             transaction_.get_schema_version()))
    return {};
  conflict_ = {.cause = AbortCause::kSchemaChanged};
  return make_conflict_error("a concurrent schema change");
}

// Of two concurrent transactions that write one leaf, at most one commits.
Result<void> RowPlacer::check_written_leaf(const PageAccess& access, ReadView& new_view) {
  if (new_view.has_version({access.page, access.base_version})) return {};
  if (!TRY(is_only_restructured(access, new_view)))
    return record_conflict(access.tree, access.page);
  return {};
}

// A lock, or a write that another one undoes, changes the version of a leaf but not its entries. So
// the entries must be equal, and each version must be explained by one split or merge.
Result<bool> RowPlacer::is_only_restructured(const PageAccess& access, ReadView& new_view) {
  const auto is_relinked_once = [](const PageHandle& leaf, PageVersion version, const Page& image) {
    return leaf.version == version + 1 &&
           (!leaf.image->is_leaf() || leaf.image->get_right_sibling() != image.get_right_sibling());
  };
  const PageHandle newer = TRY(new_view.read_page(access.page));
  if (newer.version == access.base_version) return true;
  if (!is_relinked_once(newer, access.base_version, *access.base_image)) return false;

  const KeyRange range = get_leaf_range(access, *newer.image);
  PageHandle leaf = TRY(find_position(new_view, access.tree, range.begin)).page;
  while (true) {
    if (leaf.id != access.page && leaf.version > 1) {
      // Only a merge moves entries to a leaf that existed before, and it frees their old one.
      if (!is_freed(*newer.image)) return false;
      std::string low_key;
      TRY(find_leaf_below(view_, access.tree, range.end, low_key));
      const PageHandle left =
          TRY(find_leaf_below(view_, access.tree, std::string(low_key), low_key));
      if (left.id != leaf.id || !is_relinked_once(leaf, left.version, *left.image)) return false;
    }
    const PageId next = leaf.image->get_right_sibling();
    if (next == PageId::kNone || (range.end && leaf.image->get_high_key() >= *range.end)) break;
    leaf = TRY(new_view.read_page(next));
  }
  if (TRY(find_first_difference(view_, new_view, access.tree, range))) return false;
  PROBE("txn.placed_after_restructuring");
  return true;
}

// Reads that are unchanged in target are confirmed with it. Otherwise the sync point tells whether
// the change came before the transaction or after it.
Result<void> RowPlacer::confirm_plain_reads(PageTransaction& target) {
  const FreshnessCheck& freshness = transaction_.get_pages().get_freshness();
  for (const KeyRead& read : transaction_.get_log().reads) {
    if (!freshness.is_unconfirmed()) break;
    if (read.mode != ReadMode::kSnapshot) continue;
    if (freshness.has_sync_point() || TRY(repeat_read(read, target))) {
      TRY(transaction_.confirm_execution());
    }
  }
  if (!freshness.is_unconfirmed()) target.get_freshness().set_fresh();
  return {};
}

Result<std::optional<std::string>> RowPlacer::repeat_read(const KeyRead& read,
                                                          PageTransaction& target) {
  TRY(check_schema(read.tree));
  if (!read.has_same_leaves(target.get_view())) {
    if (read.kind == KeyRead::Kind::kSharedLock) return read.range.begin;
    if (auto key = TRY(read.find_changed_key(view_, target.get_view()))) return key;
  }
  if (read.kind == KeyRead::Kind::kRange) {
    const auto cursor = target.scan(read.tree, read.range, ScanDirection::kForward, read.mode);
    while (TRY(cursor->advance())) {
    }
  } else {
    TRY(target.contains(read.tree, read.range.begin, read.mode));
  }
  return std::nullopt;
}

Failure RowPlacer::record_conflict(TreeId tree, PageId page) {
  conflict_ = {.page = page, .conflicting_slot = writer_.find_last_writer(page)};
  conflicting_tree_ = tree;
  return make_conflict_error("a concurrent update");
}

}  // namespace quorate
