#include "tests/promises/recorder.h"

#include <algorithm>

#include "tests/support/wait.h"

namespace quorate::promises {
namespace {

constexpr auto kRecoveryTimeout = std::chrono::minutes(1);
// Limits the size of the history.
constexpr auto kThinkTime = std::chrono::milliseconds(2);

std::vector<ClientProfile> choose_profiles(int client_count, int writer_count) {
  // A short timeout leaves a silent writer. A long one records what it says when it returns.
  constexpr std::chrono::seconds kShortTimeout(1);
  constexpr std::chrono::seconds kLongTimeout(20);
  std::vector<ClientProfile> profiles;
  profiles.reserve(2 * client_count + 2 * writer_count);
  for (int index = 0; index < client_count; ++index) {
    profiles.push_back({.is_serializable = index % 3 == 0,
                        .is_strong = index / 2 % 4 == 1,
                        .timeout = index % 2 == 0 ? kShortTimeout : kLongTimeout});
  }
  for (int index = 0; index < 2 * writer_count; ++index) {
    profiles.push_back(
        {.is_strong = index % 2 == 0, .timeout = kLongTimeout, .observed_writer_index = index / 2});
  }
  for (int index = 0; index < client_count / 2; ++index) {
    ClientProfile profile = profiles[index];
    profile.is_replayed = index % 4 != 1;
    profile.uses_indexed_keys = true;
    profiles.push_back(profile);
  }
  return profiles;
}

}  // namespace

Result<std::unique_ptr<Recorder>> Recorder::start_recording(const std::vector<std::string>& dsns,
                                                            int client_count, std::uint64_t seed) {
  client::Connection connection = TRY(client::Connection::open(dsns.front(), kRecoveryTimeout));
  TRY(create_list_tables(connection));
  auto recorder = std::make_unique<Recorder>();
  recorder->context_.dsns = dsns;
  std::mt19937_64 random(seed);
  for (const ClientProfile& profile :
       choose_profiles(client_count, static_cast<int>(dsns.size()))) {
    RecordingClient& client = recorder->clients_.emplace_back(
        recorder->context_, static_cast<int>(recorder->clients_.size()), profile, random());
    recorder->threads_.emplace_back([&client](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        client.run_step();
        std::this_thread::sleep_for(kThinkTime);
      }
    });
  }
  return recorder;
}

Result<History> Recorder::finish_recording() {
  std::ranges::for_each(threads_, &std::jthread::request_stop);
  threads_.clear();
  // The checker reports whatever is still unresolved after the timeout.
  static_cast<void>(retry_until_success(kRecoveryTimeout / 2.0, [&]() -> Result<void> {
    if (std::ranges::count(clients_, false, &RecordingClient::resolve_outcomes) == 0) return {};
    return make_error(ErrorCode::kOutcomeUnknown, "pg_xact_status has not decided");
  }));
  History history;
  history.transactions.resize(context_.next_id);
  for (RecordingClient& client : clients_) {
    for (TransactionRecord& record : client.take_records()) {
      history.transactions[record.id] = std::move(record);
    }
  }
  for (int index = 0; std::cmp_less(index, context_.dsns.size()); ++index) {
    TRY(retry_until_success(kRecoveryTimeout, [&] { return append_final_read(history, index); }));
  }
  return history;
}

Result<void> Recorder::append_final_read(History& history, int writer_index) {
  TransactionRecord record = {.id = static_cast<TransactionId>(history.transactions.size()),
                              .client_index = -1,
                              .writer_index = writer_index,
                              .is_strong = true,
                              .is_final_read = true,
                              .start_time = get_current_time(),
                              .outcome = Outcome::kCommitted};
  auto connection = TRY(client::Connection::open(context_.dsns[writer_index], kRecoveryTimeout));
  TRY(connection.execute("SET quorate.read_consistency = 'strong'"));
  std::map<Key, List> lists = TRY(read_all_lists(connection));
  record.end_time = get_current_time();
  // A key without a row is an empty list.
  for (const TransactionRecord& transaction : history.transactions) {
    for (const Operation& operation : transaction.operations) {
      lists.try_emplace(operation.key);
    }
  }
  for (auto& [key, list] : lists) {
    record.operations.push_back({OperationKind::kRead, key, true, std::move(list)});
  }
  history.transactions.push_back(std::move(record));
  return {};
}

}  // namespace quorate::promises
