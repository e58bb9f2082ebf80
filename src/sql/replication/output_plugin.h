#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/published_table.h"
#include "sql/context/session_context.h"
#include "txn/feed/feed_reader.h"
#include "txn/feed/replication_slots.h"

namespace quorate {

struct PluginOption {
  std::string name;
  std::optional<std::string> value;

  // An option without a value is true.
  [[nodiscard]] Result<bool> parse_boolean() const;
  [[nodiscard]] Failure make_unknown_option_error() const;
};

// A PublishedTable and its id.
struct TableVersion : PublishedTable {
  ObjectId id = 0;
};

// Each row has one value for each column, or none if it is absent. In an old row, the columns
// outside the replica identity are NULL.
struct RowChange {
  TriggerEvent event = TriggerEvent::kInsert;
  std::span<const Value> old_row;
  std::span<const Value> new_row;
};

// Formats the changes of the feed for one consumer. Each function that returns a Result passes its
// messages to send_message.
class OutputPlugin {
 public:
  virtual ~OutputPlugin() = default;

  [[nodiscard]] virtual bool has_binary_output() const = 0;
  // Fails if the consumer cannot follow its publications as catalog defines them. Call it with the
  // catalog of each snapshot from which changes are read.
  [[nodiscard]] virtual Result<void> check_publications(const Catalog& /*catalog*/) const {
    return {};
  }
  // A transaction without an included change is not shown.
  virtual Result<bool> includes_event(const TableVersion& /*table*/, TriggerEvent /*event*/) {
    return true;
  }
  // Returns false if the change is not shown. Can turn an update into an insertion or a deletion.
  virtual Result<bool> filter_change(const TableVersion& /*table*/, RowChange& /*change*/) {
    return true;
  }

  virtual Result<void> write_begin(const FeedRecord& record) = 0;
  virtual Result<void> write_row_change(const TableVersion& table, const RowChange& change) = 0;
  virtual Result<void> write_truncation(std::span<const TableVersion* const> tables,
                                        const Truncation& truncation) = 0;
  virtual Result<void> write_commit(const FeedRecord& record) = 0;

  std::function<Result<void>(std::string_view)> send_message;
};

// Returns the transaction id that consumers see. It is unrelated to pg_current_xact_id.
[[nodiscard]] std::uint32_t get_feed_transaction_id(const FeedRecord& record);

Result<void> check_plugin_name(std::string_view name);

// context must outlive the result. Its settings determine the text of values.
Result<std::unique_ptr<OutputPlugin>> create_output_plugin(SessionContext& context,
                                                           const ReplicationSlot& slot,
                                                           std::span<const PluginOption> options);
Result<std::unique_ptr<OutputPlugin>> create_pgoutput(SessionContext& context,
                                                      std::span<const PluginOption> options);
Result<std::unique_ptr<OutputPlugin>> create_test_decoding(SessionContext& context,
                                                           std::span<const PluginOption> options,
                                                           bool shows_unpublished_changes);

}  // namespace quorate
