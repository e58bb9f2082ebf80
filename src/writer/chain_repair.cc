#include "writer/chain_repair.h"

#include "base/probe.h"
#include "page/redo.h"

namespace quorate {
namespace {

// The successors of a larger attempt abort with it, which bounds the time under the writer's lock.
constexpr std::size_t kMaxPageCount = 256;

}  // namespace

void ChainRepair::record_abort(const AttemptRef& attempt, const AbortReason& reason) {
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
    chain.is_lost |= !chain.image || write.page == reason.page || attempt->is_no_op;
    chain.gap.push_back({attempt, &write});
    replacements_[&write] = {write.image, chain.image, chain.gap.front().write->base_version};
  }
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
  if (write.image->get_right_sibling() != write.base_image->get_right_sibling() &&
      !has_same_entries(*write.base_image, *chain.image, write.image->get_high_key(),
                        std::nullopt)) {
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
    if (chain.is_lost) return std::nullopt;
    if (access.kind == RecordKind::kRead) {
      // A no-op version without a write after it would needlessly fail the page's open
      // transactions.
      if (!chain.gap.empty()) return std::nullopt;
    } else if (!new_images.emplace_back(&access, rebuild_image(access, chain)).second) {
      return std::nullopt;
    }
  }

  std::vector<MutableAttemptRef> no_ops;
  for (auto& [write, image] : new_images) {
    Chain& chain = chains_.at(write->page);
    for (const AbortedWrite& aborted : std::exchange(chain.gap, {})) {
      no_ops.push_back(replace_by_no_op(aborted, chain.image));
    }
    replacements_[write] = {write->image, image, write->base_version + 1};
    undecided_.replace_images(*write, std::exchange(chain.image, image), image);
  }
  if (!new_images.empty()) attempt.increment_revision();
  update_predecessors(attempt);
  return no_ops;
}

MutableAttemptRef ChainRepair::replace_by_no_op(const AbortedWrite& aborted, const PageRef& image) {
  static const auto kNoKeys = std::make_shared<const UsedKeys>();
  const PageAccess& write = *aborted.write;
  // Priority zero passes every claim. The successor's own record is subject to them.
  auto no_op = std::make_shared<Attempt>(WriteSet{.start = aborted.attempt->start,
                                                  .priority = 0,
                                                  .is_awaitable = aborted.attempt->is_awaitable,
                                                  .is_no_op = true,
                                                  .used_keys = kNoKeys});
  no_op->pages.push_back({.page = write.page,
                          .tree = write.tree,
                          .base_version = write.base_version,
                          .base_right_sibling = image->get_right_sibling(),
                          .has_keyed_redo = true,
                          .base_image = image,
                          .redo = encode(PageOperation(NoOperation())),
                          .image = image});
  if (auto predecessor = find_predecessor(write, write.base_version)) {
    no_op->predecessors.push_back(std::move(*predecessor));
  }
  undecided_.replace_write(write, no_op);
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
