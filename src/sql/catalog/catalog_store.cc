#include "sql/catalog/catalog_store.h"

#include <array>
#include <boost/endian/conversion.hpp>
#include <string>

#include "base/codec.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

// That of the first release.
constexpr std::uint32_t kOldestFormatVersion = 4;
constexpr std::string_view kHeaderKey;
constexpr std::size_t kChunkKeyBytes = sizeof(ObjectId) + sizeof(std::uint32_t);
constexpr std::size_t kChunkBytes = kMaxEntryBytes - kChunkKeyBytes;

std::string make_chunk_key(ObjectId id, std::uint32_t chunk_number) {
  std::array<unsigned char, kChunkKeyBytes> key{};
  boost::endian::store_big_u32(key.data(), id);
  boost::endian::store_big_u32(key.data() + sizeof(id), chunk_number);
  return {key.begin(), key.end()};
}

// Without an encoding, erases all chunks of id.
Result<void> write_chunks(Transaction& transaction, TreeId tree, ObjectId id,
                          const std::optional<std::string>& encoding) {
  std::uint32_t chunk_number = 0;
  // The last chunk is the only one that is not full, so it can be empty.
  for (std::size_t offset = 0; encoding && offset <= encoding->size(); offset += kChunkBytes) {
    TRY(transaction.put(tree, make_chunk_key(id, chunk_number++),
                        std::string_view(*encoding).substr(offset, kChunkBytes)));
  }
  while (TRY(transaction.erase(tree, make_chunk_key(id, chunk_number)))) {
    ++chunk_number;
  }
  return {};
}

// Returns the empty string if id has no chunks.
Result<std::string> read_chunks(Transaction& transaction, TreeId tree, ObjectId id, ReadMode mode) {
  std::string encoding;
  for (std::uint32_t chunk_number = 0;; ++chunk_number) {
    const std::optional<std::string_view> chunk =
        TRY(transaction.get(tree, make_chunk_key(id, chunk_number), mode));
    if (!chunk) return encoding;
    encoding.append(*chunk);
  }
}

// A value of kCatalogChangeTree.
struct CatalogChange {
  std::uint64_t change_count = 0;
  ObjectId object_id = 0;
};

std::string make_change_key(std::uint64_t change_count) {
  constexpr std::uint32_t kRingSize = 4096;
  return make_chunk_key(0, change_count % kRingSize);
}

}  // namespace

Result<CatalogHeader> read_catalog_header(Transaction& transaction, ReadMode mode) {
  const std::optional<std::string_view> encoding =
      TRY(transaction.get(kCatalogTree, kHeaderKey, mode));
  if (!encoding) return CatalogHeader{};
  std::uint32_t format_version = 0;
  if (!Decoder(*encoding).read(format_version) || format_version < kOldestFormatVersion ||
      format_version > kCatalogFormatVersion) {
    return make_error(ErrorCode::kDataCorrupted,
                      "the catalog has format version {}, but this build reads versions {} to {}",
                      format_version, kOldestFormatVersion, kCatalogFormatVersion);
  }
  return decode<CatalogHeader>(*encoding);
}

Result<void> write_catalog_header(Transaction& transaction, CatalogHeader header) {
  header.format_version = kCatalogFormatVersion;
  return transaction.put(kCatalogTree, kHeaderKey, encode(header));
}

KeyRange get_catalog_object_range() {
  return {.begin = make_chunk_key(0, 0)};
}

Result<Catalog::ObjectMap> read_catalog_objects(Transaction& transaction) {
  return read_catalog_objects(*transaction.scan(kCatalogTree, get_catalog_object_range(),
                                                ScanDirection::kForward, ReadMode::kUntracked));
}

Result<Catalog::ObjectMap> read_catalog_objects(Cursor& cursor) {
  std::vector<CatalogObject> objects;
  std::string encoding;
  while (TRY(cursor.advance())) {
    encoding.append(cursor.get_value());
    if (cursor.get_value().size() == kChunkBytes) continue;
    objects.push_back(TRY(decode_catalog_object(encoding)));
    encoding.clear();
  }
  return make_object_map(std::move(objects));
}

Result<void> write_catalog_object(Transaction& transaction, ObjectId id,
                                  const CatalogObject* object) {
  return write_chunks(
      transaction, kCatalogTree, id,
      object == nullptr ? std::nullopt : std::optional(encode_catalog_object(*object)));
}

Result<void> record_catalog_change(Transaction& transaction, std::uint64_t change_count,
                                   ObjectId id) {
  return transaction.put(kCatalogChangeTree, make_change_key(change_count),
                         encode(CatalogChange{change_count, id}));
}

Result<std::optional<Catalog::ObjectMap>> read_catalog_changes(Transaction& transaction,
                                                               std::uint64_t old_change_count,
                                                               std::uint64_t change_count) {
  Catalog::ObjectMap objects;
  for (std::uint64_t count = old_change_count + 1; count <= change_count; ++count) {
    const std::optional<std::string_view> encoding =
        TRY(transaction.get(kCatalogChangeTree, make_change_key(count), ReadMode::kUntracked));
    if (!encoding) return std::nullopt;
    const CatalogChange change = TRY(decode<CatalogChange>(*encoding));
    if (change.change_count != count) return std::nullopt;
    objects.try_emplace(change.object_id);
  }
  for (auto& [id, object] : objects) {
    const std::string encoding =
        TRY(read_chunks(transaction, kCatalogTree, id, ReadMode::kUntracked));
    if (encoding.empty()) continue;
    object = std::make_shared<const CatalogObject>(TRY(decode_catalog_object(encoding)));
  }
  return objects;
}

Result<std::vector<ObjectId>> list_published_table_ids(Transaction& transaction) {
  std::vector<ObjectId> ids;
  const auto cursor =
      transaction.scan(kPublishedTableTree, {}, ScanDirection::kForward, ReadMode::kUntracked);
  while (TRY(cursor->advance())) {
    const ObjectId id = boost::endian::load_big_u32(
        reinterpret_cast<const unsigned char*>(cursor->get_key().data()));
    if (ids.empty() || ids.back() != id) ids.push_back(id);
  }
  return ids;
}

Result<PublishedTable> read_published_table(Transaction& transaction, ObjectId id) {
  return decode_published_table(
      TRY(read_chunks(transaction, kPublishedTableTree, id, ReadMode::kUntracked)));
}

Result<void> write_published_table(Transaction& transaction, ObjectId id,
                                   const PublishedTable& table) {
  return write_chunks(transaction, kPublishedTableTree, id, encode_published_table(table));
}

Result<std::vector<StoredProposal>> read_proposals(Transaction& transaction) {
  // A transaction must not conflict with the publication of its own proposal.
  const std::string encoding =
      TRY(read_chunks(transaction, kProposalTree, 0, ReadMode::kUntracked));
  if (encoding.empty()) return std::vector<StoredProposal>();
  return decode_proposals(encoding);
}

Result<void> write_proposals(Transaction& transaction,
                             const std::vector<StoredProposal>& proposals) {
  return write_chunks(
      transaction, kProposalTree, 0,
      proposals.empty() ? std::nullopt : std::optional(encode_proposals(proposals)));
}

Result<ProposalOutcome> read_proposal_outcome(Transaction& transaction, std::string_view id) {
  const std::optional<std::string_view> encoding =
      TRY(transaction.get(kProposalOutcomeTree, id, ReadMode::kSnapshot));
  return encoding ? decode<ProposalOutcome>(*encoding) : ProposalOutcome::kUndecided;
}

Result<void> decide_proposal(Transaction& transaction, std::string_view id,
                             ProposalOutcome outcome) {
  TRY(transaction.insert(kProposalOutcomeTree, id, encode(outcome)));
  return {};
}

Catalog::ObjectMap make_object_map(std::vector<CatalogObject> objects) {
  Catalog::ObjectMap objects_by_id;
  for (CatalogObject& object : objects) {
    const ObjectId id = get_object_id(object);
    objects_by_id.emplace(id, std::make_shared<const CatalogObject>(std::move(object)));
  }
  return objects_by_id;
}

}  // namespace quorate
