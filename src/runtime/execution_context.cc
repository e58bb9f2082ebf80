#include "runtime/execution_context.h"

#include <sys/mman.h>

#include <boost/context/protected_fixedsize_stack.hpp>

#if __has_feature(address_sanitizer)
#include <sanitizer/common_interface_defs.h>
#define IF_ADDRESS_SANITIZER(statement) statement
#else
#define IF_ADDRESS_SANITIZER(statement)
#endif

#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#define IF_THREAD_SANITIZER(statement) statement
#else
#define IF_THREAD_SANITIZER(statement)
#endif

namespace quorate {

using boost::context::protected_fixedsize_stack;
using boost::context::detail::jump_fcontext;
using boost::context::detail::make_fcontext;
using boost::context::detail::transfer_t;

// ASan's red zones make stack frames several times larger.
constexpr std::size_t kStackSizeFactor = __has_feature(address_sanitizer) ? 8 : 1;

ExecutionContext::ExecutionContext(std::size_t stack_bytes)
    : stack_(protected_fixedsize_stack(stack_bytes * kStackSizeFactor).allocate()) {
  void* stack_bottom = static_cast<char*>(stack_.sp) - stack_.size;
  // A transparent huge page would commit 2 MiB for a fiber that uses a few KiB.
  madvise(stack_bottom, stack_.size, MADV_NOHUGEPAGE);
  own_state_ = {.stack_bottom = stack_bottom, .stack_bytes = stack_.size};
  IF_THREAD_SANITIZER(own_state_.thread_sanitizer_fiber = __tsan_create_fiber(0));
}

ExecutionContext::~ExecutionContext() {
  IF_THREAD_SANITIZER(__tsan_destroy_fiber(own_state_.thread_sanitizer_fiber));
  protected_fixedsize_stack().deallocate(stack_);
}

void ExecutionContext::prepare(Function function, void* argument) {
  function_ = function;
  argument_ = argument;
  own_state_.fake_stack = nullptr;
  suspended_registers_ = make_fcontext(stack_.sp, stack_.size, &enter);
}

void ExecutionContext::resume() {
  auto* const registers = suspended_registers_;
  IF_ADDRESS_SANITIZER(__sanitizer_start_switch_fiber(
      &caller_state_.fake_stack, own_state_.stack_bottom, own_state_.stack_bytes));
  IF_THREAD_SANITIZER(caller_state_.thread_sanitizer_fiber = __tsan_get_current_fiber());
  IF_THREAD_SANITIZER(__tsan_switch_to_fiber(own_state_.thread_sanitizer_fiber, 0));
  suspended_registers_ = jump_fcontext(registers, this).fctx;
  IF_ADDRESS_SANITIZER(__sanitizer_finish_switch_fiber(caller_state_.fake_stack, nullptr, nullptr));
}

void ExecutionContext::suspend() {
  switch_to_caller(/*is_final=*/false);
}

// This frame and the last one of switch_to_caller never return. If instrumented, they would leave
// poisoned memory and shadow stack entries for the next user of the stack.
[[clang::disable_sanitizer_instrumentation]] void ExecutionContext::enter(transfer_t transfer) {
  auto* context = static_cast<ExecutionContext*>(transfer.data);
  context->finish_switch_from_caller(transfer);
  context->function_(context->argument_);
  context->switch_to_caller(/*is_final=*/true);
}

[[clang::disable_sanitizer_instrumentation]] void ExecutionContext::switch_to_caller(
    [[maybe_unused]] bool is_final) {
  IF_ADDRESS_SANITIZER(__sanitizer_start_switch_fiber(is_final ? nullptr : &own_state_.fake_stack,
                                                      caller_state_.stack_bottom,
                                                      caller_state_.stack_bytes));
  IF_THREAD_SANITIZER(__tsan_switch_to_fiber(caller_state_.thread_sanitizer_fiber, 0));
  finish_switch_from_caller(jump_fcontext(suspended_registers_, nullptr));
}

void ExecutionContext::finish_switch_from_caller(transfer_t transfer) {
  suspended_registers_ = transfer.fctx;
  IF_ADDRESS_SANITIZER(__sanitizer_finish_switch_fiber(
      own_state_.fake_stack, &caller_state_.stack_bottom, &caller_state_.stack_bytes));
}

void call_on_new_stack(std::size_t stack_bytes, absl::FunctionRef<void()> function) {
  ExecutionContext context(stack_bytes);
  context.prepare([](void* argument) { (*static_cast<absl::FunctionRef<void()>*>(argument))(); },
                  &function);
  context.resume();
}

}  // namespace quorate
