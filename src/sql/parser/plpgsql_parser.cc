#include "sql/parser/plpgsql_parser.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <csetjmp>

#include "runtime/background.h"
#include "runtime/execution_context.h"
#include "sql/parser/plpgsql_nodes.h"
#include "sql/parser/preprocessor.h"

// libpg_query makes these variables thread-local, unlike the declarations in PostgreSQL's headers.
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
extern "C" {
extern __thread sigjmp_buf* library_error_target asm("PG_exception_stack");
extern __thread ErrorContextCallback* library_error_callbacks asm("error_context_stack");
extern __thread MemoryContext library_memory_context asm("CurrentMemoryContext");
extern __thread PLpgSQL_datum** library_datums asm("plpgsql_Datums");
extern __thread int library_datum_count asm("plpgsql_nDatums");
}
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

namespace quorate::plpgsql {
namespace {

// The grammar checks each expression, and recurses once for each token of a chain such as 1+1+...
constexpr std::size_t kBaseStackBytes = std::size_t{1} << 20U;
constexpr std::size_t kStackBytesPerToken = 64;

bool has_declared_cursor() {
  const std::span datums(library_datums, static_cast<std::size_t>(library_datum_count));
  return std::ranges::any_of(datums, [](const PLpgSQL_datum* datum) {
    return datum->dtype == PLPGSQL_DTYPE_VAR &&
           cast_node<PLpgSQL_var>(datum).cursor_explicit_expr != nullptr;
  });
}

// The library has no catalog, so it rejects whatever depends on the type of a variable.
Failure convert_error(const ErrorData& error) {
  const std::string message = error.message;
  if (has_declared_cursor() || message.ends_with("cursor or refcursor"))
    return make_unsupported_error("a cursor in PL/pgSQL");
  if (message.starts_with("collations are not")) {
    return make_unsupported_error("COLLATE in a declaration");
  }
  if (message.ends_with("is not a known variable") && absl::StrContains(message, '.')) {
    return make_unsupported_error("assignment to a field of a record");
  }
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

Result<Program> parse_on_current_thread(std::string_view text) {
  PreprocessedText preprocessed = TRY(preprocess_text(text));
  const PLpgSQL_function* function = nullptr;
  Result<Program> program;
  call_on_new_stack(kBaseStackBytes + (preprocessed.token_count * kStackBytesPerToken), [&] {
    program =
        run_parser<Program>([&] { function = plpgsql_compile_inline(preprocessed.text.data()); },
                            [&] { return convert_program(*function); });
  });
  return program;
}

}  // namespace

Result<Program> parse_program(std::string_view text) {
  if (text.size() > kMaxProgramBytes) {
    return make_error(ErrorCode::kStatementTooComplex,
                      "the PL/pgSQL program has {} bytes, but the limit is {}", text.size(),
                      kMaxProgramBytes);
  }
  Result<Program> program;
  call_in_background_if(text.size() > kMaxForegroundTextBytes,
                        [&] { program = parse_on_current_thread(text); });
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
