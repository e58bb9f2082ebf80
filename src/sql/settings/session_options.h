#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/catalog/role.h"

namespace quorate {

struct SettingValue {
  std::string name;
  std::string value;
};

struct SessionOptions {
  std::string user_name;
  // The role that user_name has authenticated as.
  ObjectId role_id = kSuperuserId;
  bool is_superuser = true;
  // The name of the role kSuperuserId.
  std::string superuser_name;
  std::string database_name;
  // For pg_backend_pid.
  std::int32_t process_id = 0;
  // For pg_stat_activity.
  std::string client_address;
  // The startup parameter replication is "database", so a query can be a replication command.
  bool is_replication = false;
  // For pg_terminate_backend. Called on the session's thread, and must not suspend.
  std::function<void(const Error&)> close_connection;
  // Called likewise when Session::take_notifications may have a new result.
  std::function<void()> announce_notifications;
  // The remaining startup parameters. They become the values that RESET restores.
  std::vector<SettingValue> settings;
  // Overrides that of StatementContext, so that a small table can take many steps.
  std::optional<std::size_t> rows_per_scan_step;
  // Overrides that of StatementContext, so that a small table can have many ranges.
  std::optional<std::size_t> rows_per_scan_range;
  // Overrides that of StatementContext, so that a small index build can be resumed.
  std::optional<std::size_t> max_memory_run_count;
  // Overrides that of StatementContext, so that a small table can be frozen.
  std::optional<std::size_t> max_locked_leaf_count;
  // Overrides ChangeBuffer::max_memory_bytes, so that a small transaction can use a tree.
  std::optional<std::size_t> max_change_memory_bytes;
};

}  // namespace quorate
