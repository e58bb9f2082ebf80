# Session activity

## Problem

An operator could not see or stop another session's query. Sessions run on several threads, and a
lock that every statement took would serialize them.

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| One table of activity under the writer's mutex | Two acquisitions of a shared lock in each statement |
| The reader posts a task to each thread, which reads its own sessions | No lock, but a stalled thread also stalls the query that should diagnose it |
| Each session copies its state into a record with a mutex of its own | Only a reader contends. The registry's lock is taken at login, at logout and by readers |

## Cost

Measured once with `perf` on a busy machine: `pgbench -S -M prepared` with 64 clients against one
writer thread, at 31,700 statements/s. `ActivityTracker` had 0.6% of the writer's 15,500 samples. All
clock reads together had 1.8%, and the tracker adds two of them to each statement. Throughput was not
compared with and without it.

## The slow statement log

A one-shot transaction commits after its last statement, and may run all its statements again.
Timing each execution separately would hide a statement that is slow because of many short
re-executions. So a re-execution starts no new statement, and its time counts towards the last one.
