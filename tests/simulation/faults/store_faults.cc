#include <array>

#include "storage/pages/page_keys.h"
#include "storage/pages/version_directory.h"
#include "tests/simulation/faults/fault_kinds.h"

namespace quorate::simulation {
namespace {

bool is_page_key(const std::string& key) {
  return key.starts_with(static_cast<char>(KeyKind::kPage));
}

struct PageVersions {
  VersionRuns stored;
  VersionRuns listed;
};

PageVersions read_page_versions(const DeviceImage& image, const std::string& page_key) {
  const auto get_values = [&](const std::string& key) -> std::span<const std::string> {
    const auto entry = image.store_entries.find(key);
    if (entry == image.store_entries.end()) return {};
    return entry->second.values;
  };
  const PageId page = parse_store_key(page_key).value();
  const PageId bucket = get_bucket(page).first;
  PageVersions versions;
  for (const std::string& history : get_values(page_key)) {
    append_history_runs(page, history, versions.stored);
  }
  for (const std::string& encoded : get_values(make_store_key(KeyKind::kBucket, bucket))) {
    decode_bucket(bucket, encoded, versions.listed);
  }
  std::erase_if(versions.listed, [&](const VersionRun& run) { return run.page != page; });
  normalize_runs(versions.stored);
  normalize_runs(versions.listed);
  return versions;
}

void corrupt_store_key(FaultContext& context, NodeId target) {
  const NodeId node = context.draw_storage_nodes(target, 1).front();
  DeviceImage& image = context.cluster.get_device(node).image;
  if (image.store_entries.empty() || has_omitted_values(image)) return;
  if (!context.budget.record_loss(node)) return;
  image.corrupt_keys.insert(context.random.draw_element(image.store_entries).first);
}

// Damages a block of consecutive pages on every node, and no page twice.
void corrupt_every_store(FaultContext& context, NodeId /*target*/) {
  if (!context.budget.record_disjoint_losses()) return;
  std::set<std::string> damaged_keys;
  for (const NodeId node : context.cluster.get_storage_nodes()) {
    DeviceImage& image = context.cluster.get_device(node).image;
    const auto& entries = image.store_entries;
    if (entries.empty()) continue;
    auto entry = entries.find(context.random.draw_element(entries).first);
    for (std::size_t count = context.random.draw_size(1, 8); count > 0 && entry != entries.end();
         --count, ++entry) {
      if (is_page_key(entry->first) && damaged_keys.insert(entry->first).second) {
        image.corrupt_keys.insert(entry->first);
      }
    }
  }
}

// Drops some or all values of a few pages, without any error. D1 promises to notice that only while
// the directory lists them.
void omit_store_values(FaultContext& context, NodeId target) {
  Random& random = context.random;
  const NodeId node = context.draw_storage_nodes(target, 1).front();
  DeviceImage& image = context.cluster.get_device(node).image;
  if (!image.corrupt_keys.empty() || !context.budget.record_loss(node)) return;
  for (std::size_t count = random.draw_size(1, 8); count > 0 && !image.store_entries.empty();
       --count) {
    const std::string key = random.draw_element(image.store_entries).first;
    if (!is_page_key(key)) continue;
    const PageVersions versions = read_page_versions(image, key);
    if (!includes_runs(versions.listed, versions.stored)) continue;
    lose_store_values(image, key, random);
    image.omitted_keys.insert(key);
  }
}

}  // namespace

bool has_omitted_values(DeviceImage& image) {
  std::erase_if(image.omitted_keys, [&](const std::string& key) {
    const PageVersions versions = read_page_versions(image, key);
    return includes_runs(versions.stored, versions.listed);
  });
  return !image.omitted_keys.empty();
}

std::span<const FaultKind> get_store_faults() {
  static constexpr std::array kFaults = {
      FaultKind{"corrupt_store_key", corrupt_store_key, 0.5},
      FaultKind{"corrupt_every_store", corrupt_every_store, 0.3},
      FaultKind{"omit_store_values", omit_store_values, 0.5},
  };
  return kFaults;
}

}  // namespace quorate::simulation
