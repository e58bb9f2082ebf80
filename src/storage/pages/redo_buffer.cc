#include "storage/pages/redo_buffer.h"

#include <absl/container/inlined_vector.h>
#include <absl/numeric/int128.h>

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/codec.h"

namespace quorate {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{64} << 10U;
// The encoding of a PageRevision exceeds its redo by less than this.
constexpr std::size_t kMaxRevisionOverhead = 40;

}  // namespace

void RedoBuffer::add(PageId page, const PageRevision& revision) {
  const std::size_t max_bytes = revision.redo.size() + kMaxRevisionOverhead;
  if (chunks_.empty() || chunks_.back().capacity() - chunks_.back().size() < max_bytes) {
    chunks_.emplace_back().reserve(std::max(kChunkBytes, max_bytes));
  }
  std::string& chunk = chunks_.back();
  const std::size_t offset = chunk.size();
  encode_to(chunk, revision);

  PageState& state = pages_[page];
  links_.push_back({.page = page,
                    .version = revision.version,
                    .data = chunk.data() + offset,
                    .size = static_cast<std::uint32_t>(chunk.size() - offset),
                    .previous = state.last_link});
  state.last_link = links_.size() - 1;
  // Logs are applied independently, so the versions of a page can arrive in any order.
  if (revision.version > state.version) {
    state = {revision.version, revision.origin.index, revision.origin.slot, state.last_link};
  }
  bytes_ += links_.back().size + sizeof(Link);
}

void RedoBuffer::reset(std::size_t expected_page_count) {
  pages_.reset(expected_page_count);
  links_.clear();
  chunks_.clear();
  bytes_ = 0;
}

KnownVersion RedoBuffer::get_newest_version(PageId page) const {
  const PageState* const state = pages_.find(page);
  if (state == nullptr) return {};
  return {.version = state->version, .origin = {state->origin_slot, state->origin_index}};
}

void RedoBuffer::append_history(PageId page, std::string& history) const {
  const PageState* const state = pages_.find(page);
  if (state == nullptr) return;
  // The links are collected first, so that the cache misses on their data overlap.
  absl::InlinedVector<std::string_view, 64> revisions;
  std::size_t byte_count = 0;
  for (std::uint32_t index = state->last_link; index != kNoLink; index = links_[index].previous) {
    __builtin_prefetch(links_[index].data);
    byte_count += revisions.emplace_back(links_[index].data, links_[index].size).size();
  }
  history.reserve(history.size() + byte_count);
  // The order of arrival is nearly always that of the versions, which readers then need not sort.
  std::for_each(revisions.rbegin(), revisions.rend(),
                [&](std::string_view revision) { history += revision; });
}

void RedoBuffer::copy_sorted_links(std::vector<Link>& links) const {
  const auto get_order = [](const Link& link) {
    return absl::MakeUint128(static_cast<std::uint64_t>(link.page), link.version);
  };
  links.reserve(std::bit_ceil(links_.size()));
  links.assign(links_.begin(), links_.end());
  boost::sort::pdqsort_branchless(
      links.begin(), links.end(),
      [&](const Link& left, const Link& right) { return get_order(left) < get_order(right); });
}

}  // namespace quorate
