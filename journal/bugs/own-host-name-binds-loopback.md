# With Debian's `/etc/hosts`, a node listens on loopback only

## Found by

An independent model tester, report `platform`.

## Symptom

A writer was ready, but refused every remote client.

## Cause

A node binds the address of its own name, which Debian's installer maps to 127.0.1.1.

## Fix

A node with TLS refuses to start on a name with that address, and names the remedies. Binding all
interfaces was rejected, because it would expose ports that the operator has not chosen. A name that
is mapped to 127.0.0.1 is still accepted, because local clusters use that on purpose.

## Cost

A cluster with TLS on one machine cannot use that name.

## Test

`tests/regressions/own_host_name_binds_loopback.py`.
