#pragma once

#include <optional>

#include "storage/cluster_progress.h"
#include "storage/pages/page_database.h"
#include "storage/storage_options.h"

namespace quorate {

// Copies pages from the other replicas of a segment into the database: one request at a time, at a
// limited rate, and from the next replica after a timeout.
class PageTransfer {
 public:
  // Returns whether a replica that holds these entries is worth asking.
  using SourceFilter = absl::AnyInvocable<bool(const Snapshot& held) const>;
  // Receives a reply without its pages, once those are stored.
  using ReplyHandler = absl::AnyInvocable<void(const CopyPagesReply&)>;

  PageTransfer(NodeContext& context, const StorageOptions& options, PageDatabase& database,
               const ClusterProgress& progress, ReplyHandler on_reply)
      : context_(context),
        options_(options),
        database_(database),
        progress_(progress),
        on_reply_(std::move(on_reply)) {}

  // Requests the first of the pages that changed after `since`, in place of any active request. The
  // request ends without a reply as soon as no replica passes is_source.
  void request_pages(PageRange pages, const Snapshot& since, SourceFilter is_source);
  void cancel_request() { request_.reset(); }
  [[nodiscard]] bool is_active() const { return request_.has_value(); }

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
    // Absent until the request is sent.
    std::optional<std::uint64_t> timeout_tick;
  };

  [[nodiscard]] bool is_current(Nonce nonce) const {
    return request_ && request_->message.nonce == nonce;
  }
  // Ends the request if it has no source.
  std::optional<NodeId> choose_source();
  void send_request();

  NodeContext& context_;
  const StorageOptions& options_;
  PageDatabase& database_;
  const ClusterProgress& progress_;
  ReplyHandler on_reply_;

  // A repetition keeps the nonce, so that a reply that takes longer than the timeout still counts.
  std::optional<Request> request_;
  // Changes only after a failure, so that a peer that is down is not tried for every segment.
  std::size_t source_rank_ = context_.get_loop().generate_random();
  bool is_importing_ = false;
  MonotonicTime next_request_time_ = context_.get_time();
  // How long the previous request took. On a slow link, repetitions would delay the next further.
  Duration reply_delay_{};
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace quorate
