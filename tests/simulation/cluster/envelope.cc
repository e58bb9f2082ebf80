#include "tests/simulation/cluster/envelope.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

namespace quorate::simulation {
namespace {

template <typename T>
std::string describe(const T& value);

template <typename Range>
std::string describe_elements(const Range& range) {
  std::vector<std::string> parts;
  parts.reserve(range.size());
  for (const auto& element : range) {
    parts.push_back(describe(element));
  }
  // Most of the 16 slots are unused.
  while (parts.size() > kReplicaCount && parts.back() == describe(typename Range::value_type{})) {
    parts.pop_back();
  }
  return fmt::format("[{}]", fmt::join(parts, " "));
}

std::string describe_attempts(std::string_view encoded_attempts) {
  std::string text;
  for_each_attempt(encoded_attempts,
                   [&](const AttemptRecords& attempt) { text += describe(attempt); });
  return text;
}

template <typename T>
std::string describe(const T& value) {
  if constexpr (std::is_same_v<T, PageId>) {
    return fmt::format("page:{:x}", static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_enum_v<T> || std::is_same_v<T, LowWaterMark>) {
    return describe(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    return fmt::to_string(value);
  } else if constexpr (ByteString<T>) {
    return fmt::format("<{} bytes>", value.size());
  } else if constexpr (std::is_same_v<T, LogPosition>) {
    return fmt::format("{}:{}", value.epoch, value.index);
  } else if constexpr (std::is_same_v<T, Snapshot>) {
    return describe(value.indexes);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    return value ? describe(*value) : "-";
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    return std::visit([](const auto& alternative) { return describe(alternative); }, value);
  } else if constexpr (requires { value.begin(); }) {
    return describe_elements(value);
  } else {
    std::vector<std::string> parts;
    boost::pfr::for_each_field(value, [&](const auto& field) { parts.push_back(describe(field)); });
    if constexpr (requires { value.attempts; }) parts.back() = describe_attempts(value.attempts);
    return fmt::format("{{{}}}", fmt::join(parts, " "));
  }
}

}  // namespace

std::string get_message_type_name(std::size_t type_index) {
  const std::string name =
      boost::mp11::mp_with_index<std::variant_size_v<Message>>(type_index, [](auto index) {
        return boost::core::demangle(typeid(std::variant_alternative_t<index, Message>).name());
      });
  return name.substr(name.rfind(':') + 1);
}

std::string describe_message(const Message& message) {
  return get_message_type_name(message.index()) +
         std::visit([](const auto& alternative) { return describe(alternative); }, message);
}

}  // namespace quorate::simulation
