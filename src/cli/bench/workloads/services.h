// What the parts of the services workload share: a shop whose services use an ORM.

#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cli/bench/workload.h"

namespace quorate::bench::services {

inline constexpr std::int64_t kCountryCount = 250;
inline constexpr std::int64_t kProductCount = 200;
inline constexpr std::int64_t kStatusCount = 9;
inline constexpr std::int64_t kPromotionCount = 8;
inline constexpr std::int64_t kLoadedOrdersPerCustomer = 3;

enum class KeyType : std::uint8_t { kSerial, kUuid };

// Returns the primary key of the loaded customer or order with row_index, which spans all regions.
std::string format_loaded_key(KeyType key_type, std::int64_t row_index);

// Returns a JSON object of about 130 bytes.
std::string format_document(const Variables& variables);

// parent_key_type is that of customers and orders.
std::map<std::string, TransactionClass> define_classes(KeyType parent_key_type);

}  // namespace quorate::bench::services
