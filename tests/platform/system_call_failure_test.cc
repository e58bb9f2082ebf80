// Failures of single system calls, injected through the linker's --wrap option.

#include <fcntl.h>

#include <atomic>

#include "platform/file_disk.h"
#include "tests/platform/tcp_fixture.h"

namespace {

class InjectedFailure {
 public:
  // call_number 1 is the next call, and 0 is none.
  void schedule_error(int call_number, int error_number) {
    error_number_ = error_number;
    remaining_call_count_ = call_number;
  }

  // Returns whether this call fails, and then sets errno.
  bool count_call() {
    if (remaining_call_count_ <= 0 || remaining_call_count_.fetch_sub(1) != 1) return false;
    errno = error_number_;
    return true;
  }

 private:
  std::atomic<int> remaining_call_count_ = 0;
  std::atomic<int> error_number_ = 0;
};

struct InjectedFailures {
  InjectedFailure open;
  InjectedFailure fsync;
  InjectedFailure epoll_add;
};

InjectedFailures& get_failures() {
  static InjectedFailures failures;
  return failures;
}

}  // namespace

// NOLINTBEGIN(*-reserved-identifier, cert-dcl*, readability-identifier-naming)
extern "C" {
int __real_open(const char* path, int flags, ...);
int __real_fsync(int descriptor);
int __real_epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event);

int __wrap_open(const char* path, int flags, mode_t mode) {
  return get_failures().open.count_call() ? -1 : __real_open(path, flags, mode);
}

int __wrap_fsync(int descriptor) {
  return get_failures().fsync.count_call() ? -1 : __real_fsync(descriptor);
}

int __wrap_epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) {
  if (operation == EPOLL_CTL_ADD && get_failures().epoll_add.count_call()) return -1;
  return __real_epoll_ctl(epoll, operation, descriptor, event);
}
}
// NOLINTEND(*-reserved-identifier, cert-dcl*, readability-identifier-naming)

namespace quorate {
namespace {

class FileFailureTest : public testing::Test {
 protected:
  void TearDown() override { get_failures().open.schedule_error(0, 0); }

  std::string write_block() {
    return get_result_sqlstate(await_completion<void>(loop_, [&](Completion<void> completion) {
      disk_->write_durably("file", 0, std::string(kDiskBlockBytes, 'a'), std::move(completion));
    }));
  }

  TemporaryDirectory directory_;
  EpollEventLoop loop_;
  std::unique_ptr<Disk> disk_ = open_file_disk(loop_, directory_.get_path()).value();
};

TEST_F(FileFailureTest, OnlyUnsupportedDirectIoSelectsBufferedWrites) {
  get_failures().open.schedule_error(1, EMFILE);
  EXPECT_EQ(write_block(), "58030");
  get_failures().open.schedule_error(1, EINVAL);
  EXPECT_EQ(write_block(), "00000");
}

TEST_F(FileFailureTest, FailedOpenIsNoCorruption) {
  ASSERT_EQ(write_block(), "00000");
  for (const int call_number : {1, 2}) {
    get_failures().open.schedule_error(call_number, EMFILE);
    EXPECT_EQ(get_result_sqlstate(disk_->read_file("file")), call_number == 1 ? "58030" : "00000");
  }
}

TEST_F(FileFailureTest, RetryOfEnsureDirectorySyncsTheParent) {
  for (int try_count = 0; try_count < 2; ++try_count) {
    get_failures().fsync.schedule_error(1, EIO);
    EXPECT_EQ(get_result_sqlstate(ensure_directory(directory_.get_path() / "child")), "58030");
  }
  EXPECT_TRUE(is_success(ensure_directory(directory_.get_path() / "child")));
}

using EpollFailureTest = TcpFixture;

TEST_P(EpollFailureTest, FailsOnlyTheAcceptedConnection) {
  std::unique_ptr<Stream> accepted;
  const auto listener = create_tcp_listener(loop_, ports_.get_address(2), tls_, PeerKind::kClient);
  TcpListener::StreamFactory create_stream;
  ASSERT_TRUE(is_success(
      listener->open_for_any_loop([&](auto factory) { create_stream = std::move(factory); })));
  std::unique_ptr<Stream> client;
  loop_.run_on_fiber(
      [&] { client = connect_tcp(loop_, ports_.get_address(2), tls_, kTimeout).value(); });
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return create_stream != nullptr; }));

  loop_.run_on_fiber([&] {
    get_failures().epoll_add.schedule_error(1, ENOSPC);
    accepted = create_stream(loop_);
    EXPECT_THAT(accepted->read(buffer_, kTimeout).error()->message,
                testing::HasSubstr("epoll_ctl"));
    EXPECT_EQ(get_result_sqlstate(client->read(buffer_, kTimeout)), "08006");
    ASSERT_TRUE(is_success(client_->write("ping")));
    EXPECT_EQ(server_->read(buffer_, kTimeout).value(), 4U);
  });
}

TEST_P(EpollFailureTest, ListenerOpensAtTheNextAttempt) {
  get_failures().epoll_add.schedule_error(1, ENOMEM);
  EXPECT_EQ(get_result_sqlstate(open_listener()), "08006");
  EXPECT_TRUE(is_success(open_listener()));
}

INSTANTIATE_TEST_SUITE_P(WithoutTls, EpollFailureTest, testing::Values(std::tuple(false, false)));

}  // namespace
}  // namespace quorate
