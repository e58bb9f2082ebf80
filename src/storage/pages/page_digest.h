#pragma once

#include <cstdint>
#include <optional>

#include "page/page_id.h"
#include "protocol/snapshot.h"
#include "runtime/disk.h"

namespace quorate {

class PageDatabase;
struct MaterializedPage;

std::uint64_t compute_page_hash(PageId id, const MaterializedPage& page);

// Summarizes a set of pages by their ids, versions and contents. The digest of a union is the sum
// of the digests of its parts, so replicas need not divide a segment in the same way.
struct PageDigest {
  std::uint64_t page_count = 0;
  std::uint64_t hash = 0;
  // Of those pages, the ones whose redo does not apply.
  std::uint64_t partial_page_count = 0;

  void add(const PageDigest& other) {
    page_count += other.page_count;
    hash += other.hash;
    partial_page_count += other.partial_page_count;
  }

  auto operator<=>(const PageDigest&) const = default;
};

struct DigestRequest {
  // Closed, and not older than the snapshot of some open transaction.
  Snapshot snapshot;
  PageId first_page = PageId::kNone;
  // Otherwise a page whose redo does not apply fails the request.
  bool accepts_partial_pages = false;
};

struct DigestReply {
  // Of the pages from first_page up to next_page.
  PageDigest digest;
  // Absent at the end of the segment. Equals first_page until the snapshot has been checkpointed.
  std::optional<PageId> next_page;
};

// Digests the next few pages of a segment, as they are stored on disk. Fails if the segment is
// incomplete or damaged.
void compute_page_digest(PageDatabase& database, const DigestRequest& request,
                         Completion<DigestReply> completion);

}  // namespace quorate
