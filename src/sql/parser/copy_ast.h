#pragma once

namespace quorate::ast {

struct CopyStatement {};

}  // namespace quorate::ast
