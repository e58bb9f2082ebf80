#include "page/keyed_redo.h"

#include <boost/container/small_vector.hpp>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "page/redo.h"

namespace quorate {
namespace {

// Finding a key takes time in proportion to the number of earlier operations.
constexpr std::size_t kMaxOperationCount = 64;

// Converts consecutive operations. It follows their indexes without copying the page.
class OperationConverter {
 public:
  explicit OperationConverter(const Page& base)
      : base_(base), entry_count_(base.get_entry_count()) {}

  std::optional<PageOperation> operator()(const InsertEntry& operation) {
    return (*this)(InsertStampedEntry{operation.index, operation.key, operation.value, {}});
  }

  std::optional<PageOperation> operator()(const RecordUse& operation) {
    return RecordKeyUse{get_key(operation.index), operation.use};
  }

  std::optional<PageOperation> operator()(const InsertStampedEntry& operation) {
    shifts_.push_back({operation.index, operation.key});
    ++entry_count_;
    return InsertKey{operation.key, operation.value, operation.encoded_stamp};
  }

  std::optional<PageOperation> operator()(const EraseEntry& operation) {
    const EraseKey converted{get_key(operation.index)};
    shifts_.push_back({operation.index, std::nullopt});
    --entry_count_;
    return converted;
  }

  std::optional<PageOperation> operator()(const PatchValue& operation) {
    return PatchKey{get_key(operation.index), operation.offset, operation.bytes};
  }

  std::optional<PageOperation> operator()(const TruncatePage& operation) {
    const std::size_t kept_count = operation.entry_count;
    if ((kept_count > 0 && get_key(kept_count - 1) >= operation.high_key) ||
        (kept_count < entry_count_ && get_key(kept_count) < operation.high_key)) {
      return std::nullopt;
    }
    entry_count_ = kept_count;
    return TruncateAtKey{operation.right_sibling, operation.high_key};
  }

  std::optional<PageOperation> operator()(const auto& /*operation*/) { return std::nullopt; }

 private:
  // An insertion or an erasure, which moves the entries after index.
  struct Shift {
    std::size_t index = 0;
    std::optional<std::string_view> inserted_key;
  };

  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    for (const Shift& shift : std::views::reverse(shifts_)) {
      if (index < shift.index) continue;
      if (shift.inserted_key && index == shift.index) return *shift.inserted_key;
      index = shift.inserted_key ? index - 1 : index + 1;
    }
    return base_.get_key(index);
  }

  const Page& base_;
  std::size_t entry_count_;
  boost::container::small_vector<Shift, 4> shifts_;
};

}  // namespace

std::optional<std::string> convert_to_keyed_redo(const Page& base, std::string_view redo) {
  if (redo.empty() || !base.is_leaf()) return std::nullopt;
  OperationConverter converter(base);
  std::string keyed_redo;
  std::size_t operation_count = 0;
  for (Decoder decoder(redo); !decoder.is_at_end();) {
    PageOperation operation;
    CHECK(decoder.read(operation));
    const std::optional<PageOperation> converted = std::visit(converter, operation);
    if (!converted || ++operation_count > kMaxOperationCount) return std::nullopt;
    encode_to(keyed_redo, *converted);
  }
  return keyed_redo;
}

}  // namespace quorate
