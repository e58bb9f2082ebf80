#include "protocol/log_entry.h"

namespace quorate {
namespace {

// Added to the encoded EntryKind of a header that ends in dependency_epochs.
constexpr std::uint8_t kDependencyEpochsFlag = 0x40;

}  // namespace

bool EntryHeader::has_dependencies_within(const LogPositions& last_positions) const {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!can_contain_dependency(last_positions.at(slot), get_dependency(slot))) return false;
  }
  return true;
}

void EntryHeader::encode_fields(Encoder& encoder) const {
  const bool has_epochs = dependency_epochs != LogEpochs();
  encoder.write(position);
  encoder.write(static_cast<unsigned>(kind) + (has_epochs ? kDependencyEpochsFlag : 0U));
  encoder.write(dependencies);
  encoder.write(low_water_mark);
  encoder.write(next_page_number);
  encoder.write(membership_version);
  encoder.write(altered_trees);
  if (has_epochs) encoder.write(dependency_epochs);
}

bool EntryHeader::decode_fields(Decoder& decoder) {
  std::uint8_t flagged_kind = 0;
  if (!decoder.read(position) || !decoder.read(flagged_kind)) return false;
  kind = static_cast<EntryKind>(flagged_kind % kDependencyEpochsFlag);
  dependency_epochs = {};
  return decoder.read(dependencies) && decoder.read(low_water_mark) &&
         decoder.read(next_page_number) && decoder.read(membership_version) &&
         decoder.read(altered_trees) &&
         (flagged_kind < kDependencyEpochsFlag || decoder.read(dependency_epochs));
}

}  // namespace quorate
