#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <map>
#include <ranges>

#include "sql/parser/plpgsql_names.h"

namespace quorate::plpgsql {
namespace {

using Body = decltype(Statement::body);

template <typename Element>
std::span<Element> make_span(Element* elements, int count) {
  return {elements, static_cast<std::size_t>(count)};
}

Raise::Level convert_level(int level) {
  using enum Raise::Level;
  switch (level) {
    case ERROR:
      return kException;
    case WARNING:
      return kWarning;
    case NOTICE:
      return kNotice;
    case INFO:
      return kInfo;
    case LOG:
      return kLog;
    default:
      return kDebug;
  }
}

Result<ReportField> convert_diagnostic(PLpgSQL_getdiag_kind kind) {
  using enum ReportField;
  switch (kind) {
    case PLPGSQL_GETDIAG_ROW_COUNT:
      return kRowCount;
    case PLPGSQL_GETDIAG_ERROR_CONTEXT:
      return kContext;
    case PLPGSQL_GETDIAG_ERROR_DETAIL:
      return kDetail;
    case PLPGSQL_GETDIAG_ERROR_HINT:
      return kHint;
    case PLPGSQL_GETDIAG_RETURNED_SQLSTATE:
      return kCode;
    case PLPGSQL_GETDIAG_COLUMN_NAME:
      return kColumnName;
    case PLPGSQL_GETDIAG_CONSTRAINT_NAME:
      return kConstraintName;
    case PLPGSQL_GETDIAG_MESSAGE_TEXT:
      return kMessage;
    default:
      return make_unsupported_error(
          fmt::format("GET DIAGNOSTICS of {}", plpgsql_getdiag_kindname(kind)));
  }
}

// Returns the variable whose unquoted name is all of expression.
std::optional<VariableIndex> find_variable(const std::string& expression,
                                           const PLpgSQL_nsitem* scope) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the library only reads the scope.
  auto* const first_item = const_cast<PLpgSQL_nsitem*>(scope);
  const PLpgSQL_nsitem* const item =
      plpgsql_ns_lookup(first_item, /*localmode=*/false, normalize_word(expression).c_str(),
                        nullptr, nullptr, nullptr);
  return item == nullptr ? std::nullopt : std::optional<VariableIndex>(item->itemno);
}

// Returns whether subscript, the text between brackets, has a colon that is not part of a cast or
// of a nested subscript.
bool is_slice(std::string_view subscript) {
  int depth = 0;
  return std::ranges::any_of(absl::StrReplaceAll(std::string(subscript), {{"::", ""}}),
                             [&](char character) {
                               depth += int{character == '['} - int{character == ']'};
                               return depth == 0 && character == ':';
                             });
}

class ProgramConverter {
 public:
  ProgramConverter(const PLpgSQL_function& function, const Signature& signature)
      : datums_(make_span(function.datums, function.ndatums)), program_{.signature = signature} {
    program_.variables.resize(datums_.size());
    for (int number = 0; number < function.found_varno; ++number) {
      program_.parameter_variables.push_back(add_implicit_variable(number, ""));
    }
    if (!signature.is_trigger) program_.numbered_variables = program_.parameter_variables;
    program_.conflict_policy = static_cast<NameConflictPolicy>(function.resolve_option);
    program_.found_variable = add_implicit_variable(function.found_varno, "pg_catalog.bool");
  }

  Result<Program> finish(const PLpgSQL_stmt_block& body) {
    program_.body = TRY(convert_statement(cast_node<PLpgSQL_stmt>(&body)));
    if (failure_) return *failure_;
    return std::move(program_);
  }

 private:
  template <typename Datum>
  [[nodiscard]] const Datum& get_datum(int number) const {
    return cast_node<Datum>(datums_[number]);
  }

  VariableIndex add_implicit_variable(int number, std::string type_name) {
    program_.variables[number] = {.name = get_datum<PLpgSQL_variable>(number).refname,
                                  .type_name = std::move(type_name)};
    return number;
  }

  Result<void> add_declared_variable(int number) {
    const auto& variable = get_datum<PLpgSQL_variable>(number);
    std::string type_name = "record";
    if (variable.dtype == PLPGSQL_DTYPE_VAR) {
      const auto& scalar = get_datum<PLpgSQL_var>(number);
      if (scalar.datatype->typoid == kRefcursorOid) {
        if (scalar.cursor_explicit_expr == nullptr && variable.default_val != nullptr)
          return make_unsupported_error("a cursor as a value");
        program_.variables[number] = {.name = variable.refname,
                                      .is_cursor = true,
                                      .is_bound = scalar.cursor_explicit_expr != nullptr};
        return {};
      }
      type_name = copy_string(scalar.datatype->typname);
    }
    std::optional<Sql> default_value;
    if (const PLpgSQL_expr* value = variable.default_val)
      default_value = convert_assigned_value(value->query, value->ns);
    program_.variables[number] = {.name = variable.refname,
                                  .type_name = std::move(type_name),
                                  .is_not_null = variable.notnull,
                                  .default_value = std::move(default_value),
                                  .is_constant = variable.isconst};
    return {};
  }

  std::optional<std::size_t> convert_scope(const PLpgSQL_nsitem* item) {
    std::vector<const PLpgSQL_nsitem*> new_items;
    for (; item != nullptr && !scope_indexes_.contains(item); item = item->prev) {
      new_items.push_back(item);
    }
    std::optional<std::size_t> index;
    if (item != nullptr) index = scope_indexes_[item];
    for (const PLpgSQL_nsitem* new_item : std::views::reverse(new_items)) {
      ScopeEntry entry{.name = static_cast<const char*>(new_item->name), .previous_index = index};
      if (new_item->itemtype != PLPGSQL_NSTYPE_LABEL) entry.variable = new_item->itemno;
      index = scope_indexes_[new_item] = program_.scope_entries.size();
      program_.scope_entries.push_back(std::move(entry));
    }
    return index;
  }

  Sql convert_sql(const PLpgSQL_expr* sql) { return {sql->query, convert_scope(sql->ns)}; }

  Sql convert_assigned_value(const std::string& value, const PLpgSQL_nsitem* scope) {
    const std::optional<VariableIndex> variable = find_variable(value, scope);
    // The subscripts of the copy would start at 1.
    if (variable && program_.is_trigger_argument_array(*variable)) {
      failure_ = make_unsupported_error("assigning TG_ARGV as a whole");
    }
    return {"SELECT " + value, convert_scope(scope), variable};
  }
  Sql convert_value(const PLpgSQL_expr* value) {
    return {fmt::format("SELECT {}", value->query), convert_scope(value->ns)};
  }
  std::optional<Sql> convert_optional_value(const PLpgSQL_expr* value) {
    return value == nullptr ? std::nullopt : std::optional(convert_value(value));
  }

  std::vector<Sql> convert_values(const List* list) {
    std::vector<Sql> values;
    for (const PLpgSQL_expr* value : get_elements<PLpgSQL_expr>(list)) {
      values.push_back(convert_value(value));
    }
    return values;
  }

  Query convert_dynamic_query(const PLpgSQL_expr* text, const List* arguments) {
    return {.sql = convert_value(text), .is_dynamic = true, .arguments = convert_values(arguments)};
  }

  VariableIndex resolve_variable(VariableIndex index) {
    if (program_.variables[index].is_cursor)
      failure_ = make_unsupported_error("a cursor as a value");
    return index;
  }

  Target convert_target(int number) {
    if (datums_[number]->dtype != PLPGSQL_DTYPE_RECFIELD)
      return {.variable = resolve_variable(number)};
    std::vector<Target> targets = list_targets(*datums_[number]);
    resolve_variable(targets.back().variable);
    for (; targets.size() > 1; targets.pop_back()) {
      targets[targets.size() - 2].outer_target =
          std::make_shared<Target>(std::move(targets.back()));
    }
    return std::move(targets.front());
  }

  // variable may be null.
  std::vector<Target> convert_targets(const PLpgSQL_variable* variable) {
    if (variable == nullptr) return {};
    if (variable->dtype != PLPGSQL_DTYPE_ROW) return {convert_target(variable->dno)};
    const auto& row = cast_node<PLpgSQL_row>(variable);
    std::vector<Target> targets;
    for (const int number : make_span(row.varnos, row.nfields)) {
      targets.push_back(convert_target(number));
    }
    return targets;
  }

  Result<Statements> convert_statements(const List* list) {
    const absl::Cleanup leave_level = [&] { --depth_; };
    if (++depth_ > kMaxBlockDepth) {
      return make_error(ErrorCode::kStatementTooComplex,
                        "PL/pgSQL statements are nested more than {} levels deep", kMaxBlockDepth);
    }
    Statements statements;
    for (const PLpgSQL_stmt* statement : get_elements<PLpgSQL_stmt>(list)) {
      statements.push_back(TRY(convert_statement(*statement)));
    }
    return statements;
  }

  Result<Statement> convert_statement(const PLpgSQL_stmt& statement) {
    return Statement{TRY(dispatch_statement(&statement)), statement.lineno};
  }

  Result<Body> dispatch_statement(const PLpgSQL_stmt* node) {
    switch (node->cmd_type) {
      case PLPGSQL_STMT_BLOCK:
        return convert_body(cast_node<PLpgSQL_stmt_block>(node));
      case PLPGSQL_STMT_ASSIGN:
        return convert_body(cast_node<PLpgSQL_stmt_assign>(node));
      case PLPGSQL_STMT_IF:
        return convert_body(cast_node<PLpgSQL_stmt_if>(node));
      case PLPGSQL_STMT_CASE:
        return convert_body(cast_node<PLpgSQL_stmt_case>(node));
      case PLPGSQL_STMT_LOOP:
        return make_loop(cast_node<PLpgSQL_stmt_loop>(node), WhileCondition());
      case PLPGSQL_STMT_WHILE:
        return convert_body(cast_node<PLpgSQL_stmt_while>(node));
      case PLPGSQL_STMT_FORI:
        return convert_body(cast_node<PLpgSQL_stmt_fori>(node));
      case PLPGSQL_STMT_FORS:
        return convert_body(cast_node<PLpgSQL_stmt_fors>(node));
      case PLPGSQL_STMT_DYNFORS:
        return convert_body(cast_node<PLpgSQL_stmt_dynfors>(node));
      case PLPGSQL_STMT_FOREACH_A:
        return convert_body(cast_node<PLpgSQL_stmt_foreach_a>(node));
      case PLPGSQL_STMT_EXIT:
        return convert_body(cast_node<PLpgSQL_stmt_exit>(node));
      case PLPGSQL_STMT_RETURN:
        return convert_body(cast_node<PLpgSQL_stmt_return>(node));
      case PLPGSQL_STMT_RAISE:
        return convert_body(cast_node<PLpgSQL_stmt_raise>(node));
      case PLPGSQL_STMT_ASSERT:
        return convert_body(cast_node<PLpgSQL_stmt_assert>(node));
      case PLPGSQL_STMT_EXECSQL:
        return convert_body(cast_node<PLpgSQL_stmt_execsql>(node));
      case PLPGSQL_STMT_DYNEXECUTE:
        return convert_body(cast_node<PLpgSQL_stmt_dynexecute>(node));
      case PLPGSQL_STMT_PERFORM:
        return Command{.query = {.sql = convert_sql(cast_node<PLpgSQL_stmt_perform>(node).expr)},
                       .discards_rows = true};
      case PLPGSQL_STMT_GETDIAG:
        return convert_body(cast_node<PLpgSQL_stmt_getdiag>(node));
      case PLPGSQL_STMT_CALL:
        return Command{.query = {.sql = convert_sql(cast_node<PLpgSQL_stmt_call>(node).expr)}};
      case PLPGSQL_STMT_COMMIT:
      case PLPGSQL_STMT_ROLLBACK:
        return make_unsupported_error("COMMIT or ROLLBACK in PL/pgSQL");
      case PLPGSQL_STMT_RETURN_NEXT:
        return convert_body(cast_node<PLpgSQL_stmt_return_next>(node));
      case PLPGSQL_STMT_RETURN_QUERY:
        return convert_body(cast_node<PLpgSQL_stmt_return_query>(node));
      case PLPGSQL_STMT_FORC:
        return convert_body(cast_node<PLpgSQL_stmt_forc>(node));
      case PLPGSQL_STMT_OPEN:
        return convert_body(cast_node<PLpgSQL_stmt_open>(node));
      case PLPGSQL_STMT_FETCH:
        return convert_body(cast_node<PLpgSQL_stmt_fetch>(node));
      case PLPGSQL_STMT_CLOSE:
        return CloseCursor{static_cast<VariableIndex>(cast_node<PLpgSQL_stmt_close>(node).curvar)};
    }
  }

  // For a cursor that is declared with its query. arguments may be null.
  OpenCursor convert_bound_opening(int number, const PLpgSQL_expr* arguments) {
    const auto& cursor = get_datum<PLpgSQL_var>(number);
    OpenCursor opening{.cursor = static_cast<VariableIndex>(number),
                       .query = {.sql = convert_sql(cursor.cursor_explicit_expr)},
                       .arguments = convert_optional_value(arguments)};
    if (arguments != nullptr)
      opening.parameters =
          convert_targets(&get_datum<PLpgSQL_variable>(cursor.cursor_explicit_argrow));
    return opening;
  }

  Result<Body> convert_body(const PLpgSQL_stmt_open& node) {
    if (node.query == nullptr && node.dynquery == nullptr)
      return convert_bound_opening(node.curvar, node.argquery);
    return OpenCursor{.cursor = static_cast<VariableIndex>(node.curvar),
                      .query = node.query != nullptr
                                   ? Query{.sql = convert_sql(node.query)}
                                   : convert_dynamic_query(node.dynquery, node.params)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_fetch& node) {
    return FetchCursor{.cursor = static_cast<VariableIndex>(node.curvar),
                       .direction = static_cast<FetchCursor::Direction>(node.direction),
                       .count = node.how_many,
                       .count_value = convert_optional_value(node.expr),
                       .targets = convert_targets(node.target)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_forc& node) {
    return make_loop(node, CursorRows{add_implicit_variable(node.var->dno, "record"),
                                      convert_bound_opening(node.curvar, node.argquery)});
  }

  Result<Body> convert_body(const PLpgSQL_stmt_block& node) {
    Block block{.label = copy_string(node.label)};
    for (const int number : make_span(node.initvarnos, node.n_initvars)) {
      TRY(add_declared_variable(number));
      block.variables.push_back(number);
    }
    block.body = TRY(convert_statements(node.body));
    if (node.exceptions == nullptr) return block;
    block.code_variable = add_implicit_variable(node.exceptions->sqlstate_varno, "pg_catalog.text");
    block.message_variable =
        add_implicit_variable(node.exceptions->sqlerrm_varno, "pg_catalog.text");
    for (const auto* exception : get_elements<PLpgSQL_exception>(node.exceptions->exc_list)) {
      Handler handler{.body = TRY(convert_statements(exception->action))};
      for (const auto* item = exception->conditions; item != nullptr; item = item->next) {
        handler.conditions.push_back(convert_error_code(item->sqlerrstate));
      }
      block.handlers.push_back(std::move(handler));
    }
    return block;
  }

  // text is "[index] := value".
  Result<Body> convert_element_assignment(const PLpgSQL_stmt_assign& node, std::string_view text) {
    int depth = 0;
    const std::size_t length =
        std::ranges::find_if(text,
                             [&](char character) {
                               depth += int{character == '['} - int{character == ']'};
                               return depth == 0 || character == '\'';
                             }) -
        text.begin();
    const std::size_t value_start = text.find('=', length) + 1;
    const Target target = convert_target(node.varno);
    if (depth != 0 || (!target.field_name.empty() && !target.outer_target) ||
        text.find_first_of("[.", length) < value_start || is_slice(text.substr(1, length - 1))) {
      return make_unsupported_error("this assignment to a part of an array");
    }
    const Sql index{fmt::format("SELECT {}", text.substr(1, length - 1)),
                    convert_scope(node.expr->ns)};
    return Assignment{target,
                      convert_assigned_value(std::string(text.substr(value_start)), node.expr->ns),
                      index};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_assign& node) {
    // The text starts with the target. Comments have been removed.
    const std::string_view text = node.expr->query;
    bool is_quoted = false;
    int name_count = 1;
    const auto* const end = std::ranges::find_if(text, [&](char character) {
      is_quoted ^= character == '"';
      if (!is_quoted && character == '.') ++name_count;
      return !is_quoted && (character == '=' || character == '[');
    });
    // The grammar takes at most this many names for the target, and skips the others.
    constexpr int kMaxNameCount = 3;
    if (name_count > kMaxNameCount)
      return make_unsupported_error("an assignment target of more than three names");
    if (*end == '[') return convert_element_assignment(node, text.substr(end - text.begin()));
    return Assignment{convert_target(node.varno),
                      convert_assigned_value({std::next(end), text.end()}, node.expr->ns)};
  }

  Result<void> add_branch(const PLpgSQL_expr* condition, const List* body, Conditional& output) {
    Statements statements = TRY(convert_statements(body));
    output.branches.push_back({convert_value(condition), std::move(statements)});
    return {};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_if& node) {
    Conditional conditional;
    TRY(add_branch(node.cond, node.then_body, conditional));
    for (const auto* branch : get_elements<PLpgSQL_if_elsif>(node.elsif_list)) {
      TRY(add_branch(branch->cond, branch->stmts, conditional));
    }
    conditional.else_body = TRY(convert_statements(node.else_body));
    return conditional;
  }

  Result<Body> convert_body(const PLpgSQL_stmt_case& node) {
    Conditional conditional;
    if (node.t_expr != nullptr) {
      conditional.subject = {{.variable = add_implicit_variable(node.t_varno, "")},
                             convert_value(node.t_expr)};
    }
    for (const auto* branch : get_elements<PLpgSQL_case_when>(node.case_when_list)) {
      TRY(add_branch(branch->expr, branch->stmts, conditional));
    }
    if (node.have_else) conditional.else_body = TRY(convert_statements(node.else_stmts));
    return conditional;
  }

  Result<Body> make_loop(const auto& node, decltype(Loop::source) source) {
    Statements body = TRY(convert_statements(node.body));
    return Loop{copy_string(node.label), std::move(source), std::move(body)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_while& node) {
    return make_loop(node, WhileCondition{convert_value(node.cond)});
  }

  Result<Body> convert_body(const PLpgSQL_stmt_fori& node) {
    return make_loop(node, IntegerRange{add_implicit_variable(node.var->dno, "pg_catalog.int4"),
                                        convert_value(node.lower), convert_value(node.upper),
                                        convert_optional_value(node.step), node.reverse != 0});
  }

  Result<Body> convert_body(const PLpgSQL_stmt_fors& node) {
    return make_loop(node, QueryRows{convert_targets(node.var), {.sql = convert_sql(node.query)}});
  }

  Result<Body> convert_body(const PLpgSQL_stmt_dynfors& node) {
    return make_loop(
        node, QueryRows{convert_targets(node.var), convert_dynamic_query(node.query, node.params)});
  }

  Result<Body> convert_body(const PLpgSQL_stmt_foreach_a& node) {
    if (node.slice != 0 || datums_[node.varno]->dtype == PLPGSQL_DTYPE_ROW) {
      return make_unsupported_error("FOREACH with SLICE or several targets");
    }
    return make_loop(node, ArrayElements{convert_target(node.varno), convert_value(node.expr)});
  }

  Result<Body> convert_body(const PLpgSQL_stmt_exit& node) {
    return Jump{node.is_exit ? Jump::Kind::kExit : Jump::Kind::kContinue, copy_string(node.label),
                convert_optional_value(node.cond)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_return& node) {
    const bool needs_value = program_.signature.returns_value && !program_.signature.returns_set;
    if (node.expr == nullptr) {
      if (needs_value) return make_syntax_error("RETURN needs a value in this function");
      return Return();
    }
    if (!needs_value)
      return make_error(ErrorCode::kDatatypeMismatch, "RETURN cannot have a value here");
    const std::optional<VariableIndex> variable = find_variable(node.expr->query, node.expr->ns);
    if (!variable) return Return{.value = convert_value(node.expr)};
    return Return{.variable = resolve_variable(*variable)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_return_next& node) {
    Return result{.value = convert_optional_value(node.expr), .is_next = true};
    if (!result.value && program_.signature.returns_value)
      result.variable = resolve_variable(node.retvarno);
    return result;
  }

  Result<Body> convert_body(const PLpgSQL_stmt_return_query& node) {
    if (node.query != nullptr) return ReturnQuery{{.sql = convert_sql(node.query)}};
    return ReturnQuery{convert_dynamic_query(node.dynquery, node.params)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_raise& node) {
    Raise raise{.level = convert_level(node.elog_level),
                .condition_name = copy_string(node.condname),
                .arguments = convert_values(node.params)};
    // The grammar has checked the name, so this cannot fail.
    if (node.condname != nullptr) {
      raise.code = convert_error_code(
          plpgsql_recognize_err_condition(node.condname, /*allow_sqlstate=*/true));
    }
    if (node.message != nullptr) raise.format = node.message;
    for (const auto* option : get_elements<PLpgSQL_raise_option>(node.options)) {
      if (option->opt_type > PLPGSQL_RAISEOPTION_CONSTRAINT) {
        return make_unsupported_error("RAISE with DATATYPE, TABLE or SCHEMA");
      }
      raise.options.push_back(
          {static_cast<ReportField>(option->opt_type), convert_value(option->expr)});
    }
    return raise;
  }

  Result<Body> convert_body(const PLpgSQL_stmt_assert& node) {
    return Assertion{convert_value(node.cond), convert_optional_value(node.message)};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_execsql& node) {
    return Command{.query = {.sql = convert_sql(node.sqlstmt)},
                   .targets = convert_targets(node.target),
                   .is_strict = node.strict};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_dynexecute& node) {
    return Command{.query = convert_dynamic_query(node.query, node.params),
                   .targets = convert_targets(node.target),
                   .is_strict = node.strict,
                   .discards_rows = true};
  }

  Result<Body> convert_body(const PLpgSQL_stmt_getdiag& node) {
    GetDiagnostics diagnostics;
    for (const auto* item : get_elements<PLpgSQL_diag_item>(node.diag_items)) {
      const ReportField field = TRY(convert_diagnostic(item->kind));
      diagnostics.items.push_back({convert_target(item->target), field});
    }
    return diagnostics;
  }

  std::span<PLpgSQL_datum*> datums_;
  // The first error of a function that returns no Result.
  std::optional<Failure> failure_;
  Program program_;
  std::map<const PLpgSQL_nsitem*, std::size_t> scope_indexes_;
  int depth_ = 0;
};

}  // namespace

ErrorCode convert_error_code(int packed_code) {
  constexpr std::size_t kSqlstateLength = 5;
  constexpr unsigned kCharacterCount = 64;
  std::string sqlstate;
  for (auto rest = static_cast<unsigned>(packed_code); sqlstate.size() < kSqlstateLength;
       rest /= kCharacterCount) {
    sqlstate += static_cast<char>('0' + (rest % kCharacterCount));
  }
  return ErrorCode{pack_sqlstate(sqlstate)};
}

Result<Program> convert_program(const PLpgSQL_function& function, const Signature& signature) {
  return ProgramConverter(function, signature).finish(*function.action);
}

std::string normalize_word(std::string text) {
  absl::StripAsciiWhitespace(&text);
  return absl::AsciiStrToLower(text);
}

}  // namespace quorate::plpgsql
