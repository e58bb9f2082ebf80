#include "storage/page_history.h"

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "page/redo.h"

namespace quorate {
namespace {

// About as many small updates as have the size of an image.
constexpr PageVersion kVersionsPerImage = 256;

// This many versions stay on each side of a retained snapshot, for the page loads and digests that
// read just beside one.
constexpr std::size_t kMarginVersionCount = 1024;
constexpr std::size_t kMaxSeriesVersionCount = 4 * kMarginVersionCount;

using Revisions = std::span<const PageRevision>;

// Returns one revision per version, in ascending order, preferring images.
Result<std::vector<PageRevision>> decode_revisions(std::span<const std::string_view> histories) {
  std::vector<PageRevision> revisions;
  for (const std::string_view history : histories) {
    if (!for_each_revision(history, [&](const PageRevision& next) { revisions.push_back(next); })) {
      return make_error(ErrorCode::kDataCorrupted, "invalid page revision");
    }
  }
  // A long history is mostly the output of an earlier compaction, which is sorted.
  const auto get_order = [](const PageRevision& revision) {
    return std::pair(revision.version, !revision.is_image);
  };
  const auto unsorted = std::ranges::is_sorted_until(revisions, {}, get_order);
  if (unsorted != revisions.end()) {
    std::ranges::sort(unsorted, revisions.end(), {}, get_order);
    std::vector<PageRevision> merged(revisions.size());
    std::ranges::merge(revisions.begin(), unsorted, unsorted, revisions.end(), merged.begin(), {},
                       get_order, get_order);
    revisions = std::move(merged);
  }
  revisions.erase(std::ranges::unique(revisions, {}, &PageRevision::version).begin(),
                  revisions.end());
  return revisions;
}

// The indexes of the revisions that build the latest version in a snapshot from nothing.
struct Chain {
  std::size_t begin = 0;
  std::size_t end = 0;
  PageVersion version = 0;
};

Chain find_chain(Revisions revisions, const Snapshot& snapshot) {
  Chain chain;
  for (std::size_t index = 0; index < revisions.size(); ++index) {
    const PageRevision& revision = revisions[index];
    if (!snapshot.includes(revision.origin)) continue;
    if (revision.is_image) {
      chain = {.begin = index, .end = index + 1, .version = revision.version};
    } else if (revision.version == chain.version + 1) {
      chain = {.begin = chain.begin, .end = index + 1, .version = revision.version};
    }
  }
  return chain;
}

Result<MaterializedPage> build_page(Revisions revisions, Chain chain) {
  MaterializedPage result{.version = chain.version};
  if (chain.end > 0) result.origin = revisions[chain.end - 1].origin;
  if (chain.end == chain.begin + 1) {
    result.image = revisions[chain.begin].redo;
    return result;
  }
  Page page;
  for (const PageRevision& revision : revisions.subspan(chain.begin, chain.end - chain.begin)) {
    TRY(apply_redo(page, revision.redo));
  }
  result.image = encode_page_image(page);
  return result;
}

Result<void> append_image(Revisions revisions, Chain chain, std::string& history) {
  const MaterializedPage page = TRY(build_page(revisions, chain));
  encode_to(
      history,
      PageRevision{
          .version = page.version, .origin = page.origin, .is_image = true, .redo = page.image});
  return {};
}

void append_revisions(Revisions revisions, std::string& history) {
  for (const PageRevision& revision : revisions) {
    encode_to(history, revision);
  }
}

// Returns where the chains of the pinned snapshots and of the recent one end, in ascending order.
std::vector<std::size_t> find_retained_ends(Revisions revisions,
                                            const RetainedSnapshots& retained) {
  std::vector<std::size_t> ends = {find_chain(revisions, retained.recent).end};
  for (const Snapshot& snapshot : retained.pinned) {
    ends.push_back(std::min(ends.front(), find_chain(revisions, snapshot).end));
  }
  std::ranges::sort(ends);
  return ends;
}

Result<std::string> try_compact(std::span<const std::string_view> histories,
                                const RetainedSnapshots& retained) {
  const std::vector<PageRevision> decoded = TRY(decode_revisions(histories));
  const Revisions revisions = decoded;
  const Chain base = find_chain(revisions, retained.horizon);
  std::string history;
  if (base.end > 0) TRY(append_image(revisions, base, history));
  std::size_t next_index = base.end;
  if (revisions.size() > base.end + kMaxSeriesVersionCount) {
    std::size_t series_begin = base.end;
    for (const std::size_t end : find_retained_ends(revisions, retained)) {
      if (end > series_begin + kMaxSeriesVersionCount) {
        const Chain chain = find_chain(revisions.first(end - kMarginVersionCount), retained.recent);
        const std::size_t margin_end = series_begin + kMarginVersionCount;
        append_revisions(revisions.first(margin_end).subspan(next_index), history);
        if (chain.end > margin_end) TRY(append_image(revisions, chain, history));
        next_index = std::max(chain.end, margin_end);
      }
      series_begin = std::max(series_begin, end);
    }
  }
  append_revisions(revisions.subspan(next_index), history);
  return history;
}

// Returns the histories after the last that does not decode, if they need no earlier version.
std::span<const std::string_view> find_replacement(std::span<const std::string_view> histories) {
  bool has_base = false;
  for (std::size_t count = 0; count < histories.size(); ++count) {
    const bool is_replaced = has_base;
    if (!for_each_revision(histories[histories.size() - 1 - count], [&](const PageRevision& next) {
          has_base = has_base || next.is_image || next.version == 1;
        })) {
      return histories.last(is_replaced ? count : 0);
    }
  }
  return {};
}

}  // namespace

Result<MaterializedPage> materialize_page(std::string_view history, const Snapshot& snapshot) {
  const std::vector<PageRevision> revisions = TRY(decode_revisions({&history, 1}));
  const Chain chain = find_chain(revisions, snapshot);
  // A later image may have replaced the snapshot's version, unless the chain's successor is still
  // here. Any other gap is a revision from a log that is applied beyond the snapshot only in part.
  const Revisions later = Revisions(revisions).subspan(chain.end);
  if (std::ranges::any_of(later, &PageRevision::is_image) &&
      later.front().version != chain.version + 1) {
    return make_error(ErrorCode::kSnapshotTooOld, "version {} has been collected",
                      chain.version + 1);
  }
  return build_page(revisions, chain);
}

std::string compact_histories(std::span<const std::string_view> histories,
                              const RetainedSnapshots& retained) {
  Result<std::string> history = try_compact(histories, retained);
  if (history) return std::move(*history);
  if (const auto replacement = find_replacement(histories); !replacement.empty()) {
    histories = replacement;
  }
  std::string concatenation;
  for (const std::string_view part : histories) {
    concatenation += part;
  }
  return concatenation;
}

bool needs_new_image(PageVersion version) {
  return version % kVersionsPerImage == 0;
}

Result<std::string> select_revisions(std::string_view history, const Snapshot& snapshot) {
  Result<MaterializedPage> page = materialize_page(history, snapshot);
  // Damage is left for a reader to detect.
  if (!page && page.error()->code == ErrorCode::kSnapshotTooOld) TRY(std::move(page));
  std::string selected;
  const bool is_valid = for_each_revision(history, [&](const PageRevision& revision) {
    if (snapshot.includes(revision.origin)) encode_to(selected, revision);
  });
  return is_valid ? selected : std::string(history);
}

bool has_changed_since(std::string_view history, const Snapshot& snapshot) {
  bool has_changed = false;
  const bool is_valid = for_each_revision(history, [&](const PageRevision& revision) {
    has_changed = has_changed || !snapshot.includes(revision.origin);
  });
  return has_changed || !is_valid;
}

}  // namespace quorate
