// Compares the encodings of messages with those of the released protocol version 2. A failure means
// that a released node would misread the message. Do not edit protocol.txt: raise the version.

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <map>

#include "node/control.h"
#include "platform/handshake.h"
#include "runtime/file.h"

namespace quorate {
namespace {

// Gives consecutive fields different values, and every container and optional an element.
template <typename T>
void fill_sample(T& value, unsigned& counter) {
  if constexpr (std::is_enum_v<T> || std::same_as<T, bool>) {
    value = static_cast<T>(++counter % 2);
  } else if constexpr (std::integral<T>) {
    value = static_cast<T>(++counter % 128);
  } else if constexpr (ByteString<T>) {
    value = std::string_view("abcdefgh").substr(++counter % 8, 1);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    fill_sample(value.emplace(), counter);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    std::visit([&](auto& alternative) { fill_sample(alternative, counter); }, value);
  } else if constexpr (requires { value.begin(); }) {
    if constexpr (requires { value.resize(1); }) value.resize(1);
    fill_sample(value.front(), counter);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { fill_sample(field, counter); });
  }
}

class ReleasedProtocolTest : public testing::Test {
 protected:
  void SetUp() override {
    if (ProtocolVersions().oldest > 2) GTEST_SKIP() << "this build refuses protocol version 2";
    const std::string text =
        read_whole_file(QUORATE_FIXTURE_DIRECTORY "/9e4685c/protocol.txt").value();
    released_hex_ = absl::StrSplit(text, absl::ByAnyChar("=\n"), absl::SkipEmpty());
  }

  template <typename T>
  void expect_encoding(const std::string& name, T value) {
    unsigned counter = 0;
    fill_sample(value, counter);
    const std::string hex = absl::BytesToHexString(encode(value));
    EXPECT_EQ(hex, released_hex_[name]) << "this build: " << name << "=" << hex;
  }

  template <typename Variant, std::size_t kReleasedCount>
  void expect_alternatives(std::string_view name) {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<kReleasedCount>>([&](auto index) {
      expect_encoding(fmt::format("{} {}", name, index()), Variant(std::in_place_index<index()>));
    });
  }

 private:
  std::map<std::string, std::string> released_hex_;
};

TEST_F(ReleasedProtocolTest, NodeMessages) {
  expect_encoding("Packet", Packet());
  expect_alternatives<Message, 42>("Message");
}

TEST_F(ReleasedProtocolTest, ControlMessages) {
  expect_encoding("ControlRequest", ControlRequest());
  expect_encoding("ControlReply", ControlReply());
  expect_alternatives<BackupRequest, 3>("BackupRequest");
  expect_alternatives<BackupReply, 4>("BackupReply");
  expect_alternatives<RestoreStep, 4>("RestoreStep");
}

}  // namespace
}  // namespace quorate
