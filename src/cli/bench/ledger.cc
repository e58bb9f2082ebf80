#include "cli/bench/ledger.h"

#include <fstream>
#include <nlohmann/json.hpp>

namespace quorate::bench {

constexpr int kLedgerFormatVersion = 1;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Ledger, scale, region_count, features, started_run_count,
                                   finished_run_count, acknowledged_counts, unresolved_counts)

Result<Ledger> read_ledger(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot open ledger {}; `quorate bench load` creates it",
                      path.string());
  }
  try {
    const auto document = nlohmann::json::parse(file);
    if (document.at("format_version") == kLedgerFormatVersion) return document.get<Ledger>();
    return make_error(ErrorCode::kConfigFileError, "ledger {} has format_version {}, expected {}",
                      path.string(), document.at("format_version").dump(), kLedgerFormatVersion);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kConfigFileError, "invalid ledger {}: {}", path.string(),
                      error.what());
  }
}

Result<void> write_ledger(const std::filesystem::path& path, const Ledger& ledger) {
  nlohmann::json document = ledger;
  document["format_version"] = kLedgerFormatVersion;
  std::ofstream file(path);
  file << document.dump(1) << '\n' << std::flush;
  if (!file) return make_error(ErrorCode::kIoError, "cannot write ledger {}", path.string());
  return {};
}

}  // namespace quorate::bench
