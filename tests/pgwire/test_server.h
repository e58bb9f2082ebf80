#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "pgwire/server.h"
#include "sql/session/database.h"
#include "tests/pgwire/memory_stream.h"
#include "tests/pgwire/wire_messages.h"
#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"

namespace quorate::pgwire {

inline const ServerOptions kTestOptions = {
    .user = "depot", .password = "secret", .database_name = "freight"};
inline const StartupParameters kTestParameters = {{"user", "depot"}, {"database", "freight"}};

// The client's end of an in-memory connection. Each call runs the server until it is idle.
class TestClient {
 public:
  TestClient(ManualEventLoop& loop, std::shared_ptr<MemorySocket> socket)
      : loop_(&loop), socket_(std::move(socket)) {}

  void send(std::string_view bytes);
  std::vector<BackendMessage> receive();

  // Sends bytes and returns the summary of the response.
  std::string exchange(std::string_view bytes);
  std::string run_query(std::string_view sql) { return exchange(encode_query(sql)); }

  // Sends bytes and returns the first ErrorResponse of the response.
  BackendMessage expect_error(std::string_view bytes);

  // Sends a StartupMessage and answers the SCRAM challenge. Returns the summary of what follows.
  std::string log_in(const StartupParameters& parameters = kTestParameters,
                     const std::string& password = kTestOptions.password);

  void disconnect();

  // Returns the body of BackendKeyData.
  [[nodiscard]] const std::string& get_cancel_key() const { return cancel_key_; }
  [[nodiscard]] MemorySocket& get_socket() const { return *socket_; }

 private:
  ManualEventLoop* loop_;
  std::shared_ptr<MemorySocket> socket_;
  std::string cancel_key_;
};

// A started Server over in-memory sockets and transactions.
struct TestServer {
  explicit TestServer(const ServerOptions& options = kTestOptions);

  TestClient open_socket();
  // Returns an authenticated client.
  TestClient connect();

  ManualEventLoop loop;
  MemoryListener listener;
  TestWriter transactions;
  Database database{loop, transactions};
  Server server;
};

}  // namespace quorate::pgwire
