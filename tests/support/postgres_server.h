#pragma once

#include <libpq-fe.h>
#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace quorate {

struct PostgresResult {
  struct Column {
    std::string name;
    std::uint32_t type_oid = 0;
    std::int32_t typmod = -1;
  };
  using Row = std::vector<std::optional<std::string>>;

  // Both empty on success.
  std::string sqlstate;
  std::string error_message;

  std::string command_tag;
  std::vector<Column> columns;
  std::vector<Row> rows;
};

// A blocking libpq connection to any server that speaks the PostgreSQL protocol.
class PostgresConnection {
 public:
  // Aborts if the connection fails.
  explicit PostgresConnection(const std::string& connection_string);

  // Uses the simple protocol. Returns the last statement's result in text format.
  PostgresResult execute(const std::string& sql);

  // Runs one statement and returns its rows in binary format.
  PostgresResult execute_binary(const std::string& sql);

  [[nodiscard]] PGconn* get_handle() const { return connection_.get(); }

 private:
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

// A temporary PostgreSQL 15 server, the reference of the differential tests: UTF-8, "C" locale with
// the character type "C.utf8", time zone UTC, listening only on a Unix socket in its own temporary
// directory. Starting takes about a second, and ctest runs each test in its own process, so prefer
// few large tests.
class PostgresServer {
 public:
  // Aborts if the server does not start.
  PostgresServer();
  PostgresServer(const PostgresServer&) = delete;
  PostgresServer& operator=(const PostgresServer&) = delete;
  PostgresServer(PostgresServer&&) = delete;
  PostgresServer& operator=(PostgresServer&&) = delete;
  ~PostgresServer();

  // Returns a server that starts on first use and stops when the process exits.
  static PostgresServer& get_shared();

  [[nodiscard]] std::string get_connection_string() const;
  [[nodiscard]] PostgresConnection connect() const;

 private:
  [[nodiscard]] pid_t spawn_program(std::vector<std::string> arguments) const;
  [[nodiscard]] std::string read_log() const;

  std::filesystem::path directory_;
  uid_t user_id_;
  gid_t group_id_;
  pid_t server_pid_ = -1;
};

}  // namespace quorate
