#pragma once

#include <optional>

#include "storage/cluster_progress.h"
#include "storage/pages/page_database.h"
#include "storage/repair/repair_pacer.h"
#include "storage/storage_options.h"

namespace quorate {

// What the transfers of one purpose share.
struct TransferContext {
  NodeContext& node;
  PageDatabase& database;
  const ClusterProgress& progress;
  RepairPacer pacer;
};

// Copies pages from the other replicas of a segment into the database: one request at a time, and
// from the next replica after a timeout.
class PageTransfer {
 public:
  // Returns whether a replica that holds these entries is worth asking.
  using SourceFilter = absl::AnyInvocable<bool(const Snapshot& held) const>;
  // Receives a reply without its pages. Those, and the pages of the earlier replies, are stored if
  // the reply reaches the end of the requested range or batch_bytes is zero.
  using ReplyHandler = absl::AnyInvocable<void(const CopyPagesReply&)>;

  // Collects batch_bytes of pages for each write. Transfers with consecutive values of source_rank
  // start at different replicas.
  PageTransfer(TransferContext& shared, std::size_t batch_bytes, std::size_t source_rank,
               ReplyHandler on_reply)
      : shared_(shared),
        context_(shared.node),
        batch_bytes_(batch_bytes),
        on_reply_(std::move(on_reply)),
        source_rank_(source_rank) {}
  PageTransfer(TransferContext& shared, ReplyHandler on_reply)
      : PageTransfer(shared, /*batch_bytes=*/0, shared.node.get_loop().generate_random(),
                     std::move(on_reply)) {}

  // Requests the first of the pages that changed after `since`, in place of any active request. The
  // request ends without a reply if no replica passes is_source: at once, or with unstored pages
  // after a few seconds.
  void request_pages(PageRange pages, const Snapshot& since, SourceFilter is_source);
  // Also discards the pages that are not stored yet.
  void cancel_request();
  [[nodiscard]] bool is_active() const { return request_.has_value(); }
  [[nodiscard]] bool has_unstored_pages() const { return !batch_->empty(); }

  // Sends the next request to another replica, after a pause.
  void change_source();

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return copied_bytes_; }

  void tick();
  // Takes the pages of reply if it answers the active request.
  void handle(CopyPagesReply& reply);

 private:
  struct Request {
    CopyPagesRequest message;
    SourceFilter is_source;
    MonotonicTime start_time;
    // Of the last repetition.
    NodeId source{};
    MonotonicTime send_time;
    // Absent until the request is sent.
    std::optional<std::uint64_t> timeout_tick;
    // The ticks for which the request has had no source.
    std::uint64_t sourceless_tick_count = 0;
  };

  [[nodiscard]] bool is_current(Nonce nonce) const {
    return request_ && request_->message.nonce == nonce;
  }
  // Postpones or ends the request if it has no source.
  std::optional<NodeId> choose_source();
  void send_request();
  void store_batch(const CopyPagesReply& reply);
  void finish_request(const CopyPagesReply& reply);
  void clear_batch();

  TransferContext& shared_;
  NodeContext& context_;
  std::size_t batch_bytes_;
  ReplyHandler on_reply_;

  // A repetition keeps the nonce, so that a reply that takes longer than the timeout still counts.
  std::optional<Request> request_;
  // Changes only after a failure, so that a peer that is down is not tried for every segment.
  std::size_t source_rank_;
  // The pages that are not stored yet, in ascending order. Constant while is_importing_.
  std::shared_ptr<std::vector<CopiedPage>> batch_ = std::make_shared<std::vector<CopiedPage>>();
  std::size_t batched_bytes_ = 0;
  bool is_importing_ = false;
  MonotonicTime next_request_time_ = context_.get_time();
  // How long the previous request took. On a slow link, repetitions would delay the next further.
  Duration reply_delay_{};
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace quorate
