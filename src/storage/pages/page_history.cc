#include "storage/pages/page_history.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <vector>

#include "base/codec.h"
#include "page/redo.h"

namespace quorate {
namespace {

// About as many small updates as have the size of an image.
constexpr PageVersion kVersionsPerImage = 256;

using Revisions = std::span<const PageRevision>;

// Replaces the redo of a revision of which only the origin is needed (S7). A later image always
// accompanies such a stub. This is no valid operation, so it cannot be applied by mistake.
constexpr std::string_view kStubRedo = "\x7f";

bool is_stub(const PageRevision& revision) {
  return revision.redo == kStubRedo;
}

// Returns one revision per version, in ascending order. It prefers images, and takes stubs last.
Result<std::vector<PageRevision>> decode_revisions(std::span<const std::string_view> histories) {
  std::vector<PageRevision> revisions;
  for (const std::string_view history : histories) {
    if (!for_each_revision(history, [&](const PageRevision& next) { revisions.push_back(next); })) {
      return make_error(ErrorCode::kDataCorrupted, "invalid page revision");
    }
  }
  // A long history is mostly the output of an earlier compaction, which is sorted.
  const auto get_order = [](const PageRevision& revision) {
    return std::tuple(revision.version, !revision.is_image, is_stub(revision));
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
    if (!snapshot.includes(revision.origin) || is_stub(revision)) continue;
    if (revision.is_image) {
      chain = {.begin = index, .end = index + 1, .version = revision.version};
    } else if (revision.version == chain.version + 1) {
      chain = {.begin = chain.begin, .end = index + 1, .version = revision.version};
    }
  }
  return chain;
}

bool starts_with_format(std::string_view redo) {
  PageOperation operation;
  return Decoder(redo).read(operation) && std::holds_alternative<FormatPage>(operation);
}

// After redo that does not apply, continues at the next revision that formats the page, because
// that one depends on no earlier version. Fails if there is none.
Result<void> apply_revisions(Page& page, Revisions revisions) {
  Result<void> result;
  for (const PageRevision& revision : revisions) {
    if (result || starts_with_format(revision.redo)) result = apply_redo(page, revision.redo);
  }
  return result;
}

MaterializedPage build_page(Revisions revisions, Chain chain) {
  MaterializedPage result{.version = chain.version};
  if (chain.end > 0) result.origin = revisions[chain.end - 1].origin;
  if (chain.end == chain.begin + 1) {
    result.image = revisions[chain.begin].redo;
    return result;
  }
  Page page;
  result.is_partial =
      !apply_revisions(page, revisions.subspan(chain.begin, chain.end - chain.begin));
  result.image = encode_page_image(page);
  return result;
}

void append_image(const PageRevision& revision, std::string_view image, std::string& history) {
  encode_to(
      history,
      PageRevision{
          .version = revision.version, .origin = revision.origin, .is_image = true, .redo = image});
}

void append_revisions(Revisions revisions, std::string& history) {
  for (const PageRevision& revision : revisions) {
    encode_to(history, revision);
  }
}

// Returns the number of revisions that snapshot includes. For one that is not closed, the result is
// at least that of every closed snapshot within it.
std::size_t count_included(Revisions revisions, const Snapshot& snapshot) {
  const auto is_included = [&](const PageRevision& next) { return snapshot.includes(next.origin); };
  std::size_t low = 0;
  for (std::size_t high = revisions.size(); low < high;) {
    const std::size_t middle = std::midpoint(low, high);
    is_included(revisions[middle]) ? low = middle + 1 : high = middle;
  }
  return low;
}

struct IndexRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Returns the series of revisions of which only the last can be read, in ascending order. The first
// of each is the successor of a retained snapshot's version, whose origin that snapshot needs (S7).
std::vector<IndexRange> find_unread_series(Revisions revisions, const RetainedSnapshots& retained) {
  std::size_t next_index = count_included(revisions, retained.horizon);
  const std::size_t recent_count = count_included(revisions, retained.recent);
  if (recent_count <= next_index + 1) return {};
  std::vector<IndexRange> kept_ranges = {{recent_count, revisions.size()}};
  for (const auto& [first, last] : retained.pinned) {
    kept_ranges.push_back({count_included(revisions, first), count_included(revisions, last)});
  }
  std::ranges::sort(kept_ranges, {}, &IndexRange::begin);
  std::vector<IndexRange> series;
  for (const IndexRange kept : kept_ranges) {
    if (kept.begin > next_index + 1) series.push_back({next_index, kept.begin});
    next_index = std::max(next_index, kept.end);
  }
  return series;
}

// Builds ascending versions of a page, and applies each revision at most once.
class IncrementalPageBuilder {
 public:
  explicit IncrementalPageBuilder(Revisions revisions) : revisions_(revisions) {}

  // Returns the page after revision_count revisions, or nullptr if an earlier version is absent.
  Result<const Page*> build_prefix(std::size_t revision_count) {
    std::size_t begin = revision_count - 1;
    for (; !revisions_[begin].is_image; --begin) {
      const PageVersion previous = begin == 0 ? 0 : revisions_[begin - 1].version;
      if (revisions_[begin].version != previous + 1 || is_stub(revisions_[begin])) return nullptr;
      if (begin == applied_count_) break;
    }
    TRY(apply_revisions(page_, revisions_.first(revision_count).subspan(begin)));
    applied_count_ = revision_count;
    return &page_;
  }

 private:
  Revisions revisions_;
  Page page_;
  std::size_t applied_count_ = 0;
};

Result<std::string> try_compact(std::span<const std::string_view> histories,
                                const RetainedSnapshots& retained) {
  const std::vector<PageRevision> decoded = TRY(decode_revisions(histories));
  const Revisions revisions = decoded;
  const Chain base = find_chain(revisions, retained.horizon);
  std::string history;
  if (base.end > 0) {
    const MaterializedPage page = TRY(require_complete_page(build_page(revisions, base)));
    append_image(revisions[base.end - 1], page.image, history);
  }
  std::size_t next_index = base.end;
  std::optional<IncrementalPageBuilder> builder;
  for (const auto [begin, end] : find_unread_series(revisions, retained)) {
    // Only origins that damage has put out of order lead here.
    if (begin < next_index) continue;
    if (!builder) builder.emplace(revisions);
    const Page* const page = TRY(builder->build_prefix(end));
    if (page == nullptr) continue;
    std::size_t series_bytes = 0;
    for (const PageRevision& revision : revisions.first(end).subspan(begin + 1)) {
      series_bytes += sizeof(revision) + revision.redo.size();
    }
    PageRevision successor = revisions[begin];
    // Otherwise an old snapshot would retain every page that is created and freed after it.
    if (page->get_entry_count() == 0) {
      successor = {.version = successor.version, .origin = successor.origin, .redo = kStubRedo};
    } else if (series_bytes <= kPageBytes - page->get_free_bytes()) {
      continue;
    }
    append_revisions(revisions.first(begin).subspan(next_index), history);
    encode_to(history, successor);
    append_image(revisions[end - 1], encode_page_image(*page), history);
    next_index = end;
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

Result<MaterializedPage> require_complete_page(MaterializedPage page) {
  if (!page.is_partial) return page;
  return make_error(ErrorCode::kDataCorrupted, "invalid redo operation in version {} or earlier",
                    page.version);
}

Result<MaterializedPage> materialize_page(std::string_view history, const Snapshot& snapshot) {
  return materialize_partial_page(history, snapshot).and_then(require_complete_page);
}

Result<MaterializedPage> materialize_partial_page(std::string_view history,
                                                  const Snapshot& snapshot) {
  const std::vector<PageRevision> revisions = TRY(decode_revisions({&history, 1}));
  const Chain chain = find_chain(revisions, snapshot);
  // A later image may have replaced the snapshot's version, unless the chain's successor is still
  // here, and outside the snapshot. Any other gap is a revision from a log that is applied beyond
  // the snapshot only in part.
  const Revisions later = Revisions(revisions).subspan(chain.end);
  if (std::ranges::any_of(later, &PageRevision::is_image) &&
      (later.front().version != chain.version + 1 || snapshot.includes(later.front().origin))) {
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
