#include "types/bytes.h"
#include "types/formats/bytes_format.h"
#include "types/functions/digest.h"
#include "types/functions/registry.h"

// gen_random_uuid, and the functions of the extension uuid-ossp. RFC 4122 defines the versions.

namespace quorate {
namespace {

using enum TypeId;

// Keeps 16 bytes, and sets the version and the variant in them.
std::string make_uuid(std::string bytes, unsigned version) {
  bytes.resize(kUuidBytes);
  bytes[6] = static_cast<char>((static_cast<std::uint8_t>(bytes[6]) & 0x0FU) | version << 4U);
  bytes[8] = static_cast<char>((static_cast<std::uint8_t>(bytes[8]) & 0x3FU) | 0x80U);
  return bytes;
}

std::string generate_random_uuid(const Call& call) {
  std::string bytes;
  append_big_endian(call.context.random.generate_bits(), bytes);
  append_big_endian(call.context.random.generate_bits(), bytes);
  return make_uuid(std::move(bytes), 4);
}

// The clock sequence and the node are random, so the node has the multicast bit.
std::string generate_time_uuid(const Call& call) {
  constexpr std::uint64_t kTicksFrom1582To2000 = 131'659'776'000'000'000;
  constexpr std::uint64_t kTicksPerMicrosecond = 10;
  constexpr std::uint64_t kMulticastBit = std::uint64_t{1} << 40U;
  const std::uint64_t ticks =
      kTicksFrom1582To2000 + (kTicksPerMicrosecond * call.context.statement_timestamp);
  std::string bytes;
  append_big_endian(static_cast<std::uint32_t>(ticks), bytes);
  append_big_endian(static_cast<std::uint16_t>(ticks >> 32U), bytes);
  append_big_endian(static_cast<std::uint16_t>(ticks >> 48U), bytes);
  append_big_endian(call.context.random.generate_bits() | kMulticastBit, bytes);
  return make_uuid(std::move(bytes), 1);
}

template <unsigned kVersion, const EVP_MD* (*kAlgorithm)()>
Result<std::string> derive_name_uuid(std::string_view namespace_uuid, std::string_view name) {
  return make_uuid(TRY(compute_digest_with(kAlgorithm(), std::string(namespace_uuid).append(name))),
                   kVersion);
}

template <char kDigit>
Result<std::string> get_namespace_uuid() {
  return parse_uuid(fmt::format("6ba7b81{}-9dad-11d1-80b4-00c04fd430c8", kDigit));
}

}  // namespace

void register_uuid_functions(Registry& registry) {
  for (const std::string_view name : {"gen_random_uuid", "uuid_generate_v4"}) {
    registry.add_function(name, {}, kUuid, adapt<generate_random_uuid>(), kVolatileFunction);
  }
  for (const std::string_view name : {"uuid_generate_v1", "uuid_generate_v1mc"}) {
    registry.add_function(name, {}, kUuid, adapt<generate_time_uuid>(), kVolatileFunction);
  }
  registry.add_function("uuid_generate_v3", {kUuid, kText}, kUuid,
                        adapt<derive_name_uuid<3, EVP_md5>>());
  registry.add_function("uuid_generate_v5", {kUuid, kText}, kUuid,
                        adapt<derive_name_uuid<5, EVP_sha1>>());
  registry.add_function("uuid_nil", {}, kUuid, adapt([] { return std::string(kUuidBytes, '\0'); }));
  registry.add_function("uuid_ns_dns", {}, kUuid, adapt<get_namespace_uuid<'0'>>());
  registry.add_function("uuid_ns_url", {}, kUuid, adapt<get_namespace_uuid<'1'>>());
  registry.add_function("uuid_ns_oid", {}, kUuid, adapt<get_namespace_uuid<'2'>>());
  registry.add_function("uuid_ns_x500", {}, kUuid, adapt<get_namespace_uuid<'4'>>());
}

}  // namespace quorate
