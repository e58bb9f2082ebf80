#pragma once

#include <absl/functional/function_ref.h>

#include <boost/context/detail/fcontext.hpp>
#include <boost/context/stack_context.hpp>
#include <cstddef>

namespace quorate {

// A stack and the register state of a function that runs on it. Reusable once that function has
// returned.
//
// boost::context::fiber hides its stack switches from ASan and TSan, so this class calls the
// underlying fcontext primitives and announces each switch.
class ExecutionContext {
 public:
  using Function = void (*)(void* argument);

  explicit ExecutionContext(std::size_t stack_bytes);
  ExecutionContext(const ExecutionContext&) = delete;
  ExecutionContext& operator=(const ExecutionContext&) = delete;
  ~ExecutionContext();

  // Makes the next call of resume execute function(argument).
  void prepare(Function function, void* argument);

  // Runs the context until it suspends or its function returns.
  void resume();

  // Returns control to the caller of resume. Requires that this context is running.
  void suspend();

 private:
  // What the sanitizers need to know about one side of a switch.
  struct SanitizerState {
    const void* stack_bottom = nullptr;
    std::size_t stack_bytes = 0;
    void* fake_stack = nullptr;
    void* thread_sanitizer_fiber = nullptr;
  };

  static void enter(boost::context::detail::transfer_t transfer);
  void switch_to_caller(bool is_final);
  void finish_switch_from_caller(boost::context::detail::transfer_t transfer);

  boost::context::stack_context stack_;
  // The saved registers of whichever side is not running.
  boost::context::detail::fcontext_t suspended_registers_ = nullptr;
  Function function_ = nullptr;
  void* argument_ = nullptr;
  SanitizerState own_state_;
  [[maybe_unused]] SanitizerState caller_state_;
};

// Calls function, which must not suspend, on a stack of its own.
void call_on_new_stack(std::size_t stack_bytes, absl::FunctionRef<void()> function);

}  // namespace quorate
