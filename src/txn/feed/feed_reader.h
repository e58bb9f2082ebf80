#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>

#include "page/page.h"
#include "txn/feed/feed_format.h"

namespace quorate {

// One committed transaction, which has the LSNs [begin_lsn, end_lsn).
struct FeedRecord {
  Lsn begin_lsn = 0;
  Lsn end_lsn = 0;
  // Counts the earlier records of the feed.
  std::uint64_t number = 0;
  RecordHeader header;
  LanePosition position;

  // The last of its range. A consumer that resumes here gets the whole transaction again.
  [[nodiscard]] Lsn get_commit_lsn() const { return end_lsn - 1; }
};

// Calls visit, in order, for the records of one batch that end after lsn. Returns the end of that
// batch, or lsn if the feed has no such record. Fails with kObjectNotInPrerequisiteState if the
// records have been discarded. visit returns whether to continue.
Result<Lsn> read_feed_batch(Transaction& snapshot, Lsn lsn,
                            absl::FunctionRef<Result<bool>(const FeedRecord&)> visit);

// Calls visit with consecutive parts of the changes of record. visit may use snapshot.
Result<void> read_record_bytes(Transaction& snapshot, const FeedRecord& record,
                               absl::FunctionRef<Result<void>(std::string_view)> visit);

// The remaining functions are for the other files of this directory.

Result<PageRef> read_lane_page(Transaction& snapshot, PageId page);
// Call before the read of each pages[index], in order.
Result<void> prefetch_lane_pages(Transaction& snapshot, std::span<const PageId> pages,
                                 std::size_t index);
// Removes the order key and the header from the value of a record's first entry.
Result<RecordHeader> take_record_header(std::string_view& value);

}  // namespace quorate
