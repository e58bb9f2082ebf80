#include "tests/pgwire/test_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <map>

#include "runtime/crypto.h"
#include "sql/catalog/scram_verifier.h"

namespace quorate::pgwire {
namespace {

constexpr std::string_view kClientFirstBare = "n=,r=clientnonce";

// Cached, because tests open thousands of connections.
const std::string& salt_password(const std::string& password, const std::string& salt,
                                 int iteration_count) {
  static std::map<std::string, std::string> cache;
  std::string& key = cache[salt + password];
  if (key.empty()) {
    key.resize(kScramKeyBytes);
    PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                      std::bit_cast<const unsigned char*>(salt.data()),
                      static_cast<int>(salt.size()), iteration_count, EVP_sha256(), kScramKeyBytes,
                      std::bit_cast<unsigned char*>(key.data()));
  }
  return key;
}

std::string compute_client_final(const std::string& server_first, const std::string& password) {
  const std::vector<std::string> attributes = absl::StrSplit(server_first, ',');
  std::string salt;
  CHECK(absl::Base64Unescape(attributes.at(1).substr(2), &salt));
  const std::string client_key = compute_hmac_sha256(
      salt_password(password, salt, std::stoi(attributes.at(2).substr(2))), "Client Key");
  const std::string signed_part = "c=biws," + attributes.at(0);
  std::string proof =
      compute_hmac_sha256(compute_sha256(client_key),
                          fmt::format("{},{},{}", kClientFirstBare, server_first, signed_part));
  std::ranges::transform(proof, client_key, proof.begin(), std::bit_xor<char>());
  return signed_part + ",p=" + absl::Base64Escape(proof);
}

}  // namespace

void TestClient::send(std::string_view bytes) {
  socket_->to_server.append(bytes);
  socket_->server_waiter.notify();
  loop_->run_until_idle();
}

std::vector<BackendMessage> TestClient::receive() {
  std::string bytes;
  while (!socket_->to_client.empty()) {
    bytes += std::exchange(socket_->to_client, {});
    send({});
  }
  std::vector<BackendMessage> messages = take_messages(bytes);
  CHECK(bytes.empty(), "the server sent an incomplete message");
  return messages;
}

std::string TestClient::exchange(std::string_view bytes) {
  send(bytes);
  return summarize_messages(receive());
}

BackendMessage TestClient::expect_error(std::string_view bytes) {
  send(bytes);
  const std::vector<BackendMessage> messages = receive();
  const auto error = std::ranges::find(messages, 'E', &BackendMessage::type);
  CHECK(error != messages.end(), "expected an error, got {}", summarize_messages(messages));
  return *error;
}

std::string TestClient::log_in(const StartupParameters& parameters, const std::string& password) {
  if (std::string offer = exchange(encode_startup(parameters)); offer != "R(10)") return offer;
  const std::string client_first = fmt::format("n,,{}", kClientFirstBare);
  send(encode_message(
      'p', encode_string("SCRAM-SHA-256") + encode_int32(std::ssize(client_first)) + client_first));
  send(encode_message('p', compute_client_final(receive().at(0).body.substr(4), password)));
  const std::vector<BackendMessage> messages = receive();
  const auto key = std::ranges::find(messages, 'K', &BackendMessage::type);
  if (key != messages.end()) cancel_key_ = key->body;
  return summarize_messages(messages);
}

void TestClient::disconnect() {
  socket_->is_closed = true;
  send({});
}

TestServer::TestServer(const ServerOptions& options)
    : server(loop, listener, transactions, {&database}, options) {
  CHECK(server.start());
}

TestClient TestServer::open_socket() {
  CHECK(listener.is_open());
  auto socket = std::make_shared<MemorySocket>();
  listener.accept(std::make_unique<MemoryStream>(loop, socket));
  return {loop, socket};
}

TestClient TestServer::connect() {
  TestClient client = open_socket();
  const std::string response = client.log_in();
  CHECK(response.ends_with("Z(I)"), "cannot log in: {}", response);
  return client;
}

}  // namespace quorate::pgwire
