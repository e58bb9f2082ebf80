#include "sql/builtins/session_functions.h"

#include <algorithm>
#include <array>
#include <initializer_list>

#include "runtime/fiber.h"
#include "sql/builtins/restore_script.h"
#include "sql/builtins/sequences_view.h"
#include "sql/builtins/settings_view.h"
#include "sql/builtins/statistics_views.h"
#include "sql/catalog/object_names.h"
#include "sql/context/session_context.h"
#include "sql/plan/privileges.h"
#include "writer/page_reader.h"

namespace quorate {
namespace {

using Arguments = std::span<const Value>;

Value make_text(std::string_view text) {
  return Value::from_string(text);
}

Result<Value> get_user_name(SessionContext& context, Arguments /*arguments*/) {
  return make_text(context.user_name);
}

Result<Value> get_session_user_name(SessionContext& context, Arguments /*arguments*/) {
  return make_text(context.session_user_name);
}

Result<Value> get_trigger_depth(SessionContext& context, Arguments /*arguments*/) {
  return Value::from_integer(context.trigger_depth);
}

Result<Value> get_database_name(SessionContext& context, Arguments /*arguments*/) {
  return make_text(context.database_name);
}

Result<Value> get_process_id(SessionContext& context, Arguments /*arguments*/) {
  return Value::from_integer(context.process_id);
}

Result<Value> get_current_schema(SessionContext& context, Arguments /*arguments*/) {
  const SearchPath path = context.get_explicit_search_path();
  return path.empty() ? Value() : make_text(context.catalog->get_namespace_name(path.front()));
}

Result<Value> get_temporary_schema(SessionContext& context, Arguments /*arguments*/) {
  return Value::from_integer(context.catalog->has_temporary_objects() ? kTemporaryNamespaceId : 0);
}

Result<Value> get_search_path(SessionContext& context, Arguments arguments) {
  const SearchPath path =
      arguments[0].get_bool() ? context.get_search_path() : context.get_explicit_search_path();
  std::vector<Value> names;
  if (arguments[0].get_bool() && std::ranges::count(path, kSystemNamespaceId) == 0) {
    names.push_back(make_text(kSystemNamespace));
  }
  for (const ObjectId id : path) {
    names.push_back(make_text(context.catalog->get_namespace_name(id)));
  }
  return Value::from_array(std::move(names));
}

Result<Value> get_setting(SessionContext& context, Arguments arguments) {
  if (context.statement->caller != nullptr)
    context.settings.record_routine_read(arguments[0].get_string());
  Result<SettingValue> setting = context.settings.get_setting(arguments[0].get_string());
  const bool allows_missing = arguments.size() == 2 && arguments[1].get_bool();
  if (!setting && allows_missing && setting.error()->code == ErrorCode::kUndefinedObject) {
    return Value();
  }
  return make_text(TRY(std::move(setting)).value);
}

Result<Value> set_setting(SessionContext& context, Arguments arguments) {
  if (arguments[0].is_null()) {
    return make_error(ErrorCode::kInvalidParameterValue, "set_config requires a parameter name");
  }
  std::optional<std::string_view> text;
  if (!arguments[1].is_null()) text = arguments[1].get_string();
  const bool is_local = !arguments[2].is_null() && arguments[2].get_bool();
  TRY(context.settings.set_value(arguments[0].get_string(), text, is_local, /*has_snapshot=*/true));
  return get_setting(context, arguments.first(1));
}

Result<Value> send_notification(SessionContext& context, Arguments arguments) {
  const auto get_text = [](const Value& value) {
    return value.is_null() ? std::string() : std::string(value.get_string());
  };
  std::unique_ptr<PendingNotifications>& pending =
      context.transaction_state.execution.notifications;
  if (!pending) pending = std::make_unique<PendingNotifications>();
  TRY(pending->add_notification({get_text(arguments[0]), get_text(arguments[1])}));
  return make_text("");
}

Result<Value> sleep_for_seconds(SessionContext& context, Arguments arguments) {
  context.transaction_state.execution.has_slept = true;
  // Nothing wakes a sleeping fiber early, so cancellation is polled.
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  const std::chrono::duration<double> duration(arguments[0].get_float());
  const MonotonicTime start = context.shared.loop.get_time();
  for (Duration elapsed{}; elapsed < duration; elapsed = context.shared.loop.get_time() - start) {
    sleep_fiber(std::chrono::ceil<Duration>(
        std::min<std::chrono::duration<double>>(kPollInterval, duration - elapsed)));
    TRY(context.transaction->check_for_interrupt());
  }
  return make_text("");
}

Result<Value> find_relation_id(SessionContext& context, Arguments arguments) {
  TRY(context.record_catalog_read());
  Result<Relation> relation =
      resolve_relation_text(*context.catalog, arguments[0].get_string(), context.get_search_path(),
                            context.database_name);
  if (!relation && relation.error()->code != ErrorCode::kInvalidName) return Value();
  return Value::from_integer(get_relation_id(TRY(std::move(relation))));
}

Result<const SequenceSchema*> resolve_sequence(const SessionContext& context, const Value& oid) {
  const auto id = static_cast<ObjectId>(oid.get_integer());
  if (const auto* sequence = context.catalog->find_object<SequenceSchema>(id)) return sequence;
  return make_error(ErrorCode::kWrongObjectType, "relation {} is not a sequence",
                    context.evaluation.object_names->find_name(TypeId::kRegclass, id)
                        .value_or(std::to_string(id)));
}

template <SequenceCaller Caller>
Result<Value> generate_sequence_value(SessionContext& context, Arguments arguments) {
  const SequenceSchema& sequence = *TRY(resolve_sequence(context, arguments[0]));
  TRY(check_sequence_usage(context, sequence));
  TRY(context.check_writable("nextval()"));
  return context.sequences.generate_value(sequence, Caller).map(Value::from_integer);
}

Result<void> check_sequence_readable(const SessionContext& context,
                                     const SequenceSchema& sequence) {
  if (has_privilege(*context.catalog, context.role_id, {sequence.id, Privilege::kSelect}))
    return {};
  return check_sequence_usage(context, sequence);
}

Result<Value> get_current_value(SessionContext& context, const SequenceSchema& sequence) {
  TRY(check_sequence_readable(context, sequence));
  return context.sequences.read_current_value(sequence).map(Value::from_integer);
}

Result<Value> get_sequence_value(SessionContext& context, Arguments arguments) {
  return get_current_value(context, *TRY(resolve_sequence(context, arguments[0])));
}

Result<Value> get_last_sequence_value(SessionContext& context, Arguments /*arguments*/) {
  return get_current_value(context, *TRY(context.sequences.get_last_sequence()));
}

Result<SequencePosition> read_sequence_position(SessionContext& context, const Value& oid) {
  const SequenceSchema& sequence = *TRY(resolve_sequence(context, oid));
  TRY(check_sequence_readable(context, sequence));
  return context.sequences.read_position(sequence);
}

Result<Value> read_last_reserved_value(SessionContext& context, Arguments arguments) {
  const SequencePosition position = TRY(read_sequence_position(context, arguments[0]));
  return position.is_called ? Value::from_integer(position.last_value) : Value();
}

Result<Value> read_counter_value(SessionContext& context, Arguments arguments) {
  return Value::from_integer(TRY(read_sequence_position(context, arguments[0])).last_value);
}

Result<Value> set_sequence_value(SessionContext& context, Arguments arguments) {
  const bool is_called = arguments.size() == 2 || arguments[2].get_bool();
  const SequenceSchema& sequence = *TRY(resolve_sequence(context, arguments[0]));
  TRY(check_privilege(context, {sequence.id, Privilege::kUpdate}));
  TRY(context.check_writable("setval()"));
  TRY(context.sequences.set_position(sequence, {arguments[1].get_integer(), is_called}));
  return arguments[1];
}

Result<Value> find_transaction_id(SessionContext& context, Arguments /*arguments*/) {
  const TransactionState& state = context.transaction_state;
  return state.id && state.execution.has_requested_id ? Value::from_integer(state.id->pack())
                                                      : Value();
}

Result<Value> assign_transaction_id(SessionContext& context, Arguments arguments) {
  TransactionState& state = context.transaction_state;
  if (!state.id) {
    OutcomeLog& outcomes = context.shared.outcomes;
    state.id = TRY(outcomes.allocate_id(
        state.imported_snapshot ? outcomes.find_release_count(state.imported_snapshot->start_time)
                                : state.release_count_at_start));
  }
  state.execution.has_requested_id = true;
  return find_transaction_id(context, arguments);
}

Result<Value> get_transaction_status(SessionContext& context, Arguments arguments) {
  constexpr std::array<std::string_view, 3> kNames = {"in progress", "committed", "aborted"};
  const std::int64_t packed_id = arguments[0].get_integer();
  if (packed_id < 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "transaction ID {} is in the future",
                      static_cast<std::uint64_t>(packed_id));
  }
  const TransactionOutcome outcome = TRY(context.shared.outcomes.read_outcome(
      *context.independent_runner, TransactionId::unpack(packed_id)));
  return make_text(kNames[static_cast<std::size_t>(outcome)]);
}

enum class Behavior : std::uint8_t { kStable, kVolatile, kWriting };

using Implementation = std::function<Result<Value>(SessionContext&, Arguments)>;

SystemFunction make_function(std::string name, std::initializer_list<TypeId> argument_types,
                             TypeId result_type, Implementation implementation,
                             Behavior behavior = Behavior::kStable) {
  SystemFunction function{.name = std::move(name),
                          .result_type = {result_type},
                          .is_volatile = behavior != Behavior::kStable,
                          .is_writing = behavior == Behavior::kWriting,
                          .evaluate = [call = std::move(implementation), behavior](
                                          StatementContext& context, Arguments values) {
                            auto& session = static_cast<SessionContext&>(context);
                            if (behavior == Behavior::kStable || !session.is_reading_portal)
                              return call(session, values);
                            // An effect applies to the current definition of a sequence, not that
                            // of the DECLARE, and belongs to the session's own transaction.
                            const ContextScope scope(context,
                                                     behavior == Behavior::kWriting
                                                         ? *session.portal_outer_transaction
                                                         : *context.transaction,
                                                     *session.get_catalog());
                            return call(session, values);
                          }};
  for (const TypeId type : argument_types) {
    function.argument_types.push_back({type});
  }
  return function;
}

Implementation make_constant(const Value& value) {
  return [value](SessionContext&, Arguments) { return value; };
}

}  // namespace

void add_session_objects(SystemObjects& objects) {
  using enum TypeId;
  using enum Behavior;
  const Value version = make_text(fmt::format("PostgreSQL {}", kServerVersion));
  for (const SystemFunction& function : {
           make_function("version", {}, kText, make_constant(version)),
           make_function("current_user", {}, kName, get_user_name),
           make_function("session_user", {}, kName, get_session_user_name),
           make_function("pg_trigger_depth", {}, kInt4, get_trigger_depth),
           make_function("current_database", {}, kName, get_database_name),
           make_function("current_schema", {}, kName, get_current_schema),
           make_function("current_schemas", {kBool}, *find_array_type(kName), get_search_path),
           make_function("pg_my_temp_schema", {}, kOid, get_temporary_schema),
           // A session sees only its own.
           make_function("pg_is_other_temp_schema", {kOid}, kBool,
                         make_constant(Value::from_bool(false))),
           make_function("pg_backend_pid", {}, kInt4, get_process_id),
           // Every node that accepts connections is a writer.
           make_function("pg_is_in_recovery", {}, kBool, make_constant(Value::from_bool(false))),
           make_function("pg_sleep", {kFloat8}, kVoid, sleep_for_seconds, kVolatile),
           make_function("current_setting", {kText}, kText, get_setting),
           make_function("current_setting", {kText, kBool}, kText, get_setting),
           make_function("to_regclass", {kText}, kRegclass, find_relation_id),
           make_function("nextval", {kRegclass}, kInt8,
                         generate_sequence_value<SequenceCaller::kExplicit>, kWriting),
           make_function("quorate_default_nextval", {kRegclass}, kInt8,
                         generate_sequence_value<SequenceCaller::kColumnDefault>, kWriting),
           make_function("currval", {kRegclass}, kInt8, get_sequence_value, kVolatile),
           make_function("lastval", {}, kInt8, get_last_sequence_value, kVolatile),
           make_function("setval", {kRegclass, kInt8}, kInt8, set_sequence_value, kWriting),
           make_function("setval", {kRegclass, kInt8, kBool}, kInt8, set_sequence_value, kWriting),
           make_function("pg_sequence_last_value", {kRegclass}, kInt8, read_last_reserved_value,
                         kVolatile),
           make_function("quorate_sequence_counter", {kRegclass}, kInt8, read_counter_value,
                         kVolatile),
           make_function("pg_current_xact_id", {}, kXid8, assign_transaction_id),
           make_function("pg_current_xact_id_if_assigned", {}, kXid8, find_transaction_id),
           make_function("pg_xact_status", {kXid8}, kText, get_transaction_status, kVolatile),
           make_function("txid_current", {}, kInt8, assign_transaction_id),
           make_function("txid_status", {kInt8}, kText, get_transaction_status, kVolatile),
       }) {
    objects.add_function(function);
  }
  SystemFunction set_config =
      make_function("set_config", {kText, kText, kBool}, kText, set_setting, kVolatile);
  set_config.is_strict = false;
  objects.add_function(std::move(set_config));
  SystemFunction notify =
      make_function("pg_notify", {kText, kText}, kVoid, send_notification, kWriting);
  notify.is_strict = false;
  objects.add_function(std::move(notify));

  add_settings_view(objects);
  add_statistics_views(objects);
  add_restore_script_table(objects);
  add_sequences_view(objects);
}

}  // namespace quorate
