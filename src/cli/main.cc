#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/backup_commands.h"
#include "cli/bench/bench_command.h"
#include "cli/cluster_commands.h"
#include "cli/command_support.h"
#include "cli/node_commands.h"
#include "cli/repository_commands.h"

// Read by jemalloc. Page caches and hash tables are accessed at random, so huge pages save many TLB
// misses. Returning a free fragment to the kernel splits its huge page, so that waits two minutes.
// A batch of commits allocates and frees hundreds of pages at once, and the default thread cache
// holds 20. See journal/decisions/session-cache-misses.md.
// By default, a small allocation would not use the large extents of platform/heap_prefaulter.h.
// NOLINTNEXTLINE(*-non-const-global-variables)
extern "C" const char* malloc_conf;
const char* malloc_conf =
    "thp:always,metadata_thp:always,dirty_decay_ms:120000,lg_extent_max_active_fit:16,"
    "tcache_nslots_small_min:1024,tcache_nslots_small_max:1024";

// Null unless the binary is instrumented (cmake/profile.cmake).
[[gnu::weak]] int write_profile() asm("__llvm_profile_write_file");

namespace {

// A file or socket would otherwise get the number of a closed stream, and receive its messages.
bool reserve_standard_descriptors() {
  int number = 0;
  do {
    number = open("/dev/null", O_RDWR);
  } while (number >= 0 && number <= STDERR_FILENO);
  return number >= 0 && close(number) == 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (!reserve_standard_descriptors()) {
    std::perror("quorate: cannot open /dev/null");
    return EXIT_FAILURE;
  }
  // libpq would apply these, and a writer would then refuse the command's connections.
  for (const char* name : {"PGCLIENTENCODING", "PGDATESTYLE", "PGCHANNELBINDING"}) {
    unsetenv(name);  // NOLINT(concurrency-mt-unsafe): no other thread exists yet.
  }
  // A node ends with quick_exit, which would skip the profile.
  if (write_profile != nullptr) std::at_quick_exit([] { write_profile(); });
  CLI::App application("Quorate, a multi-writer SQL database that speaks the PostgreSQL protocol",
                       "quorate");
  application.set_version_flag("--version", "quorate " QUORATE_VERSION);
  application.require_subcommand(1);
  quorate::add_node_commands(application);
  quorate::add_cluster_commands(application);
  quorate::add_backup_commands(application);
  quorate::add_repository_commands(application);
  quorate::add_bench_commands(application);
  quorate::ignore_leading_zeros(application);
  CLI11_PARSE(application, argument_count, arguments);
}
