# With thousands of waiters for one advisory lock, grants almost stopped

## Found by

An independent model tester.

## Symptom

Of 7,000 waiters, about 10 got the lock within 60 s.

## Cause

Each waiter polled every 16 to 25 ms, which saturated the threads that had to commit the release.
Each request also decoded the whole queue twice.

## Fix

Only the first waiter of each writer polls often. It wakes the next when its wait ends (`LockWaiters`). A request
that conflicts with the last one of the queue reads only that, if its session holds no other lock.

The first fix lengthened the poll interval with the estimated distance to the front. A grant was then noticed
up to 1 s late, and each request still read the whole queue.

In one run on an overloaded machine, 5,000 looping clients got 4,666 grants in 21 s, against 944 with the first fix.
With 3,000 clients, one run of 12 s each gave 1,140 against 1,379. Those two ran in sequence, under varying load.

## Cost

None. A waiter that holds another lock still reads the whole table in each deadlock search.

## Test

`LargeBatchTest.DistantLockWaitersPollRarely` and `LargeBatchTest.DistantLockWaiterNoticesItsGrantAtOnce`
