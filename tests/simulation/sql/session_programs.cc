#include "tests/simulation/sql/session_programs.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

namespace quorate::simulation {
namespace {

Result<void> announce_number(SqlClient& client, const SqlDataset& /*dataset*/) {
  return client.run_transaction([&]() -> Result<void> {
    if (client.random.draw_bool(0.2)) {
      TRY(client.write("SAVEPOINT undone"));
      TRY(client.write("NOTIFY numbers, 'undone'"));
      TRY(client.write("ROLLBACK TO undone"));
    }
    return client.write("INSERT INTO announcements VALUES (nextval('numbers'))");
  });
}

Result<std::set<std::string>> read_announcements(SqlClient& client) {
  const Transcript rows = TRY(client.query("TABLE announcements"));
  return std::set(rows.begin(), rows.end());
}

// A listener receives each later commit once, and nothing else.
Result<void> listen_to_numbers(SqlClient& client, const SqlDataset& dataset) {
  TRY(client.query("UNLISTEN *"));
  TRY(client.query("SET quorate.read_consistency = strong"));
  std::set<std::string> known_numbers = TRY(read_announcements(client));
  TRY(client.query("LISTEN numbers"));
  const std::set<std::string> optional_numbers = TRY(read_announcements(client));
  TRY(announce_number(client, dataset));
  TRY(client.query("SELECT pg_sleep(0.02)"));
  const std::set<std::string> required_numbers = TRY(read_announcements(client));
  // Returns only after a poll.
  TRY(client.query("LISTEN other"));
  const auto notifications = client.get_session().take_notifications();
  const std::set<std::string> committed_numbers = TRY(read_announcements(client));
  for (const auto& received : notifications) {
    const std::string& number = received->notification.payload;
    CHECK(committed_numbers.contains(number), "notification {} has not committed", number);
    CHECK(known_numbers.insert(number).second, "notification {} is repeated or too old", number);
  }
  for (const std::string& number : required_numbers) {
    CHECK(known_numbers.contains(number) || optional_numbers.contains(number),
          "notification {} is lost", number);
  }
  return client.query("UNLISTEN *").map([](const Transcript&) {});
}

// Only the lock keeps the numbers distinct. A row without a number is that of a plain write.
Result<void> take_ticket(SqlClient& client, const SqlDataset& /*dataset*/) {
  const bool takes_lock = client.random.draw_bool(0.7);
  return client.run_transaction([&]() -> Result<void> {
    if (!takes_lock) return client.write("INSERT INTO tickets VALUES (NULL)");
    TRY(client.write("LOCK tickets IN EXCLUSIVE MODE"));
    return client.write("INSERT INTO tickets SELECT count(*) FROM tickets");
  });
}

// A transfer passes through a temporary table, which must hold its rows exactly if it has
// committed.
Result<void> stage_transfer(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t source = client.random.draw_index(dataset.account_count - 1);
  const bool creates_in_block = client.random.draw_bool(0.3);
  constexpr const char* kCreate = "CREATE TEMP TABLE staged (id int PRIMARY KEY, amount int)";
  TRY(client.query(client.random.draw_one_of({"DISCARD TEMP", "DROP TABLE IF EXISTS staged"})));
  if (!creates_in_block) TRY(client.query(kCreate));
  Result<void> result = client.run_transaction([&]() -> Result<void> {
    if (creates_in_block) TRY(client.write(kCreate));
    TRY(client.write(fmt::format("INSERT INTO staged VALUES ({0}, -1), ({0} + 1, 1)", source)));
    TRY(
        client.write("UPDATE accounts SET balance = balance + amount FROM staged "
                     "WHERE accounts.id = staged.id"));
    return client.write("SELECT 'account ' || id, amount FROM staged");
  });
  if (!result && result.error()->code != ErrorCode::kSerializationFailure) return result;
  TRY(client.query("CREATE TEMP TABLE IF NOT EXISTS staged ()"));
  const std::string row_count = TRY(client.query("SELECT count(*) FROM staged")).at(0);
  CHECK(row_count == (client.has_committed() ? "2" : "0"), "{} rows are staged", row_count);
  return result;
}

}  // namespace

std::span<const SqlProgram> get_session_programs() {
  static constexpr std::array kPrograms = {
      SqlProgram{"announce_number", announce_number, 1},
      SqlProgram{"listen_to_numbers", listen_to_numbers, 0.5, "57P01"},
      SqlProgram{"stage_transfer", stage_transfer, 1, "23514"},
      SqlProgram{"take_ticket", take_ticket, 0.5, "57P01"}};
  return kPrograms;
}

Result<void> create_session_tables(SqlClient& client) {
  TRY(client.query(R"(DO $schema$ BEGIN
    CREATE TABLE tickets (number bigint);
    CREATE TABLE announcements (number bigint);
    CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      PERFORM pg_notify('numbers', NEW.number::text);
      RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER announce AFTER INSERT ON announcements INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION announce();
    CREATE TABLE announcement_copies (number bigint);
    CREATE FUNCTION copy_announcements() RETURNS trigger LANGUAGE plpgsql AS $$
      DECLARE numbers CURSOR FOR TABLE inserted;
    BEGIN
      FOR entry IN numbers LOOP INSERT INTO announcement_copies VALUES (entry.number); END LOOP;
      RETURN NULL;
    END $$;
    CREATE TRIGGER copy_rows AFTER INSERT ON announcements REFERENCING NEW TABLE inserted
      EXECUTE FUNCTION copy_announcements();
  END $schema$)"));
  return {};
}

Result<void> verify_session_tables(SqlClient& client) {
  TRY(expect_no_rows(client,
                     "(TABLE announcements EXCEPT ALL TABLE announcement_copies) UNION ALL (TABLE "
                     "announcement_copies EXCEPT ALL TABLE announcements)"));
  return expect_no_rows(client, "SELECT number FROM tickets GROUP BY 1 HAVING count(number) > 1");
}

}  // namespace quorate::simulation
