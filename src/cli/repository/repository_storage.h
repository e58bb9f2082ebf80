#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"

namespace quorate {

// Excludes other processes until it is destroyed. Its methods fail with kIoError once it has been
// lost. Thread-safe.
class RepositoryLock {
 public:
  virtual ~RepositoryLock() = default;

  // Creates or replaces the file atomically and durably, with its directories.
  virtual Result<void> write_file(const std::filesystem::path& path, std::string_view contents) = 0;
  // Removals can take effect late, so their paths must never be written again (B12).
  // A power loss can undo this until a later remove_directory or write_file in the same directory.
  virtual Result<void> remove_file(const std::filesystem::path& path) = 0;
  // Durably removes the directory and its files, if it exists. first_name, unless it is empty, is
  // removed before the others.
  virtual Result<void> remove_directory(const std::filesystem::path& path,
                                        const std::string& first_name) = 0;
};

// Returns kDataCorrupted, for a file whose absence is certain.
Failure make_missing_file_error(const std::filesystem::path& path);

// Holds the files of a repository. Every path starts with that of the repository. Thread-safe.
class RepositoryStorage {
 public:
  // Maps names to sizes. A subdirectory has size 0.
  using Listing = std::map<std::string, std::uint64_t>;

  virtual ~RepositoryStorage() = default;

  // Fails with kDataCorrupted if the file does not exist. Any other failure says nothing about it.
  virtual Result<std::string> read_file(const std::filesystem::path& path) = 0;
  // Returns nothing if the file does not exist.
  virtual Result<std::optional<std::uint64_t>> find_file_size(
      const std::filesystem::path& path) = 0;
  // A directory that does not exist is empty.
  virtual Result<Listing> list_directory(const std::filesystem::path& path) = 0;
  // Drops the file from this machine's memory.
  virtual void evict_file(const std::filesystem::path& /*path*/) {}

  // Returns nullptr if another process has the lock. Without may_create, a repository in a
  // directory must exist.
  virtual Result<std::unique_ptr<RepositoryLock>> try_lock(const std::string& name,
                                                           bool may_create) = 0;
};

[[nodiscard]] std::unique_ptr<RepositoryStorage> create_directory_storage(
    std::filesystem::path path);
// See S3Client for url.
[[nodiscard]] std::unique_ptr<RepositoryStorage> create_s3_storage(std::filesystem::path url);

}  // namespace quorate
