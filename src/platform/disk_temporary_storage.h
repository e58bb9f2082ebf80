#pragma once

#include <filesystem>
#include <memory>

#include "platform/epoll_event_loop.h"
#include "runtime/temporary_storage.h"

namespace quorate {

// Returns a TemporaryStorage whose files are in directory, and whose blocking system calls are
// made by threads of its own.
std::unique_ptr<TemporaryStorage> create_disk_temporary_storage(EpollEventLoop& loop,
                                                                std::filesystem::path directory);

}  // namespace quorate
