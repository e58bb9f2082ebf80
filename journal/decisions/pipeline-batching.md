# Collecting a pipeline before executing it

## Problem

PostgreSQL executes each extended query message when it arrives. A writer can re-execute a
transaction only if it has the whole transaction and has sent none of its results, so it has to know
where a pipeline ends before it starts.

## Options

Only the third was built. The first two were rejected by reasoning, not by measurement.

1. **Execute whatever one read returned.** A pipeline that TCP splits would become interactive, and
   would get `40001` depending on packet boundaries.
2. **Wait for Sync with a short timeout.** The same dependence on timing, only rarer, and a timer for
   each pipeline.
3. **Wait for Sync or Flush, without a timeout.** The protocol promises no output before one of the
   two. A Flush whose Sync is already in the buffer does not end the batch, because the client is
   evidently not waiting for it. A batch is cut at 16 MiB, which bounds the input buffer.

The cost of option 3 is that a client that waits for an error without sending Flush or Sync waits
forever, where PostgreSQL happens to answer. None of the seven clients in `tests/clients` does that.

A second fiber that reads while a write is blocked was considered, so that a client that never reads
cannot deadlock. It only moves the deadlock to the size of its buffer, and PostgreSQL has the same
one, so it was not built.

## Measurements

On a 32-core machine with a load average of 45 to 50, so wall times are not meaningful.

`perf` of one writer under pgbench, 64 clients, three prepared statements in each pipeline, one run:

| Part | Share of the writer's CPU samples |
|---|---|
| The write to the client, nearly all of it in the kernel | 21.4 % |
| The read from the client, including framing | 2.9 % |
| Decoding the requests, with the setup of the arena | 1.8 % |
| Encoding row descriptions and rows | 0.7 % |
| The session | 27.9 % |

The one system call costs about four times as much as the rest of the protocol layer. Further gains
have to come from the send path, not from the codec.

10,000 connections to a fresh writer took 0.50 ms of its CPU each, SCRAM included (0.34 and 0.45 ms
in two other runs). Each used 19 KiB of resident memory after login and 23 KiB after one query.

## What the comparison with PostgreSQL found

`tests/pgwire/differential_test.cc` sends the same bytes to both servers. It found that a Bind with
the wrong number of result formats was acknowledged before it failed. A COPY test found that an
interactive implicit transaction sent its last CommandComplete before a commit that then failed.
Both are fixed. One difference remains: for `SELECT 1 / 0`, PostgreSQL fails while it folds
constants and sends no RowDescription, and Quorate sends one before the error.
