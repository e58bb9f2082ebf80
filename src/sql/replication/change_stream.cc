#include "sql/replication/change_stream.h"

#include "sql/copy/copy_channel.h"
#include "sql/replication/change_decoder.h"
#include "sql/replication/slot_session.h"
#include "txn/feed/feed_batches.h"
#include "types/bytes.h"
#include "types/formats/lsn_format.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// A consumer appends a batch if nobody has for this long. Each batch costs a commit.
constexpr Duration kBatchInterval = 50ms;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kConfirmationInterval = 100ms;
constexpr Duration kMaxKeepaliveInterval = 10'000ms;
// While it decodes, the stream reads the client's messages after this many changes and records, or
// bytes of output.
constexpr std::uint64_t kStepsPerPoll = 1024;
constexpr std::size_t kBytesPerPoll = std::size_t{256} << 10U;

// A later attempt can succeed, and a lasting outage fails the next snapshot.
bool is_transient(const Error& error) {
  return error->code == ErrorCode::kSerializationFailure ||
         error->code == ErrorCode::kOutcomeUnknown || error->code == ErrorCode::kUnavailable;
}

class ChangeStream {
 public:
  ChangeStream(SessionContext& context, const SlotLease& lease,
               std::unique_ptr<OutputPlugin> plugin, ConsumerStatus consumer,
               std::function<void()> record_reply)
      : context_(context),
        runner_(*context.independent_runner),
        channel_(context.sink.get_copy_channel()),
        lease_(lease),
        plugin_(*plugin),
        decoder_(context, std::move(plugin), std::bind_front(&ChangeStream::send_data, this)),
        status_(std::move(consumer)),
        record_reply_(std::move(record_reply)) {
    decoder_.handle_progress = [this] { return count_step(); };
  }

  Result<void> send_changes(Lsn start_lsn) {
    std::unique_ptr<Transaction> snapshot = TRY(runner_.begin({}));
    end_lsn_ = TRY(read_feed_header(*snapshot)).end_lsn;
    context_.set_catalog(TRY(context_.shared.catalogs.get_catalog(*snapshot)));
    snapshot.reset();
    TRY(plugin_.check_publications(*context_.catalog));
    if (start_lsn > end_lsn_) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "requested position {} is beyond the end of the change feed at {}, so it "
                        "belongs to another database or history",
                        format_lsn(start_lsn), format_lsn(end_lsn_));
    }
    status_.sent_lsn = std::max(start_lsn, lease_.get_slot().confirmed_lsn);
    TRY(channel_.begin_copy_both());
    record_reply_();
    while (!has_ended_) {
      if (TRY(send_batch())) {
        next_batch_time_ = std::max(next_batch_time_, batch_start_time_ + kBatchInterval);
      } else {
        TRY(wait_for_batch());
      }
      TRY(exchange_messages());
      TRY(store_status());
    }
    channel_.end_copy_out();
    return {};
  }

  [[nodiscard]] Lsn get_confirmed_lsn() const { return status_.flushed_lsn; }

 private:
  [[nodiscard]] MonotonicTime get_time() const { return context_.shared.loop.get_time(); }

  // Returns false at the end of the feed.
  Result<bool> send_batch() {
    batch_start_time_ = get_time();
    const std::unique_ptr<Transaction> snapshot = TRY(runner_.begin({}));
    TRY(lease_.read_owned_slot(*snapshot));
    end_lsn_ = TRY(read_feed_header(*snapshot)).end_lsn;
    // The text of a regclass value names the current relation.
    if (auto catalog = TRY(context_.shared.catalogs.get_catalog(*snapshot));
        catalog.get() != context_.catalog) {
      context_.set_catalog(std::move(catalog));
      TRY(check_replication_privilege(context_));
      TRY(plugin_.check_publications(*context_.catalog));
    }
    if (status_.sent_lsn >= end_lsn_) return false;
    TRY(read_feed_batch(*snapshot, status_.sent_lsn, [&](const FeedRecord& record) -> Result<bool> {
      TRY(decoder_.decode_record(*snapshot, *context_.catalog, record));
      status_.sent_lsn = record.end_lsn;
      TRY(count_step());
      return !has_ended_;
    }));
    return true;
  }

  Result<void> wait_for_batch() {
    has_new_status_ |= !std::exchange(status_.has_caught_up, true);
    // The client learns that it has everything up to here, although no message may have said so.
    if (reported_lsn_ != status_.sent_lsn) TRY(send_keepalive(/*requests_reply=*/false));
    TRY(exchange_messages());
    if (get_time() < next_batch_time_) {
      sleep_fiber(kPollInterval);
      return {};
    }
    next_batch_time_ = get_time() + kBatchInterval;
    const Result<std::optional<Lsn>> result = try_extend_feed(runner_);
    return result || is_transient(result.error()) ? Result<void>() : Failure(result.error());
  }

  Result<void> send_data(const FeedRecord& record, Lsn lsn, std::string_view data) {
    message_.assign(1, 'w');
    append_big_endian(lsn, message_);
    // Consumers take this for a position that they have received, as they do in PostgreSQL.
    append_big_endian(lsn, message_);
    if (record.number != std::exchange(timed_record_number_, record.number))
      send_time_ = context_.read_clock();
    append_big_endian(send_time_, message_);
    unpolled_bytes_ += data.size();
    return channel_.write_chunk(message_.append(data));
  }

  Result<void> send_keepalive(bool requests_reply) {
    reported_lsn_ = status_.sent_lsn;
    std::string message = "k";
    append_big_endian(reported_lsn_, message);
    append_big_endian(context_.read_clock(), message);
    message += requests_reply ? '\1' : '\0';
    return channel_.write_chunk(message);
  }

  Result<void> count_step() {
    if (++step_count_ % kStepsPerPoll != 0 && unpolled_bytes_ < kBytesPerPoll) return {};
    unpolled_bytes_ = 0;
    return exchange_messages();
  }

  Result<void> exchange_messages() {
    TRY(context_.check_session_interrupt());
    const Duration timeout = context_.settings.get_values().wal_sender_timeout;
    const Duration interval = timeout == Duration::zero()
                                  ? kMaxKeepaliveInterval
                                  : std::min(timeout / 4, kMaxKeepaliveInterval);
    if (get_time() >= last_request_time_ + interval) {
      last_request_time_ = get_time();
      TRY(send_keepalive(/*requests_reply=*/true));
    }
    while (!has_ended_ && TRY(channel_.flush_and_poll())) {
      record_reply_();
      const std::optional<std::string_view> message = TRY(channel_.read_chunk());
      has_ended_ = !message;
      if (message) TRY(handle_reply(*message));
    }
    return {};
  }

  Result<void> handle_reply(std::string_view message) {
    ByteReader reader(message);
    const char type = reader.read_big_endian<char>();
    // Hot standby feedback concerns only physical replication.
    if (type == 'h') return {};
    std::array<Lsn, 3> positions{};
    for (Lsn& position : positions) {
      position = reader.read_big_endian<Lsn>();
    }
    const auto reply_time = reader.read_big_endian<std::int64_t>();
    const bool requests_reply = reader.read_big_endian<char>() != 0;
    if (type != 'r' || reader.has_failed())
      return make_error(ErrorCode::kProtocolViolation, "malformed standby status update");
    // A position beyond the feed would skip changes that have yet to be committed.
    status_.written_lsn = std::min(positions[0], end_lsn_);
    status_.flushed_lsn = std::max(status_.flushed_lsn, std::min(positions[1], status_.sent_lsn));
    status_.applied_lsn = std::min(positions[2], end_lsn_);
    status_.reply_time = reply_time;
    has_new_status_ = true;
    return requests_reply ? send_keepalive(/*requests_reply=*/false) : Result<void>();
  }

  Result<void> store_status() {
    if (!has_new_status_ || get_time() < next_confirmation_time_) return {};
    const Result<void> result = lease_.store_position(status_.flushed_lsn, status_);
    next_confirmation_time_ = get_time() + kConfirmationInterval;
    has_new_status_ = !result;
    return result || is_transient(result.error()) ? Result<void>() : result;
  }

  SessionContext& context_;
  TransactionRunner& runner_;
  CopyChannel& channel_;
  const SlotLease& lease_;
  // Owned by decoder_.
  const OutputPlugin& plugin_;
  ChangeDecoder decoder_;
  // sent_lsn is never inside a record, unless the client has started there.
  ConsumerStatus status_;
  std::function<void()> record_reply_;

  Lsn end_lsn_ = 0;
  // That of the last keepalive.
  Lsn reported_lsn_ = 0;
  bool has_new_status_ = true;
  // The client has sent CopyDone.
  bool has_ended_ = false;
  std::uint64_t step_count_ = 0;
  std::size_t unpolled_bytes_ = 0;
  MonotonicTime batch_start_time_;
  MonotonicTime next_batch_time_ = get_time();
  MonotonicTime next_confirmation_time_ = get_time();
  MonotonicTime last_request_time_ = get_time();
  // The clock is read once for each record.
  std::optional<std::uint64_t> timed_record_number_;
  std::int64_t send_time_ = 0;
  std::string message_;
};

}  // namespace

Result<void> stream_changes(SessionContext& context, const StartReplication& command,
                            ConsumerStatus consumer, std::function<void()> record_reply) {
  const SlotLease lease = TRY(SlotLease::acquire_slot(context, command.slot_name));
  Lsn confirmed_lsn = 0;
  const auto send_changes = [&]() -> Result<void> {
    ChangeStream stream(context, lease,
                        TRY(create_output_plugin(context, lease.get_slot(), command.options)),
                        std::move(consumer), std::move(record_reply));
    Result<void> result = stream.send_changes(command.start_lsn);
    confirmed_lsn = stream.get_confirmed_lsn();
    return result;
  };
  Result<void> result = send_changes();
  Result<void> release = lease.release_slot(confirmed_lsn);
  return result ? release : result;
}

}  // namespace quorate
