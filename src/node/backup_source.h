#pragma once

#include <filesystem>

#include "node/backup_messages.h"
#include "storage/storage_node.h"

namespace quorate {

// Serves the pages and logs of a storage node to backups and archivers.
class BackupSource {
 public:
  // marker_path lists the archives that have a hold, so that the node keeps their entries after a
  // restart.
  BackupSource(EventLoop& loop, StorageNode& node, std::filesystem::path marker_path)
      : loop_(loop), node_(node), marker_path_(std::move(marker_path)) {}

  // Precedes the start of the node.
  void start();

  // Can suspend the calling fiber.
  Result<BackupReply> serve_request(const BackupRequest& request);

 private:
  Result<BackupReply> create_reply(const DescribeVolumeRequest& request);
  Result<BackupReply> create_reply(const ReadLogsRequest& request);
  Result<BackupReply> create_reply(const ReadPagesRequest& request);
  static Result<BackupReply> create_reply(const RestoredPageRequest& request);
  [[nodiscard]] Result<void> check_history(std::uint32_t history_id) const;
  void expire_holds();
  void update_marker();

  EventLoop& loop_;
  StorageNode& node_;
  std::filesystem::path marker_path_;
  // What the marker lists, once the write in progress has ended. Absent after a failed write.
  std::optional<std::vector<std::uint64_t>> marked_ids_;
  bool is_writing_marker_ = false;
};

}  // namespace quorate
