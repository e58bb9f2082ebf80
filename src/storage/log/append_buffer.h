#pragma once

#include <map>

#include "protocol/messages.h"

namespace quorate {

// The appends that a log replica has received ahead of their predecessors, in position order.
class AppendBuffer {
 public:
  explicit AppendBuffer(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Beyond max_bytes, drops the lowest positions, which peers can supply. The newest append is the
  // one that joins a copied log to the writer's stream, so it stays whatever its size.
  void insert(AppendRequest request) {
    const LogPosition position = request.entry.header.position;
    const std::size_t bytes = request.entry.get_bytes();
    if (requests_.contains(position)) return;
    while (!is_empty() && bytes_ + bytes > max_bytes_) {
      pop_first();
    }
    requests_.emplace(position, std::move(request));
    bytes_ += bytes;
  }

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }

  // These require a non-empty buffer.
  [[nodiscard]] const AppendRequest& get_first() const { return requests_.begin()->second; }
  AppendRequest pop_first() {
    AppendRequest request = std::move(requests_.extract(requests_.begin()).mapped());
    bytes_ -= request.entry.get_bytes();
    return request;
  }

 private:
  std::size_t max_bytes_;
  std::map<LogPosition, AppendRequest> requests_;
  std::size_t bytes_ = 0;
};

}  // namespace quorate
