# Opening thousands of TLS connections

## Problem

After a writer fails, its 1,500 of 9,000 clients must be served again within 5 s. Opening 9,000
connections took about 20 s. `benchmarks/scenarios.py connections` runs this case.

## Where the time went

CPU time per connection, from profiles of opening 1,500 on a busy machine:

| Part | ms | Cause |
|---|---|---|
| Load generator | 29 | libpq's SCRAM looks SHA-256 up for each of 4,096 iterations. 43% of the time was OpenSSL's lock on that table, shared by four threads |
| Writer, TLS handshake | 3.0 | 70% is the key exchange. This machine's OpenSSL configuration prefers P-384, which has no optimized code in OpenSSL 3.0 |
| Writer, event loop | 1.3 | Mostly system calls for the round trips of startup, SCRAM and preparing statements |

The certificate's key type (P-256), the server's shared `SSL_CTX` and its stored SCRAM keys were
already cheap, and the listen backlog is the kernel's maximum.

## Changes

- The writer runs handshakes on a pool of threads, so its loop keeps 1.3 of 4.3 ms.
- The load generator connects on a pool of threads, each with its own OpenSSL context. Before, all
  clients of a failed writer reconnected on one thread. Opening 1,500 connections and running for 1 s
  took 11.4 s and 32 s of CPU before, and 6.5 s and 17 s after.

On separate machines, 9,000 clients at 40,000 commits/s then opened in about 7 s, and the 1,500 of a
killed writer were all served again within 3.0 s. On one machine that other jobs kept at a load average
above 40, the scenario took 12.6 and 13.8 s. It has not run on a quiet one.

## Rejected

- **Fewer SCRAM iterations.** RFC 7677 asks for at least 4,096.
- **Preferring X25519** (0.04 ms per operation here). The order of groups is the administrator's
  policy in `openssl.cnf`, and the writer follows it.
- **Session resumption.** libpq does not resume sessions.
