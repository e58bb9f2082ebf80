#include "sql/builtins/lock_objects.h"

#include "sql/context/session_context.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/table_builder.h"
#include "txn/waiting/wait_graph.h"

// PostgreSQL's hash function, which libpg_query exports.
extern "C" std::uint32_t hash_bytes(const unsigned char* bytes, int byte_count);

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;
using LockFunction = std::function<Result<bool>(SessionContext&, const LockName&)>;

constexpr unsigned kHalfKeyBits = 32;

std::string_view get_mode_name(const LockRequest& request) {
  return is_shared_mode(request.mode) ? "ShareLock" : "ExclusiveLock";
}

LockName make_advisory_name(Arguments arguments) {
  const auto key = static_cast<std::uint64_t>(arguments[0].get_integer());
  if (arguments.size() == 1) return {.kind = LockKind::kAdvisoryBigint, .key = key};
  return {.kind = LockKind::kAdvisoryPair,
          .key = (key << kHalfKeyBits) | static_cast<std::uint32_t>(arguments[1].get_integer())};
}

// Adds the overloads for one bigint and for two integers. result_type is boolean or void.
void add_lock_function(SystemObjects& objects, const std::string& name, TypeId result_type,
                       const LockFunction& function) {
  const auto evaluate = [=](StatementContext& context, Arguments arguments) -> Result<Value> {
    const bool result =
        TRY(function(static_cast<SessionContext&>(context), make_advisory_name(arguments)));
    return result_type == kVoid ? make_value("") : make_value(result);
  };
  for (const std::vector<Type>& argument_types :
       {std::vector{Type{kInt8}}, std::vector{Type{kInt4}, Type{kInt4}}}) {
    objects.add_function({.name = name,
                          .argument_types = argument_types,
                          .result_type = {result_type},
                          .is_volatile = true,
                          .evaluate = evaluate});
  }
}

void add_advisory_functions(SystemObjects& objects, LockMode mode) {
  const std::string_view suffix = mode == LockMode::kShared ? "_shared" : "";
  for (const LockScope scope : {LockScope::kSession, LockScope::kTransaction}) {
    for (const bool is_conditional : {false, true}) {
      add_lock_function(
          objects,
          fmt::format("pg_{}advisory_{}lock{}", is_conditional ? "try_" : "",
                      scope == LockScope::kTransaction ? "xact_" : "", suffix),
          is_conditional ? kBool : kVoid, [=](SessionContext& context, const LockName& name) {
            return context.get_locks().acquire_advisory_lock(name, mode, scope, is_conditional);
          });
    }
  }
  add_lock_function(objects, fmt::format("pg_advisory_unlock{}", suffix), kBool,
                    [=](SessionContext& context, const LockName& name) {
                      if (context.get_locks().release_session_lock(name, mode)) return true;
                      context.add_warning(ErrorCode::kWarning,
                                          fmt::format("you don't own a lock of type {}",
                                                      get_mode_name({.mode = mode})));
                      return false;
                    });
}

// Applications derive lock keys from names with it, so it has PostgreSQL's values.
Result<Value> hash_text(StatementContext& /*context*/, Arguments arguments) {
  const std::string_view text = arguments[0].get_string();
  return make_value(static_cast<std::int32_t>(hash_bytes(
      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()))));
}

struct LockEntry : LockRequest {
  bool is_granted = false;

  [[nodiscard]] bool is_advisory() const {
    return name.kind == LockKind::kAdvisoryBigint || name.kind == LockKind::kAdvisoryPair;
  }
};

Result<std::vector<LockEntry>> list_locks(const StatementContext& statement_context) {
  const auto& context = static_cast<const SessionContext&>(statement_context);
  std::vector<LockEntry> entries;
  for (const std::span<const LockRequest> queue :
       TRY(context.shared.writer.locks.list_queues(*context.independent_runner))) {
    for (std::size_t index = 0; index < queue.size(); ++index) {
      entries.push_back({queue[index], !is_blocked(queue[index], queue.first(index))});
    }
  }
  const auto claims = TRY(context.independent_runner->list_row_claims(/*is_contended_only=*/false));
  for (const auto& [slot, claim, is_granted] : *claims) {
    const LockRequest request{
        .name = {.relation_id = claim.relation_id, .key = claim.row},
        .mode = claim.mode <= RowMode::kShare ? LockMode::kShared : LockMode::kExclusive,
        .owner = {.writer_epoch = {.slot = slot},
                  .session_number = claim.owner,
                  .process_id = claim.process_id}};
    entries.push_back({request, is_granted});
  }
  return entries;
}

Result<Value> list_blocking_pids(StatementContext& statement_context, Arguments arguments) {
  auto& context = static_cast<SessionContext&>(statement_context);
  TransactionRunner& runner = *context.independent_runner;
  const auto claims = TRY(runner.list_row_claims(/*is_contended_only=*/true));
  const WaitGraph graph(*claims, TRY(context.shared.writer.locks.list_queues(runner)));
  std::vector<Value> process_ids;
  const auto process_id = static_cast<std::int32_t>(arguments[0].get_integer());
  for (const SessionId blocker :
       graph.list_blockers({context.writer_slot, process_id}, /*includes_waiters=*/true)) {
    process_ids.push_back(make_value(blocker.process_id));
  }
  return Value::from_array(std::move(process_ids));
}

void add_lock_table(SystemObjects& objects) {
  using Item = LockEntry;
  const auto get_key_half = [](unsigned shift) {
    return [shift](const Item& item) {
      return make_optional_if(item.is_advisory(),
                              static_cast<std::uint32_t>(item.name.key >> shift));
    };
  };
  add_virtual_table<Item>(
      objects, {12204, "pg_locks"}, list_locks,
      {{"locktype", kText,
        [](const Item& item) {
          if (item.is_advisory()) return "advisory";
          return item.name.kind == LockKind::kTable ? "relation" : "tuple";
        }},
       {"database", kOid, kDatabaseId},
       {"relation", kOid,
        [](const Item& item) {
          return make_optional_if(!item.is_advisory(), item.name.relation_id);
        }},
       {"page", kInt4, std::nullopt},
       {"tuple", kInt2, std::nullopt},
       {"virtualxid", kText, std::nullopt},
       {"transactionid", kXid8, std::nullopt},
       {"classid", kOid, get_key_half(kHalfKeyBits)},
       {"objid", kOid, get_key_half(0)},
       {"objsubid", kInt2,
        [](const Item& item) {
          return make_optional_if(item.is_advisory(), static_cast<int>(item.name.kind));
        }},
       {"virtualtransaction", kText,
        [](const Item& item) {
          return fmt::format("{}/{}", item.owner.writer_epoch.slot, item.owner.session_number);
        }},
       {"pid", kInt4, [](const Item& item) { return item.owner.process_id; }},
       {"mode", kText, get_mode_name},
       {"granted", kBool, &Item::is_granted},
       {"fastpath", kBool, false},
       {"waitstart", kTimestampTz, std::nullopt}});
}

}  // namespace

void add_lock_objects(SystemObjects& objects) {
  add_advisory_functions(objects, LockMode::kExclusive);
  add_advisory_functions(objects, LockMode::kShared);
  objects.add_function({.name = "pg_advisory_unlock_all",
                        .result_type = {kVoid},
                        .is_volatile = true,
                        .evaluate = [](StatementContext& context, Arguments) {
                          if (SessionLocks* locks =
                                  static_cast<SessionContext&>(context).find_locks()) {
                            locks->release_session_locks();
                          }
                          return make_value("");
                        }});
  objects.add_function({.name = "hashtext",
                        .argument_types = {{kText}},
                        .result_type = {kInt4},
                        .evaluate = hash_text});
  objects.add_function({.name = "pg_blocking_pids",
                        .argument_types = {{kInt4}},
                        .result_type = {kInt4Array},
                        .is_volatile = true,
                        .evaluate = list_blocking_pids});
  add_lock_table(objects);
}

}  // namespace quorate
