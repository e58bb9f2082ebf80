#include "tests/support/postgres_server.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <string_view>
#include <thread>

#include "base/check.h"

namespace quorate {
namespace {

constexpr std::string_view kProgramDirectory = "/usr/lib/postgresql/15/bin/";
// PostgreSQL refuses to run as root. This is the ID of both the user nobody and its group.
constexpr uid_t kUnprivilegedId = 65534;
constexpr auto kStartTimeout = std::chrono::seconds(120);

PostgresResult::Row read_row(const PGresult* result, int row_index) {
  PostgresResult::Row row(PQnfields(result));
  for (int column = 0; column < PQnfields(result); ++column) {
    if (PQgetisnull(result, row_index, column) != 0) continue;
    row[column].emplace(PQgetvalue(result, row_index, column),
                        PQgetlength(result, row_index, column));
  }
  return row;
}

PostgresResult consume_result(PGresult* result) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> owner(result, PQclear);
  PostgresResult output;
  if (PQresultStatus(result) == PGRES_FATAL_ERROR) {
    const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
    const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
    output.sqlstate = sqlstate != nullptr ? sqlstate : "08006";
    output.error_message = message != nullptr ? message : PQresultErrorMessage(result);
    return output;
  }
  output.command_tag = PQcmdStatus(result);
  for (int column = 0; column < PQnfields(result); ++column) {
    output.columns.push_back({.name = PQfname(result, column),
                              .type_oid = PQftype(result, column),
                              .typmod = PQfmod(result, column)});
  }
  for (int row_index = 0; row_index < PQntuples(result); ++row_index) {
    output.rows.push_back(read_row(result, row_index));
  }
  return output;
}

}  // namespace

PostgresConnection::PostgresConnection(const std::string& connection_string)
    : connection_(PQconnectdb(connection_string.c_str()), PQfinish) {
  CHECK(PQstatus(get_handle()) == CONNECTION_OK, "{}", PQerrorMessage(get_handle()));
  PQsetNoticeProcessor(get_handle(), [](void*, const char*) {}, nullptr);
}

PostgresResult PostgresConnection::execute(const std::string& sql) {
  return consume_result(PQexec(connection_.get(), sql.c_str()));
}

PostgresResult PostgresConnection::execute_binary(const std::string& sql) {
  return consume_result(PQexecParams(connection_.get(), sql.c_str(), 0, nullptr, nullptr, nullptr,
                                     nullptr, /*resultFormat=*/1));
}

PostgresServer::PostgresServer()
    : user_id_(geteuid() == 0 ? kUnprivilegedId : geteuid()),
      group_id_(geteuid() == 0 ? kUnprivilegedId : getegid()) {
  // Not TMPDIR: a socket path is limited to 107 bytes, and must be reachable by user_id_.
  std::string directory = "/tmp/quorate-postgres-XXXXXX";
  CHECK(mkdtemp(directory.data()) != nullptr);
  CHECK(chown(directory.c_str(), user_id_, group_id_) == 0);
  directory_ = directory;

  int status = 0;
  waitpid(spawn_program({"initdb", "--pgdata=data", "--username=postgres", "--auth=trust",
                         "--encoding=UTF8", "--locale=C", "--lc-ctype=C.utf8", "--no-sync",
                         "--wal-segsize=1"}),
          &status, 0);
  CHECK(status == 0, "initdb failed: {}", read_log());

  server_pid_ = spawn_program({"postgres", "-D", "data", "-k", directory, "--port=5432",
                               "--listen_addresses=", "--fsync=off", "--timezone=UTC", "--jit=off",
                               "--shared_buffers=16MB", "--autovacuum=off",
                               "--dynamic_shared_memory_type=mmap", "--log_min_messages=fatal"});
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  while (PQping(get_connection_string().c_str()) != PQPING_OK) {
    const bool is_running = waitpid(server_pid_, &status, WNOHANG) == 0;
    CHECK(is_running && std::chrono::steady_clock::now() < deadline, "postgres did not start: {}",
          read_log());
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

PostgresServer::~PostgresServer() {
  kill(server_pid_, SIGQUIT);
  waitpid(server_pid_, nullptr, 0);
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
}

PostgresServer& PostgresServer::get_shared() {
  static PostgresServer server;
  return server;
}

std::string PostgresServer::get_connection_string() const {
  return fmt::format("host={} port=5432 user=postgres dbname=postgres", directory_.string());
}

PostgresConnection PostgresServer::connect() const {
  return PostgresConnection(get_connection_string());
}

pid_t PostgresServer::spawn_program(std::vector<std::string> arguments) const {
  arguments.front().insert(0, kProgramDirectory);
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);

  const pid_t pid = fork();
  CHECK(pid >= 0);
  if (pid > 0) return pid;

  const bool is_unprivileged = geteuid() != 0 || (setgroups(0, nullptr) == 0 &&
                                                  setgid(group_id_) == 0 && setuid(user_id_) == 0);
  if (!is_unprivileged || chdir(directory_.c_str()) != 0) _exit(EXIT_FAILURE);
  // Stops the server if the test crashes. Comes after setuid, which clears it.
  prctl(PR_SET_PDEATHSIG, SIGQUIT);
  const int log = creat("log", S_IRUSR | S_IWUSR);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  execv(pointers.front(), pointers.data());
  _exit(EXIT_FAILURE);
}

std::string PostgresServer::read_log() const {
  std::ifstream log(directory_ / "log");
  return {std::istreambuf_iterator<char>(log), {}};
}

}  // namespace quorate
