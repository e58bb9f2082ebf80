# The event loop, fibers and sockets

The writer's one thread is the bottleneck, so the cost of the runtime per request matters. Batching
needs a clear end of each iteration: all input first, then one frame to each peer.

## Asio or epoll

A 100-byte echo server with 300 closed-loop connections, 400,000 requests, three alternating runs on
a busy 32-core machine. Server thread CPU in microseconds per request:

| Server | User | System |
|---|---|---|
| Edge-triggered epoll, `recv`, `send`; no fibers | 0.33, 0.25, 0.33 | 11.8, 9.6, 13.2 |
| `AsioEventLoop`, `TcpStream`, a fiber per connection | 2.59, 2.12, 1.91 | 12.9, 13.7, 11.2 |

Asio and fibers together cost about 2 µs of user time. Asio also tries a `recv` before it waits,
which usually returns `EAGAIN`; the system times are too noisy to show that. In a profile of a
writer under the regional mix, starting reads, that `recv` included, took 2.1% of the samples,
`epoll_wait` 1.9% and `send` 26%. A loop written on epoll could gain a few percent, and would have
to replace Asio's TLS, resolver and signal handling, so Asio stayed, until
[I/O threads](io-threads.md) needed sockets that move between threads.

## The end of an iteration

`io_context::poll` runs until no handler is ready, which under load is never if handlers start the
next read. Here handlers only wake fibers, and the fibers run after `poll` has returned, so each
connection contributes at most one read to an iteration.

That rule has a cost, found by reading rather than by measurement: Asio's TLS stream returns one
16 KiB record per read, and its acceptor one connection per accept. Both would be limited to one per
iteration. After the first completion, both now continue with non-blocking calls.

## Timers

Timers are in a heap of our own. One Asio timer is armed only before the loop blocks, and only when
the earliest deadline has moved earlier. A 250 µs sleep woke 40 to 58 µs late at the median and 112
to 182 µs late at p99 (three runs of 3,000, on the same busy machine).

## Fibers

`boost::context::fiber` announces stack switches to the sanitizers only in its `ucontext` variant,
which makes a system call per switch and is not what Debian builds. `ExecutionContext` calls the
underlying `fcontext` functions and announces the switches itself. Forced unwinding is then an
ordinary exception thrown at the suspension point.

## Allocator

The binary links jemalloc. It has not been compared with mimalloc or glibc yet.
