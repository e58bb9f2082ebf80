# `crypt` and `cidr` refused rare valid inputs

## Found by

Independent model testers, script `crypt_and_address_inputs_are_refused.py`.

## Symptom

A stored hash with a trailing newline failed the whole query. `SHA-256`, the cost 0, three spellings of addresses and `int4(varbit)` failed too.

## Cause

libcrypt checks the characters after the salt too. The others were missing cases.

## Fix

The setting is cut after its salt, and the other forms are accepted. An MD5 salt that itself has such a character gives `0A000`, because only another implementation of the hash could take it.

## Cost

None.

## Test

The script in `tests/regressions`, which now requires that refusal.
