# Only the first address of a host name was tried

## Found by

An independent model tester, from reading the code.

## Symptom

A node whose name has an IPv6 and an IPv4 address was unreachable if it listened on the second.

## Cause

Connecting and listening used the first result of `getaddrinfo`.

## Fix

A connection tries each address in turn. A listener takes the first that belongs to its machine.

## Cost

An address that drops packets delays a connection by 1 s.

## Test

`TcpTest.ConnectsToALaterAddressOfAName`. The listener's choice has none.
