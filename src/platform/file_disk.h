#pragma once

#include <filesystem>
#include <memory>

#include "platform/epoll_event_loop.h"
#include "runtime/disk.h"

namespace quorate {

// Returns a Disk that stores its files in directory, which is created if necessary.
Result<std::unique_ptr<Disk>> open_file_disk(EpollEventLoop& loop, std::filesystem::path directory);

}  // namespace quorate
