#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"

namespace quorate {

struct S3Request {
  std::string method = "GET";
  // http[s]://HOST[:PORT]/BUCKET/KEY
  std::string url;
  std::map<std::string, std::string> parameters;
  // An If-Match or If-None-Match header.
  std::string condition;
  std::string_view body;
  // If set, a failure of this call before any try ends the request.
  std::function<Result<void>()> check_precondition;
  // B13: a 404 counts as a server error unless a listing lacks the object too.
  bool confirms_absence = false;
};

struct S3Response {
  enum class Status : std::uint8_t { kSuccess, kNotFound, kConditionFailed };

  Status status = Status::kSuccess;
  std::string body;
  std::string etag;
  std::uint64_t content_length = 0;

  // Returns the condition that the object is still as this response has shown it.
  [[nodiscard]] std::string get_unchanged_condition() const {
    return status == Status::kNotFound ? "If-None-Match: *" : "If-Match: " + etag;
  }
};

// Sends signed requests to an S3-compatible server. Its only source of credentials is the
// environment variables QUORATE_S3_*, and it follows no redirect. Thread-safe.
class S3Client {
 public:
  S3Client();

  // Repeats the request after a network or server error, and then fails with kIoError. That takes
  // a minute, unless the server has never answered or the process has been asked to stop.
  // A repetition of a successful write can report kConditionFailed.
  Result<S3Response> send_request(const S3Request& request);

  // Returns the sizes of the objects directly below url, and size 0 for each further prefix.
  Result<std::map<std::string, std::uint64_t>> list_objects(const std::string& url);

 private:
  // A libcurl handle, which keeps its connection open.
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle take_handle();
  Result<S3Response> try_request(const S3Request& request);
  // Like list_objects, for the keys that start with name_prefix below directory_url.
  Result<std::map<std::string, std::uint64_t>> list_prefix(const std::string& directory_url,
                                                           const std::string& name_prefix);

  std::atomic<bool> has_reached_server_ = false;
  Mutex mutex_;
  std::vector<Handle> idle_handles_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
