#include "sql/replication/change_decoder.h"

#include "sql/catalog/catalog_store.h"
#include "sql/table/row_format.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxCachedTableCount = 16'384;

Failure make_malformed_change_error(Lsn lsn) {
  return make_error(ErrorCode::kDataCorrupted, "the change at LSN {} is malformed", lsn);
}

}  // namespace

ChangeDecoder::CachedTable::CachedTable(PublishedTable description, ObjectId id)
    : version{std::move(description), id},
      row_decoder(version.table, ColumnMask(version.table.columns.size(), true)),
      identity_decoder(version.table, make_column_mask(version.table, version.identity_columns)) {}

ChangeDecoder::ChangeDecoder(StatementContext& context, std::unique_ptr<OutputPlugin> plugin,
                             MessageHandler handle_message)
    : context_(context), plugin_(std::move(plugin)) {
  plugin_->send_message = [this, handle = std::move(handle_message)](std::string_view message) {
    return handle(record_, lsn_, message);
  };
}

Result<void> ChangeDecoder::decode_record(Transaction& snapshot, const Catalog& catalog,
                                          const FeedRecord& record) {
  if (tables_.size() > kMaxCachedTableCount) tables_.clear();
  catalog_ = &catalog;
  record_ = record;
  lsn_ = record.begin_lsn + 1;
  has_output_ = false;
  // The start of a change that continues in the next part.
  std::string remainder;
  TRY(read_record_bytes(snapshot, record, [&](std::string_view bytes) -> Result<void> {
    const bool has_remainder = !remainder.empty();
    if (has_remainder) bytes = remainder.append(bytes);
    std::string_view change;
    for (Decoder decoder(bytes); decoder.read(change); bytes = decoder.get_remainder()) {
      TRY(decode_change(snapshot, change));
      lsn_ += change.size();
      if (handle_progress) TRY(handle_progress());
    }
    if (has_remainder) {
      remainder.erase(0, remainder.size() - bytes.size());
    } else {
      remainder = bytes;
    }
    return {};
  }));
  if (!remainder.empty()) return make_malformed_change_error(lsn_);
  lsn_ = record.end_lsn;
  return has_output_ ? plugin_->write_commit(record) : Result<void>();
}

Result<const ChangeDecoder::CachedTable*> ChangeDecoder::load_table(Transaction& snapshot,
                                                                    ObjectId id) {
  if (const auto cached = tables_.find(id); cached != tables_.end()) return cached->second.get();
  PublishedTable version = TRY(read_published_table(snapshot, id));
  const auto* schema = catalog_->find_object<TableSchema>(version.table.id);
  // A renaming gives each table of its publication a new version.
  if (!version.has_new_names && (schema == nullptr || schema->published_table_id != id)) {
    if (!legacy_renamings_) legacy_renamings_ = TRY(infer_legacy_renamings(snapshot, *catalog_));
    apply_legacy_renamings(*legacy_renamings_, id, version);
  }
  auto table = std::make_unique<const CachedTable>(std::move(version), id);
  return tables_.emplace(id, std::move(table)).first->second.get();
}

Result<void> ChangeDecoder::decode_change(Transaction& snapshot, std::string_view encoding) {
  Decoder decoder(encoding);
  TableChange change;
  if (!decoder.read(change)) return make_malformed_change_error(lsn_);
  if (change.event == TriggerEvent::kTruncate)
    return decode_truncation(snapshot, TRY(decode<Truncation>(decoder.get_remainder())));
  const CachedTable& table = *TRY(load_table(snapshot, change.published_table_id));
  if (!TRY(plugin_->includes_event(table.version, change.event))) return {};
  return decode_row_change(table, change);
}

Result<void> ChangeDecoder::decode_row_change(const CachedTable& table, const TableChange& change) {
  const TableSchema& schema = table.version.table;
  const auto decode_row = [&](const RowDecoder& decoder, const std::optional<ChangedRow>& stored,
                              std::vector<Value>& row) {
    row.assign(stored ? schema.columns.size() : 0, Value());
    return stored ? decoder.decode_row(context_, {stored->key, stored->fields}, row)
                  : Result<void>();
  };
  TRY(decode_row(table.identity_decoder, change.old_row, old_row_));
  TRY(decode_row(table.row_decoder, change.new_row, new_row_));
  const auto is_unchanged = [&](std::uint16_t index) {
    return have_same_encoding(schema.columns[index].type, old_row_[index], new_row_[index]);
  };
  if (change.old_row && change.new_row && schema.replica_identity != ReplicaIdentity::kFull &&
      std::ranges::all_of(table.version.identity_columns, is_unchanged)) {
    old_row_.clear();
  }
  RowChange row_change{change.event, old_row_, new_row_};
  if (!TRY(plugin_->filter_change(table.version, row_change))) return {};
  TRY(begin_output());
  return plugin_->write_row_change(table.version, row_change);
}

Result<void> ChangeDecoder::decode_truncation(Transaction& snapshot, const Truncation& truncation) {
  std::vector<const TableVersion*> tables;
  for (const ObjectId id : truncation.published_table_ids) {
    const TableVersion& table = TRY(load_table(snapshot, id))->version;
    if (TRY(plugin_->includes_event(table, TriggerEvent::kTruncate))) tables.push_back(&table);
  }
  if (tables.empty()) return {};
  TRY(begin_output());
  return plugin_->write_truncation(tables, truncation);
}

Result<void> ChangeDecoder::begin_output() {
  return std::exchange(has_output_, true) ? Result<void>() : plugin_->write_begin(record_);
}

}  // namespace quorate
