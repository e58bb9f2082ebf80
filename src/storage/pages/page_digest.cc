#include "storage/pages/page_digest.h"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.h"
#include "protocol/placement.h"
#include "storage/pages/page_database.h"

namespace quorate {
namespace {

constexpr std::size_t kStepBytes = std::size_t{1} << 20U;

Result<DigestReply> digest_pages(const PageScan& scan, const DigestRequest& request) {
  const SegmentId segment = get_segment(scan.range.first);
  if (!scan.damaged_ranges.empty()) {
    const auto [first, last] = scan.damaged_ranges.front();
    return make_error(ErrorCode::kDataCorrupted,
                      "segment {} is incomplete: pages {:x} to {:x} are damaged", segment,
                      fmt::underlying(first), fmt::underlying(last));
  }
  DigestReply reply;
  if (scan.range.last != get_last_page(segment)) reply.next_page = get_next_page(scan.range.last);
  for (const auto& [page_id, history] : scan.pages) {
    MaterializedPage page = TRY(materialize_partial_page(history, request.snapshot));
    if (!request.accepts_partial_pages) page = TRY(require_complete_page(std::move(page)));
    // A page that is newer than the snapshot has reached only some replicas.
    if (page.version == 0) continue;
    reply.digest.add({.page_count = 1,
                      .hash = compute_page_hash(page_id, page),
                      .partial_page_count = page.is_partial ? 1U : 0U});
  }
  return reply;
}

}  // namespace

std::uint64_t compute_page_hash(PageId id, const MaterializedPage& page) {
  const std::string encoding = encode(page.version) + encode(page.origin) + encode(page.image);
  return XXH3_64bits_withSeed(encoding.data(), encoding.size(), static_cast<std::uint64_t>(id));
}

void compute_page_digest(PageDatabase& database, const DigestRequest& request,
                         Completion<DigestReply> completion) {
  const Checkpoint& checkpoint = database.get_checkpoint();
  const SegmentId segment = get_segment(request.first_page);
  if (!database.is_open() || !get_indexes(checkpoint.logs).includes(request.snapshot)) {
    completion(DigestReply{.next_page = request.first_page});
  } else if (!checkpoint.is_complete(segment)) {
    completion(make_error(ErrorCode::kDataCorrupted,
                          "segment {} is incomplete: it has not been copied from other replicas",
                          segment));
  } else {
    database.scan_pages<DigestReply>(
        {request.first_page, get_last_page(segment)}, kStepBytes,
        [request](const PageScan& scan) { return digest_pages(scan, request); },
        std::move(completion));
  }
}

}  // namespace quorate
