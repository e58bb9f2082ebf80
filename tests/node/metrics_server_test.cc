#include "node/metrics_server.h"

#include <gmock/gmock.h>

#include <array>

#include "platform/tcp.h"
#include "tests/support/port_range.h"
#include "tests/support/result_assertions.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class MetricsServerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(is_success(server_.start())); }

  // Sends request one byte at a time, and returns everything up to the end of the stream.
  std::string send_request(std::string_view request) {
    std::string response;
    loop_.run_on_fiber([&] {
      const auto stream = connect_tcp(loop_, ports_.get_address(1), nullptr, 60s).value();
      for (std::size_t index = 0; index < request.size() && stream->write(request.substr(index, 1));
           ++index) {
        sleep_fiber(0us);
      }
      std::array<char, 1024> buffer{};
      while (const Result<std::size_t> byte_count = stream->read(buffer, std::nullopt)) {
        response.append(buffer.data(), *byte_count);
      }
    });
    return response;
  }

  PortRange ports_;
  EpollEventLoop loop_;
  NodeReport report_{.detail = "no quorum", .metrics = {{"connections", 3}}};
  MetricsServer server_{loop_, create_tcp_listener(loop_, ports_.get_address(1), nullptr),
                        [this] { return report_; }};
};

TEST_F(MetricsServerTest, ReadinessFollowsTheReport) {
  EXPECT_THAT(send_request("GET /ready HTTP/1.0\r\n\r\n"),
              testing::AllOf(StartsWith("HTTP/1.0 503"), HasSubstr("no quorum")));
  report_.is_ready = true;
  EXPECT_THAT(send_request("GET /ready HTTP/1.1\r\nHost: a\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(MetricsServerTest, EachFamilyHasOneTypeLine) {
  report_.metrics = {{R"(errors_total{sqlstate="22012"})", 1},
                     {R"(errors_total{sqlstate="40001"})", 2},
                     {R"(delay_bucket{le="+Inf"})", 3},
                     {"delay_sum", 4},
                     {"delay_count", 3}};
  EXPECT_THAT(send_request("GET /metrics HTTP/1.1\r\n\r\n"), HasSubstr(R"(
# TYPE quorate_errors_total counter
quorate_errors_total{sqlstate="22012"} 1
quorate_errors_total{sqlstate="40001"} 2
# TYPE quorate_delay histogram
quorate_delay_bucket{le="+Inf"} 3
quorate_delay_sum 4
quorate_delay_count 3
)"));
}

TEST_F(MetricsServerTest, BadRequestsAreRefusedAndCounted) {
  EXPECT_THAT(send_request("GET /other HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("POST /ready HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_EQ(send_request("not HTTP\r\n\r\n"), "");

  const std::string response = send_request("GET /metrics HTTP/1.1\r\n\r\n");
  EXPECT_THAT(response, HasSubstr("# TYPE quorate_connections gauge\nquorate_connections 3\n"));
  EXPECT_THAT(response, HasSubstr("\nquorate_events_total{event=\"metrics.request_failed\"} 1\n"));
}

TEST_F(MetricsServerTest, IdleConnectionsDoNotBlockARequest) {
  std::vector<std::unique_ptr<Stream>> idle_streams(kMaxMetricsConnectionCount + 2);
  loop_.run_on_fiber([&] {
    for (std::unique_ptr<Stream>& stream : idle_streams) {
      stream = connect_tcp(loop_, ports_.get_address(1), nullptr, 60s).value();
    }
  });
  EXPECT_THAT(send_request("GET /ready HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 503"));
}

}  // namespace
}  // namespace quorate
