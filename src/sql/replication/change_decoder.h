#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/publication_renamings.h"
#include "sql/replication/output_plugin.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// Turns the records of the change feed into the messages of an output plugin.
class ChangeDecoder {
 public:
  using MessageHandler =
      std::function<Result<void>(const FeedRecord& record, Lsn lsn, std::string_view message)>;

  ChangeDecoder(StatementContext& context, std::unique_ptr<OutputPlugin> plugin,
                MessageHandler handle_message);
  ChangeDecoder(const ChangeDecoder&) = delete;
  ChangeDecoder& operator=(const ChangeDecoder&) = delete;
  ~ChangeDecoder() = default;

  // Keeps only one change in memory at a time. catalog must be that of snapshot.
  Result<void> decode_record(Transaction& snapshot, const Catalog& catalog,
                             const FeedRecord& record);

  // If set, it is called after each change, also one without a message.
  std::function<Result<void>()> handle_progress;

 private:
  struct CachedTable {
    CachedTable(PublishedTable description, ObjectId id);

    TableVersion version;
    RowDecoder row_decoder;
    RowDecoder identity_decoder;
  };

  Result<const CachedTable*> load_table(Transaction& snapshot, ObjectId id);
  Result<void> decode_change(Transaction& snapshot, std::string_view encoding);
  Result<void> decode_row_change(const CachedTable& table, const TableChange& change);
  Result<void> decode_truncation(Transaction& snapshot, const Truncation& truncation);
  // Call before each change of the current record is written.
  Result<void> begin_output();

  StatementContext& context_;
  std::unique_ptr<OutputPlugin> plugin_;
  absl::flat_hash_map<ObjectId, std::unique_ptr<const CachedTable>> tables_;
  // Inferred for the first version that can precede one.
  std::optional<std::vector<PublicationRenaming>> legacy_renamings_;

  // Valid during decode_record.
  const Catalog* catalog_ = nullptr;
  FeedRecord record_;
  // Of the next message.
  Lsn lsn_ = 0;
  bool has_output_ = false;
  std::vector<Value> old_row_;
  std::vector<Value> new_row_;
};

}  // namespace quorate
