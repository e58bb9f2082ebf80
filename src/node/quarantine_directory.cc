#include "node/quarantine_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include "runtime/directory.h"
#include "storage/log/write_ahead_log.h"

namespace quorate {
namespace {

using Path = std::filesystem::path;

Result<void> rename_durably(const Path& source, const Path& target) {
  if (rename(source.c_str(), target.c_str()) != 0) return make_file_error("rename", source);
  return sync_parent_directory(target);
}

Result<void> copy_wal_file(const Path& source, const Path& target) {
  const Result<std::string> contents = read_whole_file(source);
  if (contents) return replace_file(target, *contents);
  // The WAL may still be removing a file that it has released.
  if (!TRY(probe_path(source))) return {};
  TRY(open_file(source, O_RDONLY));
  // The WAL does not reuse a file with an unreadable block, so a hard link preserves it.
  if (link(source.c_str(), target.c_str()) == 0) return {};
  return Failure(contents.error());
}

}  // namespace

QuarantineDirectory::QuarantineDirectory(EpollEventLoop& loop, const DataDirectory& data_directory,
                                         LocalKeyValueStore& store)
    : data_directory_(data_directory),
      store_(store),
      path_(data_directory.get_path() / "quarantine"),
      incomplete_path_(path_ / "incomplete"),
      worker_(loop, 1, "quarantine") {}

Result<std::vector<std::string>> QuarantineDirectory::load_names() {
  if (!TRY(probe_path(path_))) return std::vector<std::string>();
  TRY(remove_directory(incomplete_path_));
  return list_directory(path_);
}

Result<void> QuarantineDirectory::start_snapshot() const {
  TRY(ensure_directory(path_));
  TRY(remove_directory(incomplete_path_));
  const Path wal_path = data_directory_.get_wal_path();
  const Path target = incomplete_path_ / wal_path.filename();
  TRY(ensure_directory(target));
  const std::vector<std::string> names = TRY(list_directory(wal_path));
  for (const std::string& name : names) {
    if (WriteAheadLog::is_own_file(name)) TRY(copy_wal_file(wal_path / name, target / name));
  }
  return {};
}

Result<void> QuarantineDirectory::publish_snapshot(const std::string& name) const {
  TRY(data_directory_.copy_identity(incomplete_path_));
  // An earlier attempt may have failed after its rename.
  TRY(remove_directory(path_ / name));
  return rename_durably(incomplete_path_, path_ / name);
}

void QuarantineDirectory::create_snapshot(const std::string& name, Completion<void> completion) {
  auto finish = [this, name, completion = std::move(completion)](Result<void> copied) mutable {
    worker_.submit(
        [this, name, copied = std::move(copied)]() -> Result<void> {
          Result<void> result = copied ? publish_snapshot(name) : copied;
          // A failed snapshot must not occupy a disk that is full.
          if (!result && is_existing_path(incomplete_path_))
            TRY(remove_directory(incomplete_path_));
          return result;
        },
        std::move(completion));
  };
  worker_.submit([this] { return start_snapshot(); },
                 [this, finish = std::move(finish)](Result<void> started) mutable {
                   if (!started) {
                     finish(std::move(started));
                     return;
                   }
                   store_.create_snapshot(
                       incomplete_path_ / data_directory_.get_pages_path().filename(),
                       std::move(finish));
                 });
}

void QuarantineDirectory::remove_snapshot(const std::string& name, Completion<void> completion) {
  worker_.submit(
      [this, name]() -> Result<void> {
        TRY(ensure_directory(path_));
        TRY(remove_directory(incomplete_path_));
        if (TRY(probe_path(path_ / name))) TRY(rename_durably(path_ / name, incomplete_path_));
        return remove_directory(incomplete_path_);
      },
      std::move(completion));
}

}  // namespace quorate
