# A large retry waited for over 5 s on an idle cluster (open)

## Found by

Protocol seed 340006684, one of 8,000.

## Symptom

With tiny caches and slow disks, the fourth execution of a large one-shot transaction made no request for 5 s after all other
clients had finished. The seed's bound on progress failed.

## Cause

Not established. The transaction kept its claims, and so did a background task of another writer.

## Fix

None was attempted.

## Cost

None.

## Test

None in the suite. `quorate_simulator --seed 340006684` shows it.
