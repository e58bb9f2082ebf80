#include "tests/simulation/sql/feed_checker.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "tests/simulation/sql/sql_writer.h"
#include "tests/simulation/workload/version_order.h"
#include "tests/support/pgoutput_decoder.h"
#include "txn/feed/feed_batches.h"
#include "types/formats/lsn_format.h"

namespace quorate::simulation {
namespace {

constexpr Duration kPhaseTimeout = 300s;
// Those of faults, of a slot that a dead writer still owns, and of repeated setup statements.
constexpr const char* kExpectedErrors = "40001 57P03 08007 72000 55006 42710";
// Schema changes add and drop it, which the feed does not show.
constexpr std::string_view kIgnoredColumn = "extra";
// Migrations create and drop these within one transaction. No publication includes them.
constexpr auto kTransientTables =
    std::to_array<std::string_view>({"old_items", "old_children", "old_notes"});
// Values of these move between rows, so their uniqueness depends on the order of transactions.
constexpr auto kUniqueColumns = std::to_array<std::pair<const char*, const char*>>(
    {{"parents", "code"}, {"events", "id"}, {"items", "id"}});

Result<Transcript> query_rows(TestSession& session, const std::string& sql) {
  Transcript responses = session.execute_query(sql);
  if (responses.back().starts_with("ERROR")) return Failure(Error(session.last_error));
  responses.pop_back();
  std::erase_if(responses, [](const std::string& line) { return line.starts_with("WARNING"); });
  return responses;
}

std::map<std::string, std::string> parse_row(const std::string& text) {
  static const RE2 kField(R"( (\w+)\[[^\]]*\]:(?:'([^']*)'|(\S+)))");
  std::map<std::string, std::string> row;
  re2::StringPiece input(text);
  for (std::string name, quoted, bare; RE2::Consume(&input, kField, &name, &quoted, &bare);) {
    if (bare == "true" || bare == "false") bare.resize(1);
    if (bare != "null" && name != kIgnoredColumn) row[name] = quoted + bare;
  }
  CHECK(input.empty(), "cannot parse the row {}", text);
  return row;
}

}  // namespace

FeedChecker::FeedChecker(SimulatedCluster& cluster, Random random)
    : cluster_(cluster), random_(random), uses_pgoutput_(random.fork().draw_bool()) {
  for (std::size_t count = random_.draw_size(1, 3); count > 0; --count) {
    consumers_.push_back({.slot_name = fmt::format("slot_{}", count)});
  }
}

void FeedChecker::start_session(Consumer& consumer, NodeId writer, Script script) {
  SqlWriter& sql = get_sql_writer(*cluster_.find_writer(writer));
  sql.sessions.spawn([&sql, result = consumer.result, script = std::move(script)] {
    *result = TestSession::connect(sql.database, {.user_name = "quorate", .is_replication = true})
                  .and_then([&](const auto& session) { return script(*session); });
  });
}

Result<void> FeedChecker::wait_for_consumers() {
  const auto is_idle = [&] { return std::ranges::none_of(consumers_, &Consumer::is_connected); };
  if (cluster_.get_scheduler().run_until(is_idle, kPhaseTimeout)) return {};
  return make_violation("a consumer of the change feed is still running after the faults ended");
}

Result<void> FeedChecker::run_session(Consumer& consumer, Script script) {
  start_session(consumer, random_.draw_element(cluster_.get_writers()), std::move(script));
  TRY(wait_for_consumers());
  return *consumer.result;
}

Result<void> FeedChecker::prepare_tables() {
  TRY(run_session(consumers_.front(), [&](TestSession& session) -> Result<void> {
    table_names_ = TRY(query_rows(session, "SELECT tablename FROM pg_tables"));
    std::string script;
    for (const std::string& name : table_names_) {
      script += fmt::format("ALTER TABLE {} REPLICA IDENTITY FULL;", name);
    }
    return query_rows(session, script).map([](const Transcript&) {});
  }));
  for (Consumer& consumer : consumers_) {
    consumer.start_time = cluster_.get_scheduler().get_time() + random_.draw_duration(1ms, 1s);
  }
  return {};
}

void FeedChecker::connect_consumers() {
  for (Consumer& consumer : consumers_) {
    const NodeId writer = random_.draw_element(cluster_.get_writers());
    if (consumer.is_connected() || !cluster_.is_ready(writer) ||
        cluster_.get_scheduler().get_time() < consumer.start_time) {
      continue;
    }
    start_session(consumer, writer, [this, &consumer](TestSession& session) {
      Result<void> result = follow_feed(consumer, session);
      CHECK(result || absl::StrContains(kExpectedErrors, get_sqlstate(result.error()->code)),
            "{} failed: {}", consumer.slot_name, result.error()->message);
      return result;
    });
  }
}

Result<void> FeedChecker::follow_feed(Consumer& consumer, TestSession& session) {
  if (!consumer.tables) return copy_tables(consumer, session);
  TRY(apply_changes(consumer, session, random_.draw_size(1, 2000)));
  sleep_fiber(random_.draw_duration(1ms, 300ms));
  if (random_.draw_bool(0.3)) return {};
  TRY(query_rows(session, fmt::format("SELECT pg_replication_slot_advance('{}', '{}')",
                                      consumer.slot_name, format_lsn(consumer.applied_lsn))));
  consumer.confirmed_lsn = consumer.applied_lsn;
  return {};
}

Result<void> FeedChecker::copy_tables(Consumer& consumer, TestSession& session) {
  if (TRY(query_rows(session, "SELECT 1 FROM pg_publication")).empty()) {
    TRY(query_rows(session, fmt::format("CREATE PUBLICATION everything FOR TABLE {}",
                                        fmt::join(table_names_, ", "))));
  }
  // An earlier attempt may have left one, also with an unknown outcome.
  if (const auto result = query_rows(session, "DROP_REPLICATION_SLOT " + consumer.slot_name);
      !result && result.error()->code != ErrorCode::kUndefinedObject) {
    return Failure(result.error());
  }
  TRY(query_rows(session, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"));
  const Transcript slot = TRY(query_rows(
      session, fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL {} (SNAPSHOT 'use')",
                           consumer.slot_name, uses_pgoutput_ ? "pgoutput" : "test_decoding")));
  const std::vector<std::string> fields = absl::StrSplit(slot.at(0), '|');
  consumer.confirmed_lsn = consumer.applied_lsn = TRY(parse_lsn(fields.at(1)));
  consumer.tables = TRY(read_tables(session));
  return query_rows(session, "COMMIT").map([](const Transcript&) {});
}

Result<FeedChecker::Tables> FeedChecker::read_tables(TestSession& session) const {
  Tables tables;
  for (const std::string& name : table_names_) {
    std::multiset<TableRow>& rows = tables[name];
    for (const std::string& line : TRY(query_rows(session, "TABLE " + name))) {
      const std::vector<std::string> values = absl::StrSplit(line, '|');
      TableRow row;
      for (std::size_t index = 0; index < values.size(); ++index) {
        const std::string& column = session.last_columns.at(index).name;
        if (values[index] != "NULL" && column != kIgnoredColumn) row[column] = values[index];
      }
      rows.insert(std::move(row));
    }
  }
  return tables;
}

Result<void> FeedChecker::apply_changes(Consumer& consumer, TestSession& session,
                                        std::optional<std::size_t> max_row_count) {
  const Transcript lines = TRY(query_rows(
      session,
      fmt::format(
          "SELECT lsn, data FROM pg_logical_slot_peek_{}changes('{}', NULL, {}{})",
          uses_pgoutput_ ? "binary_" : "", consumer.slot_name, max_row_count.value_or(0),
          uses_pgoutput_ ? ", 'proto_version', '1', 'publication_names', 'everything'" : "")));
  PgoutputDecoder decoder;
  std::vector<std::string> changes;
  for (const std::string& line : lines) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(line, absl::MaxSplits('|', 1));
    const std::optional<std::string> change =
        uses_pgoutput_ ? decoder.decode_message(fields.second) : fields.second;
    if (!change) continue;
    changes.push_back(*change);
    if (!change->starts_with("COMMIT")) continue;
    const std::uint64_t lsn = TRY(parse_lsn(fields.first));
    CHECK(lsn > consumer.confirmed_lsn, "{} repeats the confirmed LSN {}", consumer.slot_name, lsn);
    CHECK(transactions_.try_emplace(lsn, changes).first->second == changes,
          "the transaction that ends at LSN {} has changed", lsn);
    for (std::size_t index = 1; lsn > consumer.applied_lsn && index + 1 < changes.size(); ++index) {
      apply_change(*consumer.tables, changes[index]);
    }
    changes.clear();
    if (lsn <= consumer.applied_lsn) continue;
    consumer.applied_lsn = lsn;
    ++applied_count_;
    std::int64_t total_balance = 0;
    for (const TableRow& account : consumer.tables->at("accounts")) {
      total_balance += std::stoll(account.at("balance"));
    }
    CHECK(total_balance == 0, "the balances add up to {} at LSN {}", total_balance, lsn);
  }
  CHECK(changes.empty(), "the last transaction of {} is incomplete", consumer.slot_name);
  return {};
}

void FeedChecker::apply_change(Tables& tables, const std::string& change) const {
  static const RE2 kChange(R"(table (.*?): (\w+):(?: old-key:(.*) new-tuple:)?(.*))");
  std::string names;
  std::string event;
  std::string old_row;
  std::string row;
  CHECK(RE2::FullMatch(change, kChange, &names, &event, &old_row, &row), "{}", change);
  for (const absl::string_view qualified_name : absl::StrSplit(names, ", ")) {
    const std::string name(qualified_name.substr(qualified_name.find('.') + 1));
    if (!uses_pgoutput_ && std::ranges::count(kTransientTables, name) > 0) continue;
    CHECK(tables.contains(name), "the feed has a change of the unexpected table {}", name);
    std::multiset<TableRow>& rows = tables.at(name);
    if (event == "TRUNCATE") {
      rows.clear();
      continue;
    }
    if (event != "INSERT") {
      CHECK(rows.extract(parse_row(event == "DELETE" ? row : old_row)),
            "the copy lacks the old row of {}", change.substr(0, 200));
    }
    if (event == "DELETE") continue;
    TableRow new_row = parse_row(row);
    for (const auto& [table, column] : kUniqueColumns) {
      const auto has_same_key = [&, key = column](const TableRow& other) {
        return other.at(key) == new_row.at(key);
      };
      CHECK(name != table || std::ranges::none_of(rows, has_same_key),
            "the copy already has the key of {}", change.substr(0, 200));
    }
    rows.insert(std::move(new_row));
  }
}

Result<void> FeedChecker::check_final_state() {
  TRY(wait_for_consumers());
  // A slot is released in the background after a failure.
  cluster_.get_scheduler().run_for(3s);
  for (Consumer& consumer : consumers_) {
    TRY(run_session(consumer, [&](TestSession& session) -> Result<void> {
      if (!consumer.tables) TRY(copy_tables(consumer, session));
      TRY(apply_changes(consumer, session, std::nullopt));
      for (const auto& [name, rows] : TRY(read_tables(session))) {
        if (consumer.tables->at(name) != rows)
          return make_violation("the copy of {} by {} differs", name, consumer.slot_name);
      }
      return query_rows(session, "DROP_REPLICATION_SLOT " + consumer.slot_name)
          .map([](const Transcript&) {});
    }));
  }
  const NodeId writer = cluster_.get_writers().front();
  start_session(consumers_.front(), writer, [&](TestSession&) -> Result<void> {
    const auto runner = cluster_.find_writer(writer)->engine.create_runner();
    for (;; sleep_fiber(100ms)) {
      const std::unique_ptr<Transaction> snapshot = TRY(runner->begin({}));
      const auto batches =
          snapshot->scan(kFeedBatchTree, {}, ScanDirection::kForward, ReadMode::kUntracked);
      if (!TRY(batches->advance())) return {};
    }
  });
  TRY(wait_for_consumers());
  return *consumers_.front().result;
}

}  // namespace quorate::simulation
