# With thousands of waiters for one advisory lock, grants almost stopped

## Found by

An independent model tester.

## Symptom

Of 7,000 waiters, about 10 got the lock within 60 s.

## Cause

Each waiter polled every 16 to 25 ms, which saturated the threads that had to commit the release.
Each request also decoded the whole queue twice.

## Fix

The poll interval grows with the distance to the front, up to 1 s, and the queue is decoded once. On
an overloaded machine, 3,402 now got the lock within 60 s. A request still reads the whole queue.

## Cost

If the 2,000 requests ahead of a waiter end together, it notices its grant up to 1 s late.

## Test

`LargeBatchTest.DistantLockWaitersPollRarely`
