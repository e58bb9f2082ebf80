#pragma once

namespace quorate {

// Makes a background thread keep resident free memory in the heap of the calling thread. The first
// access to a huge page takes up to 6 ms in a virtual machine whose host has not provided it yet.
// Does nothing without jemalloc. See journal/decisions/interactive-latency.md.
void enable_heap_prefaulting();

}  // namespace quorate
