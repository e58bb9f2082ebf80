#include "cli/bench/bench_command.h"

namespace quorate {

void add_bench_commands(CLI::App& /*application*/) {}

}  // namespace quorate
