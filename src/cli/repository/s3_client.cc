#include "cli/repository/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <re2/re2.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <pugixml.hpp>
#include <thread>

#include "base/check.h"
#include "cli/client/interrupt.h"
#include "runtime/crypto.h"

namespace quorate {
namespace {

constexpr auto kShortRetryTimeout = std::chrono::seconds(3);
constexpr auto kRetryTimeout = std::chrono::seconds(60);
constexpr auto kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr auto kMaxRetryDelay = std::chrono::milliseconds(1600);
// For a connection, and for a transfer without progress.
constexpr auto kTimeoutSeconds = 15L;

std::string get_variable(const char* name, const char* default_value = "") {
  const char* const value = secure_getenv(name);
  return value == nullptr || *value == '\0' ? default_value : value;
}

struct ObjectLocation {
  std::string bucket_url;
  std::string key;
};

// The permitted characters need no escaping, in a signature or in a listing.
Result<ObjectLocation> parse_url(const std::string& url) {
  static const RE2 kPattern(R"((https?://[\w.:\[\]-]+/[\w.-]+)(?:/((?:[\w-][\w.-]*/?)*))?)");
  ObjectLocation location;
  if (RE2::FullMatch(url, kPattern, &location.bucket_url, &location.key)) return location;
  // The URL is omitted, because it may contain a password.
  return make_error(ErrorCode::kInvalidParameterValue,
                    "expected a repository URL of the form https://HOST[:PORT]/BUCKET[/PREFIX], "
                    "with only letters, digits and ._- in its names");
}

std::string format_url(CURL* handle, const S3Request& request) {
  std::string url = request.url;
  // libcurl 7.88 signs the query as it is, so it must be sorted and escaped.
  for (char separator = '?'; const auto& [name, value] : request.parameters) {
    char* const escaped = curl_easy_escape(handle, value.c_str(), static_cast<int>(value.size()));
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, escaped);
    curl_free(escaped);
  }
  return url;
}

curl_slist* create_headers(const S3Request& request) {
  std::vector<std::string> lines = {"x-amz-content-sha256: " +
                                    absl::BytesToHexString(compute_sha256(request.body))};
  if (request.method == "PUT") lines.emplace_back("Content-Type: application/octet-stream");
  if (!request.condition.empty()) lines.push_back(request.condition);
  if (const std::string token = get_variable("QUORATE_S3_SESSION_TOKEN"); !token.empty()) {
    lines.push_back("x-amz-security-token: " + token);
  }
  curl_slist* headers = nullptr;
  for (const std::string& line : lines) {
    headers = curl_slist_append(headers, line.c_str());
  }
  return headers;
}

Result<void> set_credentials(CURL* handle) {
  const std::string key_id = get_variable("QUORATE_S3_ACCESS_KEY_ID");
  const std::string secret = get_variable("QUORATE_S3_SECRET_ACCESS_KEY");
  if (key_id.empty() || secret.empty()) {
    return make_error(ErrorCode::kConfigFileError,
                      "a repository URL requires the environment variables "
                      "QUORATE_S3_ACCESS_KEY_ID and QUORATE_S3_SECRET_ACCESS_KEY");
  }
  const std::string provider =
      fmt::format("aws:amz:{}:s3", get_variable("QUORATE_S3_REGION", "us-east-1"));
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, provider.c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, secret.c_str());
  if (const std::string ca_file = get_variable("QUORATE_S3_CA_FILE"); !ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file.c_str());
  }
  return {};
}

std::size_t append_body(const char* data, std::size_t size, std::size_t count, void* body) {
  static_cast<std::string*>(body)->append(data, size * count);
  return size * count;
}

Result<S3Response::Status> convert_status(const S3Request& request, std::int64_t status,
                                          std::string_view body) {
  if (status / 100 == 2) return S3Response::Status::kSuccess;
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  const std::string_view code = error.child_value("Code");
  const bool is_absent = status == 404 && code != "NoSuchBucket";
  if (!request.condition.empty() && (status == 409 || status == 412 || is_absent)) {
    return S3Response::Status::kConditionFailed;
  }
  if (is_absent) return S3Response::Status::kNotFound;
  const bool is_transient =
      status / 100 == 5 || status == 408 || status == 429 || code == "RequestTimeout";
  return make_error(is_transient ? ErrorCode::kIoError : ErrorCode::kConfigFileError,
                    "{} {} has failed with HTTP status {} {} {}", request.method, request.url,
                    status, code, error.child_value("Message"));
}

}  // namespace

S3Client::S3Client() {
  static const CURLcode kResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  CHECK(kResult == CURLE_OK);
}

S3Client::Handle S3Client::take_handle() {
  const MutexLock lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

Result<S3Response> S3Client::try_request(const S3Request& request) {
  Handle owned_handle = take_handle();
  CURL* const handle = owned_handle.get();
  curl_slist* const headers = create_headers(request);
  std::array<char, CURL_ERROR_SIZE> cause{};
  const absl::Cleanup release_handle = [&] {
    curl_easy_reset(handle);
    curl_slist_free_all(headers);
    const MutexLock lock(mutex_);
    idle_handles_.push_back(std::move(owned_handle));
  };
  S3Response response;
  TRY(set_credentials(handle));
  curl_easy_setopt(handle, CURLOPT_URL, format_url(handle, request).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "HEAD") curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  if (request.method == "PUT") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    // With a null pointer, libcurl would read the body from standard input.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : &request.body.front());
  }
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, cause.data());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  if (const CURLcode result = curl_easy_perform(handle); result != CURLE_OK) {
    return make_error(ErrorCode::kIoError, "{} {} has failed: {}", request.method, request.url,
                      cause.front() == '\0' ? curl_easy_strerror(result) : cause.data());
  }
  has_reached_server_ = true;
  auto status = 0L;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  response.status = TRY(convert_status(request, status, response.body));
  curl_off_t length = 0;
  curl_easy_getinfo(handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
  response.content_length = length;
  if (curl_header* etag = nullptr;
      curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK) {
    response.etag = etag->value;
  }
  return response;
}

Result<S3Response> S3Client::send_request(const S3Request& request) {
  TRY(parse_url(request.url));
  std::optional<std::chrono::steady_clock::time_point> first_failure_time;
  for (auto delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (request.check_precondition) TRY(request.check_precondition());
    Result<S3Response> response = try_request(request);
    if (response && response->status == S3Response::Status::kNotFound && request.confirms_absence) {
      const std::filesystem::path path = request.url;
      if (TRY(list_prefix(path.parent_path(), path.filename())).contains(path.filename())) {
        response =
            make_error(ErrorCode::kIoError,
                       "{} {} has failed with HTTP status 404, although the object is listed",
                       request.method, request.url);
      }
    }
    if (response || response.error()->code != ErrorCode::kIoError) return response;
    const auto now = std::chrono::steady_clock::now();
    if (!first_failure_time) first_failure_time = now;
    const bool retries_long = has_reached_server_ && client::check_for_interrupt();
    if (now - *first_failure_time >= (retries_long ? kRetryTimeout : kShortRetryTimeout))
      return response;
    std::this_thread::sleep_for(delay);
  }
}

Result<std::map<std::string, std::uint64_t>> S3Client::list_objects(const std::string& url) {
  return list_prefix(url, "");
}

Result<std::map<std::string, std::uint64_t>> S3Client::list_prefix(const std::string& directory_url,
                                                                   const std::string& name_prefix) {
  const ObjectLocation location = TRY(parse_url(directory_url));
  const std::string prefix = location.key.empty() ? "" : location.key + '/';
  S3Request request{
      .url = location.bucket_url,
      .parameters = {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix + name_prefix}}};
  std::map<std::string, std::uint64_t> sizes;
  const auto add_key = [&](std::string_view key, std::uint64_t size) {
    if (!key.starts_with(prefix) || key == prefix) return;
    key.remove_prefix(prefix.size());
    sizes.emplace(key.substr(0, key.find('/')), size);
  };
  while (true) {
    const std::string body = TRY(send_request(request)).body;
    pugi::xml_document document;
    const bool is_valid = document.load_buffer(body.data(), body.size());
    const pugi::xml_node result = document.child("ListBucketResult");
    const std::string token = result.child_value("NextContinuationToken");
    const bool is_truncated = result.child("IsTruncated").text().as_bool();
    if (!is_valid || result.empty() || (is_truncated && token.empty())) {
      return make_error(ErrorCode::kIoError,
                        "cannot list {}: the reply is no valid ListBucketResult", directory_url);
    }
    for (const pugi::xml_node object : result.children("Contents")) {
      add_key(object.child_value("Key"), object.child("Size").text().as_ullong());
    }
    for (const pugi::xml_node directory : result.children("CommonPrefixes")) {
      add_key(directory.child_value("Prefix"), 0);
    }
    if (!is_truncated) return sizes;
    request.parameters["continuation-token"] = token;
  }
}

}  // namespace quorate
