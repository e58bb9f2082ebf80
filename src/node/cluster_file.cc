#include "node/cluster_file.h"

#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "platform/certificates.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

Failure make_located_error(const toml::source_region& source, std::string_view message) {
  return make_error(ErrorCode::kConfigFileError, "{}:{}:{}: {}", source.path ? *source.path : "",
                    source.begin.line, source.begin.column, message);
}

// Reads the keys of one table. Errors name the line and column, and never quote a secret.
class TableReader {
 public:
  explicit TableReader(const toml::table& table) : table_(table) {}

  [[nodiscard]] bool contains(std::string_view key) const { return table_.contains(key); }

  Result<std::string> read_string(std::string_view key) {
    const std::optional<std::string> value = TRY(find_value(key))->value_exact<std::string>();
    if (!value || value->empty()) return make_value_error(key, "a non-empty string");
    return *value;
  }

  Result<std::uint32_t> read_integer(std::string_view key, std::uint32_t min, std::uint32_t max) {
    const std::optional<std::int64_t> value = TRY(find_value(key))->value_exact<std::int64_t>();
    if (!value || *value < min || *value > max) {
      return make_value_error(key, min == max ? std::to_string(min)
                                              : fmt::format("an integer from {} to {}", min, max));
    }
    return *value;
  }

  Result<bool> read_boolean(std::string_view key) {
    const std::optional<bool> value = TRY(find_value(key))->value_exact<bool>();
    if (!value) return make_value_error(key, "true or false");
    return *value;
  }

  Result<SocketAddress> read_address(std::string_view key) {
    Result<SocketAddress> address = parse_socket_address(TRY(read_string(key)));
    if (!address) return make_located_error(table_.get(key)->source(), address.error()->message);
    return address;
  }

  Result<std::uint8_t> read_zone(std::string_view key) {
    const std::optional<std::uint8_t> zone = parse_zone_name(TRY(read_string(key)));
    if (!zone) return make_value_error(key, R"("a", "b" or "c")");
    return *zone;
  }

  Result<std::vector<NodeId>> read_storage_ids(std::string_view key) {
    const toml::array* const array = TRY(find_value(key))->as_array();
    const auto make_list_error = [&] {
      return make_value_error(
          key, fmt::format("an array of integers from {} to {}", kSlotCount, kNodeIdLimit - 1));
    };
    if (array == nullptr) return make_list_error();
    std::vector<NodeId> ids;
    for (const toml::node& element : *array) {
      const std::int64_t id = element.value_exact<std::int64_t>().value_or(0);
      if (id < std::int64_t{kSlotCount} || id >= std::int64_t{kNodeIdLimit})
        return make_list_error();
      ids.push_back(static_cast<NodeId>(id));
    }
    return ids;
  }

  Result<const toml::array*> read_tables(std::string_view key) {
    const toml::node* value = TRY(find_value(key));
    if (!value->is_array_of_tables()) {
      return make_value_error(key, fmt::format("[[{}]] tables", key));
    }
    return value->as_array();
  }

  // Fails if the table has a key that has not been read.
  [[nodiscard]] Result<void> reject_unknown_keys() const {
    for (const auto& [key, value] : table_) {
      if (read_keys_.contains(key.str())) continue;
      return make_located_error(key.source(), fmt::format("unknown key \"{}\"", key.str()));
    }
    return {};
  }

 private:
  Result<const toml::node*> find_value(std::string_view key) {
    read_keys_.insert(key);
    if (const toml::node* value = table_.get(key)) return value;
    return make_located_error(table_.source(), fmt::format("missing key \"{}\"", key));
  }

  [[nodiscard]] Failure make_value_error(std::string_view key, std::string_view expected) const {
    return make_located_error(table_.get(key)->source(),
                              fmt::format("invalid value of {}: expected {}", key, expected));
  }

  const toml::table& table_;
  std::set<std::string_view> read_keys_;
};

Result<NodeConfig> read_node(TableReader reader, NodeRole role) {
  const std::uint32_t id =
      TRY(role == NodeRole::kWriter ? reader.read_integer("id", 0, kSlotCount - 1)
                                    : reader.read_integer("id", kSlotCount, kNodeIdLimit - 1));
  NodeConfig node{.role = role, .id = static_cast<NodeId>(id)};
  node.name = TRY(reader.read_string("name"));
  node.zone = TRY(reader.read_zone("zone"));
  node.address = TRY(reader.read_address("address"));
  if (role == NodeRole::kWriter) node.sql_address = TRY(reader.read_address("sql_address"));
  if (reader.contains("metrics_address")) {
    node.metrics_address = TRY(reader.read_address("metrics_address"));
  }
  if (reader.contains("generation")) {
    node.generation = TRY(reader.read_integer("generation", 0, kMaxNodeGeneration));
  }
  TRY(reader.reject_unknown_keys());
  return node;
}

struct OptionalInteger {
  std::string_view key;
  std::optional<std::uint32_t> ClusterConfig::* field;
  std::uint32_t max;
};

constexpr std::array kOptionalIntegers = {
    OptionalInteger{"writer_cache_mb", &ClusterConfig::writer_cache_mb, kMaxCacheMb},
    OptionalInteger{"writer_threads", &ClusterConfig::writer_threads, kMaxWriterThreadCount},
    OptionalInteger{"storage_cache_mb", &ClusterConfig::storage_cache_mb, kMaxCacheMb},
    OptionalInteger{"replace_after_s", &ClusterConfig::replace_after_s, kMaxReplaceAfterSeconds},
    OptionalInteger{"repair_mb_per_s", &ClusterConfig::repair_mb_per_s, 100'000},
    OptionalInteger{"log_retention_mb", &ClusterConfig::log_retention_mb, kMaxCacheMb},
    OptionalInteger{"cold_log_mb", &ClusterConfig::cold_log_mb, 100'000'000},
    OptionalInteger{"disk_reserve_mb", &ClusterConfig::disk_reserve_mb, 100'000'000},
    OptionalInteger{"writer_work_mem_mb", &ClusterConfig::writer_work_mem_mb, kMaxCacheMb},
    OptionalInteger{"writer_queue_timeout_ms", &ClusterConfig::writer_queue_timeout_ms, 3'600'000},
    OptionalInteger{"max_slot_lag_mb", &ClusterConfig::max_slot_lag_mb, 100'000'000},
};

Result<ClusterConfig> read_cluster(TableReader reader, const std::filesystem::path& directory) {
  TRY(reader.read_integer("format_version", kFormatVersion, kFormatVersion));
  ClusterConfig config;
  config.cluster_id = TRY(reader.read_string("cluster_id"));
  config.secret = TRY(reader.read_string("secret"));
  config.segment_count = TRY(reader.read_integer("segments", 1, kMaxSegmentCount));
  config.sql_user = TRY(reader.read_string("sql_user"));
  config.sql_password = TRY(reader.read_string("sql_password"));
  config.sql_database = TRY(reader.read_string("sql_database"));
  for (const auto& [key, field, max] : kOptionalIntegers) {
    if (reader.contains(key)) config.*field = TRY(reader.read_integer(key, 1, max));
  }
  if (reader.contains("tls_directory")) {
    config.tls_directory = directory / TRY(reader.read_string("tls_directory"));
  }
  if (reader.contains("allow_plaintext")) {
    config.allows_plaintext = TRY(reader.read_boolean("allow_plaintext"));
  }
  if (reader.contains("removed_ids")) {
    config.removed_ids = TRY(reader.read_storage_ids("removed_ids"));
  }
  for (const NodeRole role : {NodeRole::kWriter, NodeRole::kStorage}) {
    const toml::array* tables = TRY(reader.read_tables(get_role_name(role)));
    for (const toml::node& table : *tables) {
      config.nodes.push_back(TRY(read_node(TableReader(*table.as_table()), role)));
    }
  }
  TRY(reader.reject_unknown_keys());
  return config;
}

toml::table convert_node(const NodeConfig& node) {
  toml::table table{{"id", static_cast<std::int64_t>(node.id)},
                    {"name", node.name},
                    {"zone", get_zone_name(node.zone)},
                    {"address", format_socket_address(node.address)}};
  if (node.sql_address) table.insert("sql_address", format_socket_address(*node.sql_address));
  if (node.metrics_address) {
    table.insert("metrics_address", format_socket_address(*node.metrics_address));
  }
  if (node.generation > 0) table.insert("generation", node.generation);
  return table;
}

std::string format_cluster_file(const ClusterConfig& config) {
  toml::table table{{"format_version", kFormatVersion},
                    {"cluster_id", config.cluster_id},
                    {"secret", config.secret},
                    {"segments", config.segment_count},
                    {"sql_user", config.sql_user},
                    {"sql_password", config.sql_password},
                    {"sql_database", config.sql_database}};
  for (const auto& [key, field, max] : kOptionalIntegers) {
    if (const std::optional<std::uint32_t> value = config.*field) table.insert(key, *value);
  }
  if (config.tls_directory) table.insert("tls_directory", config.tls_directory->native());
  if (config.allows_plaintext) table.insert("allow_plaintext", true);
  for (const NodeId id : config.removed_ids) {
    table.emplace<toml::array>("removed_ids")
        .first->second.as_array()
        ->push_back(static_cast<std::int64_t>(id));
  }
  for (const NodeConfig& node : config.nodes) {
    table.emplace<toml::array>(get_role_name(node.role))
        .first->second.as_array()
        ->push_back(convert_node(node));
  }
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  return text.str();
}

std::vector<CertificateRequest> get_certificate_requests(std::span<const NodeConfig> nodes) {
  std::vector<CertificateRequest> requests;
  for (const NodeConfig& node : nodes) {
    requests.push_back({node.name, {node.sql_address.value_or(node.address).host}});
  }
  return requests;
}

}  // namespace

Result<ClusterConfig> parse_cluster_file(std::string_view text, const std::filesystem::path& path) {
  toml::table table;
  try {
    table = toml::parse(text, std::string_view(path.native()));
  } catch (const toml::parse_error& error) {
    return make_located_error(error.source(), error.description());
  }
  ClusterConfig config = TRY(read_cluster(TableReader(table), path.parent_path()));
  if (const Result<void> result = validate_cluster_config(config); !result) {
    return make_error(ErrorCode::kConfigFileError, "{}: {}", path.native(),
                      result.error()->message);
  }
  return config;
}

Result<ClusterConfig> load_cluster_file(const std::filesystem::path& path) {
  const std::string text = TRY(read_whole_file(path));
  TRY(check_secret_file_mode(path));
  std::error_code error;
  return parse_cluster_file(text, std::filesystem::absolute(path, error));
}

Result<void> create_cluster_file(const ClusterConfig& config, const std::filesystem::path& path) {
  TRY(validate_cluster_config(config));
  if (TRY(probe_path(path))) return make_file_error("create", path, EEXIST);
  TRY(ensure_directory(path.parent_path()));
  if (config.tls_directory) {
    std::vector<CertificateRequest> requests = get_certificate_requests(config.nodes);
    requests.push_back({.name = std::string(kControlClientName)});
    TRY(create_certificates(path.parent_path() / *config.tls_directory, requests));
  }
  return replace_file(path, format_cluster_file(config));
}

Result<void> update_cluster_file(ClusterConfig config, const std::filesystem::path& path,
                                 std::span<const NodeConfig> uncertified_nodes) {
  TRY(validate_cluster_config(config));
  if (config.tls_directory) {
    if (!uncertified_nodes.empty()) {
      TRY(issue_certificates(*config.tls_directory, get_certificate_requests(uncertified_nodes)));
    }
    // The file is copied to machines that keep it elsewhere.
    std::error_code error;
    const std::filesystem::path relative = config.tls_directory->lexically_relative(
        std::filesystem::absolute(path, error).parent_path());
    if (!relative.empty() && *relative.begin() != "..") config.tls_directory = relative;
  }
  return replace_file_contents(path, format_cluster_file(config));
}

}  // namespace quorate
