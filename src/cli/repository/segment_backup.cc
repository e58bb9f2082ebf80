#include "cli/repository/segment_backup.h"

#include <thread>

#include "cli/repository/segment_workers.h"
#include "cli/repository/volume_client.h"

namespace quorate {
namespace {

using Clock = SourceScheduler::Clock;

constexpr Duration kMaxScanTimeout = std::chrono::seconds(160);
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
constexpr auto kProgressTimeout = std::chrono::minutes(5);
// A file ends at either limit, so that an interrupted incremental backup loses little too.
constexpr std::size_t kFileBytes = std::size_t{8} << 20U;
constexpr std::size_t kScansPerFile = 1024;

// Tries the replicas until one answers.
Result<ReadPagesReply> read_pages(BackupJob& job, ControlClient& client, PageId first_page,
                                  const std::stop_token& stop) {
  const ReadPagesRequest request{.history_id = job.start.archive.volume.history_id,
                                 .first_page = first_page,
                                 .since = job.start.since.value_or(Snapshot()),
                                 .required = get_closure(job.start.archive.last_headers)};
  std::string cause = "no replica answers";
  bool has_timed_out = false;
  for (const auto deadline = Clock::now() + kProgressTimeout; Clock::now() < deadline;) {
    TRY(check_for_stop(stop));
    const auto scan = job.scheduler.reserve_scan(get_segment(first_page), Clock::now());
    if (!scan) {
      client.sleep_for(kRetryDelay);
      continue;
    }
    std::this_thread::sleep_until(scan->start_time);
    Duration timeout = job.scan_timeout;
    auto reports = client.call_nodes({{scan->node, {.backup = request}}}, timeout);
    Result<ReadPagesReply> reply = take_reply<ReadPagesReply>(scan->node, reports.front());
    job.scheduler.finish_scan(*scan, reply.has_value(), Clock::now());
    if (reply) return reply;
    // One timeout can be that of a stalled node, and says nothing about the link.
    if (Clock::now() >= scan->start_time + timeout && std::exchange(has_timed_out, true)) {
      job.scan_timeout.compare_exchange_strong(timeout, std::min(2 * timeout, kMaxScanTimeout));
    }
    cause = reply.error()->message;
    client.sleep_for(kRetryDelay);
  }
  return make_error(ErrorCode::kUnavailable, "cannot read segment {} for {} minutes: {}",
                    get_segment(first_page), kProgressTimeout.count(), cause);
}

Result<PageFile> scan_pages(BackupJob& job, ControlClient& client, PageRange remaining,
                            std::size_t max_scan_count, const std::stop_token& stop) {
  PageFile file{.backup_id = job.start.backup_id, .range = {.first = remaining.first}};
  for (std::size_t byte_count = 0; byte_count < kFileBytes && file.blocks.size() < max_scan_count &&
                                   file.range.last != remaining.last;) {
    ReadPagesReply reply = TRY(read_pages(job, client, remaining.first, stop));
    job.scanned_bytes += reply.scanned_bytes;
    byte_count += reply.block.frame.size();
    file.blocks.push_back(std::move(reply.block));
    file.range.last = reply.last_page;
    remaining.first = get_next_page(reply.last_page);
  }
  return file;
}

// Comparing the stored file with the verified one is cheaper than building its pages again.
Result<PageFileEntry> store_page_file(BackupJob& job, const PageFile& file) {
  const std::filesystem::path path =
      job.repository.get_page_file_path(job.number, file.range.first);
  TRY(write_record(job.lock, path, file));
  const PageFile stored =
      TRY(job.repository.read_page_file(job.number, job.start, file.range.first));
  const std::optional<std::uint64_t> size = TRY(job.repository.get_storage().find_file_size(path));
  if (!size || encode(stored) != encode(file)) {
    return make_damaged_file_error(path, "it differs from what was written");
  }
  return PageFileEntry{file.range, *size};
}

Result<VerifiedPageFile> write_page_file(BackupJob& job, ControlClient& client, PageRange remaining,
                                         const std::stop_token& stop) {
  // Each attempt is shorter, so that a writer that restarts repeatedly does not starve the backup.
  for (std::size_t max_scan_count = kScansPerFile;;) {
    const LogHeaders initial_headers = job.history.get_headers();
    PageFile file = TRY(scan_pages(job, client, remaining, max_scan_count, stop));
    Snapshot origins;
    for (const PageBlock& block : file.blocks) {
      TRY(verify_block(block, origins));
    }
    if (TRY(job.history.confirm_origins(origins, initial_headers, stop))) {
      return VerifiedPageFile{TRY(store_page_file(job, file)), origins};
    }
    max_scan_count = std::max<std::size_t>(file.blocks.size() / 2, 1);
  }
}

}  // namespace

Result<std::vector<VerifiedPageFile>> back_up_segment(BackupJob& job, SegmentId segment,
                                                      const std::stop_token& stop) {
  ControlClient client(job.credentials);
  std::vector<VerifiedPageFile> files;
  for (PageId first_page = get_first_page(segment); get_segment(first_page) == segment;
       first_page = get_next_page(files.back().entry.range.last)) {
    TRY(check_for_stop(stop));
    auto file = verify_page_file(job.repository, job.number, job.start, first_page);
    if (file) {
      ++job.reused_file_count;
    } else {
      file = write_page_file(job, client, {first_page, get_last_page(segment)}, stop);
    }
    files.push_back(TRY(file));
  }
  return files;
}

}  // namespace quorate
