#include "sql/parser/plpgsql_parser.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <dlfcn.h>

#include <algorithm>
#include <csetjmp>

#include "runtime/background.h"
#include "runtime/execution_context.h"
#include "sql/parser/plpgsql_names.h"
#include "sql/parser/preprocessor.h"

// libpg_query makes these variables thread-local, unlike the declarations in PostgreSQL's headers.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
extern "C" {
extern __thread sigjmp_buf* library_error_target asm("PG_exception_stack");
extern __thread ErrorContextCallback* library_error_callbacks asm("error_context_stack");
extern __thread MemoryContext library_memory_context asm("CurrentMemoryContext");
extern __thread PLpgSQL_datum** library_datums asm("plpgsql_Datums");
extern __thread int library_datum_count asm("plpgsql_nDatums");
extern __thread PLpgSQL_function* library_function asm("plpgsql_curr_compile");
extern __thread MemoryContext library_compile_context asm("plpgsql_compile_tmp_cxt");
extern __thread bool library_checks_syntax asm("plpgsql_check_syntax");
extern __thread PLpgSQL_stmt_block* library_parse_result asm("plpgsql_parse_result");
// Only the library exports this one.
void plpgsql_start_datums();
}
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// The grammar recognizes a cursor by the OID of its type, which the library leaves zero. It calls
// these two through the dynamic linker, so these definitions take the place of its own.
extern "C" [[gnu::visibility("default")]] PLpgSQL_type* plpgsql_build_datatype(  // NOLINT
    Oid oid, int32 /*typmod*/, Oid /*collation*/, TypeName* /*name*/) {
  auto* const type = static_cast<PLpgSQL_type*>(palloc0(sizeof(PLpgSQL_type)));
  *type = {.typname = pstrdup("UNKNOWN"), .typoid = oid, .ttype = PLPGSQL_TTYPE_SCALAR};
  return type;
}

extern "C" [[gnu::visibility("default")]] PLpgSQL_variable* plpgsql_build_variable(  // NOLINT
    const char* name, int line_number, PLpgSQL_type* type, bool adds_to_scope) {
  static auto* const kLibraryFunction = reinterpret_cast<decltype(&plpgsql_build_variable)>(
      dlsym(RTLD_NEXT, "plpgsql_build_variable"));
  if (quorate::plpgsql::normalize_word(type->typname) == "refcursor")
    type->typoid = quorate::plpgsql::kRefcursorOid;
  return kLibraryFunction(name, line_number, type, adds_to_scope);
}

namespace quorate::plpgsql {
namespace {

// The grammar checks each expression, and recurses once for each token of a chain such as 1+1+...
constexpr std::size_t kBaseStackBytes = std::size_t{1} << 20U;
constexpr std::size_t kStackBytesPerToken = 64;

// The library has no catalog, so it rejects whatever depends on the type of a variable.
Failure convert_error(const ErrorData& error) {
  const std::string message = error.message;
  if (message.starts_with("collations are not")) {
    return make_unsupported_error("COLLATE in a declaration");
  }
  if (message == R"(variable "$0" does not exist)") return make_unsupported_error("$0");
  if (message.starts_with("memory exhausted")) {
    return make_error(ErrorCode::kStatementTooComplex, "{}", message);
  }
  return make_error(convert_error_code(error.sqlerrcode), "{}", message);
}

// The library reports an error with siglongjmp, so function must have no local with a destructor.
bool try_call_library(absl::FunctionRef<void()> function) {
  sigjmp_buf target;
  if (sigsetjmp(target, 0) != 0) return false;  // NOLINT
  library_error_target = &target;
  function();
  library_error_target = nullptr;
  return true;
}

// Calls parse, and then convert while the memory of parse exists. Neither may suspend.
template <typename Output>
Result<Output> run_parser(absl::FunctionRef<void()> parse,
                          absl::FunctionRef<Result<Output>()> convert) {
  MemoryContext context = pg_query_enter_memory_context();
  const absl::Cleanup free_memory = [&] { pg_query_exit_memory_context(context); };
  library_datum_count = 0;
  if (try_call_library(parse)) return convert();
  library_error_target = nullptr;
  library_error_callbacks = nullptr;
  library_memory_context = context;
  const ErrorData* const error = CopyErrorData();
  FlushErrorState();
  return convert_error(*error);
}

// See try_call_library.
void compile_function(const char* text, const Signature& signature, PLpgSQL_function& function) {
  library_function = &function;
  library_compile_context = library_memory_context;
  library_checks_syntax = true;
  plpgsql_scanner_init(text);
  plpgsql_start_datums();
  plpgsql_ns_init();
  plpgsql_ns_push(signature.name.c_str(), PLPGSQL_LABEL_BLOCK);
  PLpgSQL_type* const scalar_type = plpgsql_build_datatype(0, -1, 0, nullptr);
  int parameter_count = 0;
  for (const std::string& name : signature.parameter_names) {
    const int number = plpgsql_build_variable(name.c_str(), 0, scalar_type, !name.empty())->dno;
    std::array<char, sizeof("$2147483647")> numbered_name{};
    fmt::format_to(numbered_name.data(), "${}", ++parameter_count);
    if (!signature.is_trigger) plpgsql_ns_additem(PLPGSQL_NSTYPE_VAR, number, numbered_name.data());
  }
  function.found_varno = plpgsql_build_variable("found", 0, scalar_type, true)->dno;
  function.fn_retset = signature.returns_set;
  // The grammar only tests whether there is one.
  function.out_param_varno = signature.returns_value ? -1 : function.found_varno;
  plpgsql_yyparse();
  function.action = library_parse_result;
  plpgsql_scanner_finish();
  function.datums = library_datums;
  function.ndatums = library_datum_count;
}

// The grammar takes quadratic time for the conditions of one handler, which only OR separates.
Result<void> check_condition_lists(std::string_view text) {
  constexpr std::size_t kMaxConditionCount = 10'000;
  constexpr std::string_view kTerminators = ";(=<>,";
  for (std::size_t count = 0; !text.empty();) {
    if (kTerminators.find(text.front()) != std::string_view::npos) count = 0;
    const std::string word(text.begin(), std::ranges::find_if_not(text, is_name_character));
    if (normalize_word(word) == "or" && ++count == kMaxConditionCount) {
      return make_error(ErrorCode::kStatementTooComplex,
                        "a PL/pgSQL program can join at most {} plain names with OR",
                        kMaxConditionCount);
    }
    text.remove_prefix(std::max<std::size_t>(word.size(), 1));
  }
  return {};
}

Result<Program> parse_on_current_thread(std::string_view text, const Signature& signature) {
  const PreprocessedText preprocessed = TRY(preprocess_text(text));
  TRY(check_condition_lists(preprocessed.text));
  ParserLookups lookups(
      preprocessed.text);  // NOLINT(misc-const-correctness): the library changes it.
  PLpgSQL_function function{};
  Result<Program> program;
  call_on_new_stack(kBaseStackBytes + (preprocessed.token_count * kStackBytesPerToken), [&] {
    program = run_parser<Program>(
        [&] { compile_function(preprocessed.text.c_str(), signature, function); },
        [&] { return convert_program(function, signature); });
  });
  library_function = nullptr;
  if (!lookups.exceeds_limit()) return program;
  return make_error(ErrorCode::kStatementTooComplex,
                    "the PL/pgSQL program has too many variables for its size: resolving its names "
                    "takes more than {} comparisons",
                    ParserLookups::kMaxStepCount);
}

}  // namespace

Result<Program> parse_program(std::string_view text, const Signature& signature) {
  if (text.size() > kMaxProgramBytes) {
    return make_error(ErrorCode::kStatementTooComplex,
                      "the PL/pgSQL program has {} bytes, but the limit is {}", text.size(),
                      kMaxProgramBytes);
  }
  Result<Program> program;
  call_in_background_if(text.size() > kMaxForegroundTextBytes,
                        [&] { program = parse_on_current_thread(text, signature); });
  // The position is in text, and not in the client's statement.
  if (!program) program.error()->position = 0;
  return program;
}

Result<ErrorCode> parse_condition(std::string_view name) {
  const std::string text(name);
  int code = 0;
  return run_parser<ErrorCode>(
      [&] { code = plpgsql_recognize_err_condition(text.c_str(), /*allow_sqlstate=*/true); },
      [&]() -> Result<ErrorCode> { return convert_error_code(code); });
}

}  // namespace quorate::plpgsql
