#include "node/metrics_server.h"

#include <absl/strings/str_replace.h>

#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "base/probe.h"

namespace quorate {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

constexpr std::size_t kFiberStackBytes = std::size_t{1} << 20U;
constexpr std::size_t kMaxRequestBytes = 8192;
constexpr Duration kRequestTimeout = std::chrono::seconds(5);

Result<Request> read_request(const EventLoop& loop, Stream& stream) {
  const MonotonicTime deadline = loop.get_time() + kRequestTimeout;
  std::array<char, kMaxRequestBytes> buffer{};
  for (std::size_t size = 0; size < buffer.size() && loop.get_time() < deadline;) {
    size += TRY(stream.read(std::span(buffer).subspan(size), deadline - loop.get_time()));
    http::request_parser<http::empty_body> parser;
    boost::system::error_code error;
    parser.put(boost::asio::buffer(buffer.data(), size), error);
    if (parser.is_header_done()) return parser.release();
    if (error != http::error::need_more) break;
  }
  return make_error(ErrorCode::kProtocolViolation, "malformed or incomplete HTTP request");
}

// Returns the name and type of the family of a sample, whose name can end in labels.
std::string describe_family(std::string_view name) {
  name = name.substr(0, name.find('{'));
  if (name.ends_with("_bucket") || name.ends_with("_sum") || name.ends_with("_count")) {
    return fmt::format("{} histogram", name.substr(0, name.rfind('_')));
  }
  return fmt::format("{} {}", name, name.ends_with("_total") ? "counter" : "gauge");
}

std::string format_metrics(NodeReport report) {
  report.metrics.push_back({"ready", report.is_ready ? 1U : 0U});
  std::string text;
  std::string previous_family;
  for (const auto& [name, value] : report.metrics) {
    const std::string family = describe_family(name);
    if (std::exchange(previous_family, family) != family)
      text += fmt::format("# TYPE quorate_{}\n", family);
    text += fmt::format("quorate_{} {}\n", name, value);
  }
  text += "# TYPE quorate_events_total counter\n";
  for (const auto& [name, count] : Probe::get_counts()) {
    const std::string label =
        absl::StrReplaceAll(std::string(name), {{"\\", "\\\\"}, {"\"", "\\\""}});
    text += fmt::format("quorate_events_total{{event=\"{}\"}} {}\n", label, count);
  }
  return text;
}

Response create_response(const Request& request, const NodeReport& report) {
  const auto create = [&](http::status status, std::string body) {
    Response response(status, request.version(), std::move(body));
    response.set(http::field::content_type, "text/plain; version=0.0.4");
    response.keep_alive(false);
    response.prepare_payload();
    return response;
  };
  if (request.method() != http::verb::get) return create(http::status::method_not_allowed, "");
  const auto path = request.target().substr(0, request.target().find('?'));
  if (path == "/metrics") return create(http::status::ok, format_metrics(report));
  if (path != "/ready") return create(http::status::not_found, "expected /metrics or /ready\n");
  return report.is_ready ? create(http::status::ok, "ready\n")
                         : create(http::status::service_unavailable, report.detail + "\n");
}

}  // namespace

MetricsServer::MetricsServer(EventLoop& loop, std::unique_ptr<Listener> listener,
                             std::function<NodeReport()> get_report)
    : loop_(loop),
      listener_(std::move(listener)),
      get_report_(std::move(get_report)),
      fibers_(loop, kFiberStackBytes) {}

Result<void> MetricsServer::start() {
  return listener_->open([this](std::unique_ptr<Stream> stream) {
    // Refusing the new connection would let idle ones make every health check fail.
    if (streams_.size() == kMaxMetricsConnectionCount)
      streams_.extract(streams_.begin()).mapped()->close();
    streams_[++accepted_count_] = stream.get();
    fibers_.spawn([this, number = accepted_count_, stream = std::move(stream)] {
      if (!serve_request(*stream)) PROBE("metrics.request_failed");
      streams_.erase(number);
    });
  });
}

Result<void> MetricsServer::serve_request(Stream& stream) {
  const Request request = TRY(read_request(loop_, stream));
  std::ostringstream text;
  text << create_response(request, get_report_());
  return stream.write(text.str());
}

}  // namespace quorate
