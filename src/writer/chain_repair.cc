#include "writer/chain_repair.h"

#include "base/probe.h"
#include "page/redo.h"

namespace quorate {
namespace {

// The successors of a larger attempt abort with it, which bounds the time under the writer's lock.
constexpr std::size_t kMaxPageCount = 256;

// Returns a write of the same version as aborted, which leaves image as it is and has no redo yet.
PageAccess make_no_op_write(const PageAccess& aborted, const PageRef& image) {
  return {.page = aborted.page,
          .tree = aborted.tree,
          .base_version = aborted.base_version,
          .base_right_sibling = image->get_right_sibling(),
          .has_keyed_redo = true,
          .base_image = image,
          .image = image};
}

// Returns the first version of new_page, with the entries of leaf from separator on.
PageAccess make_right_page(const PageAccess& new_page, const Page& leaf,
                           std::string_view separator) {
  Page right = leaf;
  std::string erasures;
  for (std::size_t index = leaf.find_lower_bound(separator); index > 0; --index) {
    PageEditor(right, erasures).apply(EraseEntry{static_cast<std::uint16_t>(index - 1)});
  }
  PageAccess write{.page = new_page.page,
                   .tree = new_page.tree,
                   .is_private = true,
                   .redo = encode_page_image(right),
                   .image = create_empty_page()};
  CHECK(apply_redo(make_exclusive(write.image), write.redo));
  return write;
}

}  // namespace

void ChainRepair::record_abort(const MutableAttemptRef& attempt, const AbortReason& reason) {
  if (attempt->pages.size() > kMaxPageCount) return;
  for (const PageAccess& write : attempt->pages) {
    if (write.kind != RecordKind::kWrite) continue;
    const auto [entry, is_new] = chains_.try_emplace(write.page);
    Chain& chain = entry->second;
    if (is_new) chain.image = write.base_image;
    // A refuted speculation, or an attempt above kMaxPageCount.
    const auto is_unrecorded_abort = [&](const Predecessor& predecessor) {
      return predecessor.attempt->is_aborted() && !replacements_.contains(predecessor.write) &&
             (predecessor.write == nullptr || predecessor.write->page == write.page);
    };
    if (std::ranges::any_of(attempt->predecessors, is_unrecorded_abort)) chain.image.reset();
    // A no-op attempt would lose there too, or else keep the winner from committing.
    chain.is_lost |= !chain.image || write.page == reason.page ||
                     overwritten_pages_.contains(write.page) ||
                     (attempt->is_no_op && reason.cause != AbortCause::kPredecessorAborted);
    AbortedWrite& aborted = chain.gap.emplace_back(attempt, &write);
    if (chain.image) {
      aborted.no_op_writes.emplace_back(make_no_op_write(write, chain.image)).redo =
          encode(PageOperation(NoOperation()));
    }
    replacements_[&write] = {write.image, chain.image, chain.gap.front().write->base_version};
  }
  for (const PageAccess& write : attempt->pages) {
    if (write.kind == RecordKind::kWrite && write.changes_link())
      try_keep_split(chains_.at(write.page));
  }
}

void ChainRepair::try_keep_split(Chain& chain) {
  if (chain.is_lost || chain.gap.empty()) return;
  AbortedWrite& aborted = chain.gap.back();
  const Page& old_left = *aborted.write->image;
  const PageAccess* const new_page = aborted.attempt->find_access(old_left.get_right_sibling());
  // F1: the new pages of a transaction that has spilled may be freed once it has aborted.
  if (aborted.attempt->has_spilled || new_page == nullptr || !new_page->is_private ||
      !old_left.is_leaf() ||
      chain.image->get_right_sibling() != aborted.write->base_right_sibling) {
    return;
  }
  // The attempt has merged the page before the split.
  if (chain.image->get_right_sibling() != PageId::kNone &&
      old_left.get_high_key() >= chain.image->get_high_key()) {
    return;
  }
  PageAccess left = make_no_op_write(*aborted.write, chain.image);
  const std::string truncation =
      encode(PageOperation(TruncateAtKey{new_page->page, old_left.get_high_key()}));
  // See Page::has_pure_split_mark.
  left.redo = truncation + truncation;
  // The separator may need space that the aborted attempt had freed.
  if (!apply_redo(make_exclusive(left.image), left.redo)) return;
  PageAccess right = make_right_page(*new_page, *chain.image, old_left.get_high_key());

  chain.image = replacements_.at(aborted.write).new_image = left.image;
  replacements_.at(new_page).new_image = right.image;
  chains_.at(new_page->page) = {.image = right.image, .aborted_split = aborted.write};
  aborted.no_op_writes = {std::move(left), std::move(right)};
}

bool ChainRepair::can_fill_gap(const Chain& chain) const {
  return !chain.is_lost &&
         (chain.aborted_split == nullptr || can_fill_gap(chains_.at(chain.aborted_split->page)));
}

void ChainRepair::fill_gap(Chain& chain, PageVersion end_version,
                           std::vector<MutableAttemptRef>& no_ops) {
  if (const PageAccess* const split = chain.aborted_split) {
    fill_gap(chains_.at(split->page), split->base_version + 1, no_ops);
  }
  auto aborted = chain.gap.begin();
  for (; aborted != chain.gap.end() && aborted->write->base_version < end_version; ++aborted) {
    no_ops.push_back(replace_by_no_op(*aborted));
  }
  chain.gap.erase(chain.gap.begin(), aborted);
}

bool ChainRepair::has_same_reads(const Attempt& attempt) const {
  return std::ranges::all_of(attempt.predecessors, [&](const Predecessor& predecessor) {
    if (!predecessor.is_stale()) return true;
    if (predecessor.write == nullptr) return false;
    const auto replacement = replacements_.find(predecessor.write);
    if (replacement == replacements_.end()) return !predecessor.attempt->is_aborted();
    const auto& [old_image, new_image, new_version] = replacement->second;
    return new_image && predecessor.tree != PageId::kNone &&
           attempt.used_keys->are_equivalent(predecessor.tree, *old_image, *new_image);
  });
}

PageRef ChainRepair::rebuild_image(const PageAccess& write, const Chain& chain) {
  if (!write.has_keyed_redo) return nullptr;
  // A split has copied these entries to a new page.
  if (write.changes_link() && !has_same_entries(*write.base_image, *chain.image,
                                                write.image->get_high_key(), std::nullopt)) {
    PROBE("commit.split_moved_aborted_change");
    return nullptr;
  }
  PageRef image = chain.image;
  // The redo may need the space that an aborted write had freed.
  return apply_redo(make_exclusive(image), write.redo) ? image : nullptr;
}

std::optional<std::vector<MutableAttemptRef>> ChainRepair::try_keep_successor(Attempt& attempt) {
  if (!attempt.used_keys || !has_same_reads(attempt)) return std::nullopt;
  absl::InlinedVector<std::pair<PageAccess*, PageRef>, 4> new_images;
  for (PageAccess& access : attempt.pages) {
    const auto entry = chains_.find(access.page);
    if (entry == chains_.end()) continue;
    const Chain& chain = entry->second;
    if (!can_fill_gap(chain)) return std::nullopt;
    if (access.kind == RecordKind::kRead) {
      // A no-op version without a write after it would needlessly fail the page's open
      // transactions.
      if (!chain.gap.empty() || chain.aborted_split != nullptr) return std::nullopt;
    } else if (!new_images.emplace_back(&access, rebuild_image(access, chain)).second) {
      return std::nullopt;
    }
  }

  std::vector<MutableAttemptRef> no_ops;
  for (auto& [write, image] : new_images) {
    Chain& chain = chains_.at(write->page);
    fill_gap(chain, write->base_version, no_ops);
    replacements_[write] = {write->image, image, write->base_version + 1};
    undecided_.replace_images(*write, std::exchange(chain.image, image), image);
  }
  if (!new_images.empty()) attempt.increment_revision();
  update_predecessors(attempt);
  return no_ops;
}

MutableAttemptRef ChainRepair::replace_by_no_op(AbortedWrite& aborted) {
  static const auto kNoKeys = std::make_shared<const UsedKeys>();
  const PageAccess& write = *aborted.write;
  // Priority zero passes every claim. The successor's own record is subject to them.
  auto no_op = std::make_shared<Attempt>(WriteSet{.start = aborted.attempt->start,
                                                  .priority = 0,
                                                  .is_awaitable = aborted.attempt->is_awaitable,
                                                  .is_no_op = true,
                                                  .used_keys = kNoKeys});
  std::ranges::move(aborted.no_op_writes, std::back_inserter(no_op->pages));
  std::ranges::sort(no_op->pages, {}, &PageAccess::page);
  if (auto predecessor = find_predecessor(write, write.base_version)) {
    no_op->predecessors.push_back(std::move(*predecessor));
  }
  for (const PageAccess& new_write : no_op->pages) {
    undecided_.replace_write(*aborted.attempt->find_access(new_write.page), no_op, new_write);
    if (new_write.page == write.page) continue;
    PROBE("commit.kept_split");
    chains_.at(new_write.page).aborted_split = nullptr;
    aborted.attempt->add_kept_split(no_op);
  }
  return no_op;
}

std::optional<Predecessor> ChainRepair::find_predecessor(const PageAccess& page,
                                                         PageVersion max_version) const {
  for (const UndecidedAccess& access : std::views::reverse(undecided_.find_accesses(page.page))) {
    if (access.is_write && access.page->base_version < max_version &&
        !access.attempt->is_aborted()) {
      return access.make_predecessor(page.tree);
    }
  }
  return std::nullopt;
}

void ChainRepair::update_predecessors(Attempt& attempt) const {
  for (Predecessor& predecessor : std::exchange(attempt.predecessors, {})) {
    if (!predecessor.attempt->is_aborted()) {
      predecessor.revision = predecessor.attempt->get_revision();
      attempt.predecessors.push_back(std::move(predecessor));
      continue;
    }
    const PageAccess& write = *predecessor.write;
    if (auto earlier = find_predecessor(write, write.base_version + 1)) {
      attempt.predecessors.push_back(std::move(*earlier));
    }
    // W9: a rival may now commit the version number that the attempt has read.
    for (PageRead& read : attempt.speculative_reads) {
      if (read.page != write.page) continue;
      read.version = std::min(read.version, replacements_.at(&write).new_version);
    }
  }
}

}  // namespace quorate
