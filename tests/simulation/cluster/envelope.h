#pragma once

#include <string>

#include "protocol/messages.h"

namespace quorate::simulation {

// A message at the moment when it leaves its sender.
struct Envelope {
  NodeId sender{};
  NodeId destination{};
  const Message& message;
  std::string_view encoded;

  // Returns null if the message has another type.
  template <typename T>
  [[nodiscard]] const T* get_if() const {
    return std::get_if<T>(&message);
  }
};

// Returns the name of the alternative of Message with the given index.
std::string get_message_type_name(std::size_t type_index);

// Returns the type and the fields in declaration order, with byte strings reduced to their sizes.
std::string describe_message(const Message& message);

}  // namespace quorate::simulation
