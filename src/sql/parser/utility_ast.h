#pragma once

namespace quorate::ast {

struct UtilityStatement {};

}  // namespace quorate::ast
