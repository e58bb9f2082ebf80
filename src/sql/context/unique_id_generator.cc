#include "sql/context/unique_id_generator.h"

#include <bit>
#include <boost/endian/conversion.hpp>

namespace quorate {
namespace {

constexpr std::uint64_t kIdBlockSize = std::uint64_t{1} << 24U;

}  // namespace

UniqueId UniqueIdGenerator::generate_id(WriterEpoch writer_epoch,
                                        std::atomic<std::uint64_t>& block_count) {
  if (next_number_ % kIdBlockSize == 0) next_number_ = block_count++ * kIdBlockSize;
  std::array<unsigned char, sizeof(UniqueId)> id{};
  boost::endian::store_big_u32(id.data(), writer_epoch.epoch);
  id[sizeof(writer_epoch.epoch)] = writer_epoch.slot;
  boost::endian::store_big_u64(&id[sizeof(writer_epoch.epoch) + sizeof(writer_epoch.slot)],
                               next_number_++);
  return std::bit_cast<UniqueId>(id);
}

}  // namespace quorate
