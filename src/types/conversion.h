#pragma once

#include <optional>

#include "types/cast.h"

namespace quorate {

// How one type converts to another, before typmod coercion.
struct Conversion {
  // The most restrictive context that allows it.
  CastContext context;
  // Null if the value is unchanged.
  FunctionPointer implementation = nullptr;
  Volatility volatility = Volatility::kImmutable;
};

// Returns the dedicated conversion between two different scalar types, as listed in pg_cast.
[[nodiscard]] std::optional<Conversion> find_dedicated_conversion(TypeId source, TypeId target);

// Returns the conversion that writes the text format of source and parses it as target.
[[nodiscard]] Conversion make_text_conversion(TypeId source, TypeId target, CastContext context);

}  // namespace quorate
