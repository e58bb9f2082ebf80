#include "storage/page_digest.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.h"
#include "protocol/placement.h"
#include "storage/page_database.h"

namespace quorate {
namespace {

// Small, because the pages are materialized on the event loop.
constexpr std::size_t kStepBytes = std::size_t{128} << 10U;

Result<DigestReply> digest_pages(const std::vector<CopiedPage>& pages, const Snapshot& snapshot) {
  DigestReply reply;
  for (const auto& [page_id, history] : pages) {
    reply.next_page = get_next_page(page_id);
    const MaterializedPage page = TRY(materialize_page(history, snapshot));
    // A page that is newer than the snapshot has reached only some replicas.
    if (page.version == 0) continue;
    const std::string encoding = encode(page);
    reply.digest.add({.page_count = 1,
                      .hash = XXH3_64bits_withSeed(encoding.data(), encoding.size(),
                                                   static_cast<std::uint64_t>(page_id))});
  }
  return reply;
}

}  // namespace

void compute_page_digest(PageDatabase& database, const DigestRequest& request,
                         Completion<DigestReply> completion) {
  if (!database.is_open() ||
      !get_indexes(database.get_checkpoint().logs).includes(request.snapshot)) {
    completion(DigestReply{.next_page = request.first_page});
    return;
  }
  database.scan_pages(
      request.first_page, get_last_page(get_segment(request.first_page)), kStepBytes,
      [snapshot = request.snapshot,
       completion = std::move(completion)](const Result<std::vector<CopiedPage>>& pages) mutable {
        completion(
            pages.and_then([&](const auto& scanned) { return digest_pages(scanned, snapshot); }));
      });
}

}  // namespace quorate
