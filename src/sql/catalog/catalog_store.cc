#include "sql/catalog/catalog_store.h"

#include <array>
#include <boost/endian/conversion.hpp>
#include <string>

#include "base/codec.h"
#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

constexpr std::string_view kHeaderKey;
constexpr std::size_t kChunkKeyBytes = sizeof(ObjectId) + sizeof(std::uint32_t);
constexpr std::size_t kChunkBytes = kMaxEntryBytes - kChunkKeyBytes;

std::string make_chunk_key(ObjectId id, std::uint32_t chunk_number) {
  std::array<unsigned char, kChunkKeyBytes> key{};
  boost::endian::store_big_u32(key.data(), id);
  boost::endian::store_big_u32(key.data() + sizeof(id), chunk_number);
  return {key.begin(), key.end()};
}

}  // namespace

Result<CatalogHeader> read_catalog_header(Transaction& transaction) {
  const std::optional<std::string_view> encoding =
      TRY(transaction.get(kCatalogTree, kHeaderKey, ReadMode::kSnapshot));
  if (!encoding) return CatalogHeader{};
  std::uint32_t format_version = 0;
  if (!Decoder(*encoding).read(format_version) || format_version != kCatalogFormatVersion) {
    return make_error(ErrorCode::kDataCorrupted,
                      "the catalog has format version {}, but this build reads version {}",
                      format_version, kCatalogFormatVersion);
  }
  return decode<CatalogHeader>(*encoding);
}

Result<void> write_catalog_header(Transaction& transaction, const CatalogHeader& header) {
  return transaction.put(kCatalogTree, kHeaderKey, encode(header));
}

Result<Catalog::ObjectMap> read_catalog_objects(Transaction& transaction) {
  Catalog::ObjectMap objects;
  const std::unique_ptr<Cursor> cursor = transaction.scan(
      kCatalogTree, {.begin = make_chunk_key(0, 0)}, ScanDirection::kForward, ReadMode::kSnapshot);
  std::string encoding;
  while (TRY(cursor->advance())) {
    encoding.append(cursor->get_value());
    if (cursor->get_value().size() == kChunkBytes) continue;
    auto object = std::make_shared<const CatalogObject>(TRY(decode<CatalogObject>(encoding)));
    const ObjectId id = std::visit([](const auto& schema) { return schema.id; }, *object);
    objects.emplace(id, std::move(object));
    encoding.clear();
  }
  return objects;
}

Result<void> write_catalog_object(Transaction& transaction, ObjectId id,
                                  const CatalogObject* object) {
  std::uint32_t chunk_number = 0;
  if (object != nullptr) {
    // The last chunk is the only one that is not full, so it can be empty.
    const std::string encoding = encode(*object);
    for (std::size_t offset = 0; offset <= encoding.size(); offset += kChunkBytes) {
      TRY(transaction.put(kCatalogTree, make_chunk_key(id, chunk_number++),
                          std::string_view(encoding).substr(offset, kChunkBytes)));
    }
  }
  while (TRY(transaction.erase(kCatalogTree, make_chunk_key(id, chunk_number)))) {
    ++chunk_number;
  }
  return {};
}

}  // namespace quorate
