#include "sql/plpgsql/routine_cache.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/parser/plpgsql_parser.h"

namespace quorate::plpgsql {
namespace {

// A full cache is emptied. Running routines live on without it.
constexpr std::size_t kMaxEntryCount = 4096;
constexpr std::size_t kMaxSourceBytes = std::size_t{4} << 20U;

Signature make_signature(const RoutineSchema& routine) {
  Signature signature{
      .name = routine.name,
      .is_trigger = routine.kind == RoutineKind::kTriggerFunction,
      .is_polymorphic =
          std::ranges::any_of(routine.list_input_types(), is_polymorphic_type, &Type::id),
      .returns_set = routine.returns_set,
      .returns_value = routine.result_type.id != TypeId::kVoid &&
                       std::ranges::none_of(routine.parameters, &RoutineParameter::is_output)};
  if (signature.is_trigger)
    signature.parameter_names.assign(kTriggerVariableNames.begin(), kTriggerVariableNames.end());
  std::ranges::transform(routine.parameters, std::back_inserter(signature.parameter_names),
                         &RoutineParameter::name);
  return signature;
}

Result<Program> compile_sql_body(const RoutineSchema& routine) {
  Program program{.signature = make_signature(routine),
                  .scope_entries = {{.name = routine.name}},
                  .found_variable = routine.parameters.size(),
                  .conflict_policy = NameConflictPolicy::kUseColumn,
                  .assigns_call_outputs = false};
  for (const RoutineParameter& parameter : routine.parameters) {
    const VariableIndex index = program.variables.size();
    program.variables.push_back({.name = parameter.name});
    program.parameter_variables.push_back(index);
    if (!parameter.is_input()) continue;
    program.numbered_variables.push_back(index);
    if (!parameter.name.empty())
      program.scope_entries.push_back({parameter.name, index, program.scope_entries.size() - 1});
  }
  program.variables.emplace_back();
  const bool has_result = routine.result_type.id != TypeId::kVoid;
  const std::vector<ast::Statement> statements = TRY(parse_statements(routine.source));
  if (has_result &&
      (statements.empty() || !std::holds_alternative<ast::QueryPointer>(statements.back().body))) {
    return make_error(kInvalidFunctionDefinition, "the last statement of {} must return rows",
                      routine.name);
  }
  Block block;
  for (const ast::Statement& statement : statements) {
    Query query{.sql = {routine.source.substr(statement.offset, statement.length),
                        program.scope_entries.size() - 1}};
    if (has_result && &statement == &statements.back()) {
      block.body.push_back({ReturnQuery{std::move(query)}});
    } else {
      block.body.push_back({Command{.query = std::move(query), .discards_rows = true}});
    }
  }
  program.body = {std::move(block)};
  return program;
}

}  // namespace

Result<Program> compile_routine(const RoutineSchema& routine) {
  Result<Program> program = routine.language == RoutineLanguage::kSql
                                ? compile_sql_body(routine)
                                : parse_program(routine.source, make_signature(routine));
  if (!program) program.error()->position = 0;
  return program;
}

Result<std::shared_ptr<CompiledProgram>> RoutineCache::get_program(
    const std::shared_ptr<const Catalog>& catalog, const RoutineSchema& routine, ObjectId table_id,
    bool has_c_collation) {
  const std::tuple key(routine.id, table_id, has_c_collation);
  if (const auto entry = entries_.find(key);
      entry != entries_.end() && entry->second.routine.get() == &routine) {
    return entry->second.program;
  }
  auto program = std::make_shared<CompiledProgram>(CompiledProgram{
      .program = TRY(compile_routine(routine)), .has_c_collation = has_c_collation});
  if (entries_.size() == kMaxEntryCount || source_bytes_ > kMaxSourceBytes) {
    entries_.clear();
    source_bytes_ = 0;
  }
  source_bytes_ += routine.source.size();
  entries_[key] = {{catalog, &routine}, program};
  return program;
}

}  // namespace quorate::plpgsql
