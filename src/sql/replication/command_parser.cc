#include "sql/replication/command_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "types/formats/lsn_format.h"
#include "types/utf8.h"

namespace quorate {
namespace {

Failure make_unsupported_error(std::string_view feature) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported", feature);
}

// Each try function consumes a token only if it matches.
class CommandParser {
 public:
  explicit CommandParser(std::string_view text) : input_(text.data(), text.size()) {}

  Result<std::optional<ReplicationCommand>> parse_command() {
    const std::string name = try_word().value_or("");
    ReplicationCommand command;
    if (name == "create_replication_slot") {
      command = TRY(parse_creation());
    } else if (name == "drop_replication_slot") {
      command = DropSlot{TRY(parse_identifier()), try_keyword("wait")};
    } else if (name == "start_replication") {
      command = TRY(parse_start());
    } else if (name == "base_backup" || name == "timeline_history" ||
               name == "read_replication_slot" || name == "alter_replication_slot") {
      return make_unsupported_error(absl::AsciiStrToUpper(name));
    } else if (name != "identify_system") {
      return std::nullopt;
    }
    static const RE2 kEnd(R"(\s*;?\s*)");
    if (!RE2::FullMatch(input_, kEnd)) return make_syntax_error();
    return command;
  }

 private:
  [[nodiscard]] Failure make_syntax_error() const {
    constexpr std::size_t kMaxShownBytes = 40;
    return make_error(ErrorCode::kSyntaxError, R"(syntax error in replication command at "{}")",
                      truncate_to_bytes({input_.data(), input_.size()}, kMaxShownBytes));
  }

  std::optional<std::string> try_token(const RE2& pattern) {
    std::string token;
    return RE2::Consume(&input_, pattern, &token) ? std::optional(token) : std::nullopt;
  }

  std::optional<std::string> try_word() {
    static const RE2 kWord(R"(\s*([\w$]+))");
    const std::optional<std::string> word = try_token(kWord);
    return word ? std::optional(absl::AsciiStrToLower(*word)) : std::nullopt;
  }

  bool try_keyword(std::string_view keyword) {
    const re2::StringPiece start = input_;
    if (try_word() == keyword) return true;
    input_ = start;
    return false;
  }

  bool try_symbol(char symbol) {
    return RE2::Consume(&input_, RE2(fmt::format(R"(\s*\{})", symbol)));
  }

  Result<std::string> parse_identifier() {
    static const RE2 kQuoted(R"re(\s*"((?:[^"]|"")*)")re");
    if (const auto quoted = try_token(kQuoted))
      return absl::StrReplaceAll(*quoted, {{"\"\"", "\""}});
    if (const auto word = try_word()) return *word;
    return make_syntax_error();
  }

  // Returns none if there is no list.
  Result<std::vector<PluginOption>> parse_options() {
    static const RE2 kString(R"(\s*'((?:[^']|'')*)')");
    std::vector<PluginOption> options;
    for (bool has_option = try_symbol('('); has_option; has_option = try_symbol(',')) {
      PluginOption& option = options.emplace_back(PluginOption{.name = TRY(parse_identifier())});
      const std::optional<std::string> text = try_token(kString);
      option.value = text ? absl::StrReplaceAll(*text, {{"''", "'"}}) : try_word();
    }
    if (!options.empty() && !try_symbol(')')) return make_syntax_error();
    return options;
  }

  static Result<void> apply_slot_option(const PluginOption& option, CreateSlot& command) {
    using enum CreateSlot::SnapshotUse;
    const std::string choice = option.name == "snapshot" ? option.value.value_or("") : "";
    if (choice == "export" || option.name == "export_snapshot") {
      command.snapshot_use = kExport;
    } else if (choice == "use" || option.name == "use_snapshot") {
      command.snapshot_use = kUse;
    } else if (choice == "nothing" || option.name == "noexport_snapshot") {
      command.snapshot_use = kNothing;
    } else if (option.name == "two_phase") {
      if (TRY(option.parse_boolean())) return make_unsupported_error("two-phase decoding");
    } else if (option.name != "failover") {
      // Every slot is available on every writer.
      return option.make_unknown_option_error();
    }
    return {};
  }

  Result<CreateSlot> parse_creation() {
    CreateSlot command{.name = TRY(parse_identifier()), .is_temporary = try_keyword("temporary")};
    if (try_keyword("physical")) return make_unsupported_error("physical replication");
    if (!try_keyword("logical")) return make_syntax_error();
    command.plugin_name = TRY(parse_identifier());
    std::vector<PluginOption> options = TRY(parse_options());
    // The syntax before PostgreSQL 15.
    while (std::optional<std::string> word = try_word()) {
      options.push_back({.name = std::move(*word)});
    }
    for (const PluginOption& option : options) {
      TRY(apply_slot_option(option, command));
    }
    return command;
  }

  Result<StartReplication> parse_start() {
    static const RE2 kLsn(R"(\s*(\w+/\w+))");
    StartReplication command;
    if (try_keyword("slot")) command.slot_name = TRY(parse_identifier());
    if (command.slot_name.empty() || !try_keyword("logical"))
      return make_unsupported_error("physical replication");
    const std::optional<std::string> lsn = try_token(kLsn);
    if (!lsn) return make_syntax_error();
    command.start_lsn = TRY(parse_lsn(*lsn));
    command.options = TRY(parse_options());
    return command;
  }

  re2::StringPiece input_;
};

}  // namespace

Result<std::optional<ReplicationCommand>> parse_replication_command(std::string_view text) {
  return CommandParser(text).parse_command();
}

}  // namespace quorate
