# Socket I/O and TLS off the event loop

## Problem

A writer's one thread limits its throughput. With TLS, OpenSSL and the kernel took 47% of that thread
(one writer, freight, 300 clients, loopback). Two send threads existed, but only without TLS, and the
loop still made every `recv` call. Frame checksums were 0.2% of the thread, so they stay there.

## Design

A socket has a plaintext buffer for each direction, and any thread can move bytes between those and
the kernel. The loop does so itself until it is 85% busy, and then hands its sockets to I/O threads.
Asio binds a socket and its TLS state to one `io_context`, so it was replaced with epoll and OpenSSL.

One writer with TLS and 400 clients, on a machine that other jobs kept at a load average of 30 to 40:

| I/O threads | Commits/s | Loop, µs per commit | I/O threads, µs per commit |
|---|---|---|---|
| Before | 9,372 | 107 | |
| 0 | 8,639 | 100 | |
| 1 | 22,855 | 42 | 35 |
| 2 | 25,901 | 38 | 42 |
| 3 | 26,976 | 37 | 45 |
