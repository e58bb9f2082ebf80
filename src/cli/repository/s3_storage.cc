// A repository in an S3-compatible bucket. See B12 of docs/backup-format.md.

#include <absl/strings/escaping.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <thread>

#include "cli/repository/repository_storage.h"
#include "cli/repository/s3_client.h"
#include "runtime/crypto.h"

namespace quorate {
namespace {

using Clock = std::chrono::steady_clock;
using Path = std::filesystem::path;
using enum S3Response::Status;

constexpr auto kRenewalInterval = std::chrono::seconds(1);
// The holder starts writes for this long after it has started a successful renewal.
constexpr auto kLeaseDuration = std::chrono::seconds(5);
// Another process takes a lock that it has seen unchanged for this long.
constexpr auto kTakeoverDelay = 2 * kLeaseDuration;
constexpr auto kPollInterval = std::chrono::milliseconds(500);
constexpr int kMaxWriteTryCount = 3;
constexpr std::size_t kOwnerIdBytes = 16;
constexpr std::string_view kReleasedPrefix = "released ";

// The lock object holds the owner's id and a renewal count, so its ETag never repeats.
class S3Lock final : public RepositoryLock {
 public:
  S3Lock(std::shared_ptr<S3Client> client, std::string url)
      : client_(std::move(client)), url_(std::move(url)) {}

  ~S3Lock() override {
    if (!renewer_.joinable()) return;
    renewer_ = {};
    // After a failure, the next process waits for kTakeoverDelay.
    std::ignore = rewrite_lock(kReleasedPrefix);
  }

  // Returns false if the lock object has changed since `observed`.
  Result<bool> try_acquire(const S3Response& observed) {
    for (int try_count = 1;; ++try_count) {
      TRY(put_object(url_, owner_id_, observed.get_unchanged_condition()));
      if (TRY(rewrite_lock(""))) break;
      // The write of a rival can fail this one before it is visible.
      std::this_thread::sleep_for(kPollInterval);
      const S3Response current = TRY(client_->send_request({.url = url_}));
      if (current.etag != observed.etag && !current.body.starts_with(owner_id_)) return false;
      if (try_count < kMaxWriteTryCount) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        "cannot lock {}: the server rejects the header {}, although it matches",
                        url_, current.get_unchanged_condition());
    }
    for (const char* const condition : {"If-None-Match: *", "If-Match: \"0\""}) {
      if (!TRY(put_object(url_, kReleasedPrefix, condition))) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        "cannot lock {}: the server ignores the header {}", url_, condition);
    }
    renewer_ = std::jthread([this](const std::stop_token& stop) { renew_until_stop(stop); });
    return true;
  }

  Result<void> write_file(const Path& path, std::string_view contents) override {
    for (int try_count = 0; try_count < kMaxWriteTryCount; ++try_count) {
      // The object is read under the lease, so a delayed write cannot replace a successor's.
      const S3Response current = TRY(client_->send_request({.method = "HEAD", .url = path}));
      const S3Request request{.method = "PUT",
                              .url = path,
                              .condition = current.get_unchanged_condition(),
                              .body = contents,
                              .check_precondition = [this] { return check_lease(); }};
      if (TRY(client_->send_request(request)).status == kSuccess) return {};
    }
    return make_error(ErrorCode::kIoError, "another process is writing {}", path.native());
  }

  Result<void> remove_file(const Path& path) override {
    TRY(client_->send_request({.method = "DELETE",
                               .url = path,
                               .check_precondition = [this] { return check_lease(); },
                               .confirms_absence = true}));
    return {};
  }

  Result<void> remove_directory(const Path& path, const std::string& first_name) override {
    RepositoryStorage::Listing files = TRY(client_->list_objects(path));
    if (files.erase(first_name) > 0) TRY(remove_file(path / first_name));
    for (const auto& [name, size] : files) {
      TRY(remove_file(path / name));
    }
    return {};
  }

 private:
  // Returns whether condition held.
  Result<bool> put_object(std::string url, std::string_view contents, std::string condition) {
    const S3Request request{.method = "PUT",
                            .url = std::move(url),
                            .condition = std::move(condition),
                            .body = contents};
    return TRY(client_->send_request(request)).status == kSuccess;
  }

  // Returns false if another process has the lock.
  Result<bool> rewrite_lock(std::string_view prefix) {
    const MutexLock lock(mutex_);
    for (int try_count = 0; try_count < kMaxWriteTryCount; ++try_count) {
      const S3Response current = TRY(client_->send_request({.url = url_}));
      if (!current.body.starts_with(owner_id_)) break;
      const Clock::time_point start_time = Clock::now();
      const std::string contents = fmt::format("{}{} {}", prefix, owner_id_, ++renewal_count_);
      if (!TRY(put_object(url_, contents, current.get_unchanged_condition()))) continue;
      lease_end_time_ = start_time + kLeaseDuration;
      return true;
    }
    lease_end_time_ = Clock::time_point();
    return false;
  }

  Result<void> check_lease() {
    if (Clock::now() < lease_end_time_.load() || TRY(rewrite_lock(""))) return {};
    return make_error(ErrorCode::kIoError, "another process has taken over {}", url_);
  }

  void renew_until_stop(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    for (std::condition_variable_any timer;
         !timer.wait_for(lock, stop, kRenewalInterval, [&] { return stop.stop_requested(); });) {
      // check_lease reports a lasting failure.
      std::ignore = rewrite_lock("");
    }
  }

  const std::shared_ptr<S3Client> client_;
  const std::string url_;
  const std::string owner_id_ = absl::BytesToHexString(generate_secret_bytes(kOwnerIdBytes));
  std::atomic<Clock::time_point> lease_end_time_;
  Mutex mutex_;
  std::uint64_t renewal_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::jthread renewer_;
};

class S3Storage final : public RepositoryStorage {
 public:
  explicit S3Storage(Path url) : url_(std::move(url)) {}

  Result<std::string> read_file(const Path& path) override {
    S3Response response = TRY(client_->send_request({.url = path, .confirms_absence = true}));
    if (response.status == kNotFound) return make_missing_file_error(path);
    return std::move(response.body);
  }

  Result<std::optional<std::uint64_t>> find_file_size(const Path& path) override {
    const S3Response response =
        TRY(client_->send_request({.method = "HEAD", .url = path, .confirms_absence = true}));
    if (response.status == kNotFound) return std::nullopt;
    return response.content_length;
  }

  Result<Listing> list_directory(const Path& path) override { return client_->list_objects(path); }

  // Takes up to kTakeoverDelay.
  Result<std::unique_ptr<RepositoryLock>> try_lock(const std::string& name,
                                                   bool /*may_create*/) override {
    const S3Request request{.url = url_ / name};
    S3Response current = TRY(client_->send_request(request));
    const std::string first_etag = current.etag;
    const Clock::time_point takeover_time = Clock::now() + kTakeoverDelay;
    while (current.status != kNotFound && !current.body.starts_with(kReleasedPrefix)) {
      if (current.etag != first_etag) return nullptr;
      if (Clock::now() >= takeover_time) break;
      std::this_thread::sleep_for(kPollInterval);
      current = TRY(client_->send_request(request));
    }
    auto lock = std::make_unique<S3Lock>(client_, request.url);
    if (!TRY(lock->try_acquire(current))) return nullptr;
    return lock;
  }

 private:
  Path url_;
  std::shared_ptr<S3Client> client_ = std::make_shared<S3Client>();
};

}  // namespace

std::unique_ptr<RepositoryStorage> create_s3_storage(Path url) {
  // OpenSSL writes to libcurl's sockets without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  return std::make_unique<S3Storage>(std::move(url));
}

}  // namespace quorate
