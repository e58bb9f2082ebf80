#pragma once

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

namespace quorate::plan {

// Removes and returns the elements that satisfy predicate. Both vectors keep their order.
template <typename Element, typename Condition>
std::vector<Element> take_elements(std::vector<Element>& elements, Condition predicate) {
  std::vector<Element> taken;
  std::vector<Element> kept;
  for (Element& element : elements) {
    (predicate(std::as_const(element)) ? taken : kept).push_back(std::move(element));
  }
  elements = std::move(kept);
  return taken;
}

template <typename Element>
void append_elements(std::vector<Element> source, std::vector<Element>& target) {
  if (target.empty()) {
    target = std::move(source);
  } else {
    std::ranges::move(source, std::back_inserter(target));
  }
}

}  // namespace quorate::plan
