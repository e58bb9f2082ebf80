# Released formats and the node handshake

## Pinning formats

Stored structs are encoded field by field, and every test wrote and read with the same structs. An
added field would have passed all tests and made released data unreadable.

| Option | Verdict |
|---|---|
| Frozen copies of the structs | Not built: they share the codec, so a change to it goes unnoticed |
| Bytes from the released code for sample values | 100 entries, 6 KB. Names the record that changed |
| A crashed cluster and a backup from the released binary | 66 KB and 144 KB. Covers framing, keys, RocksDB files and file-local structs |

Reading rows does not test key encodings, because a scan never encodes a key. So the fixture has a
unique index for each of 18 types, and the test inserts duplicates, which must fail.

The first fixture still answered a query after its page stores were deleted: the WAL files held all
truncated entries. The script now makes each node recover its WAL from peers before the last commits.

The first change that the pins met was `ReplicaGroup::move` becoming a variant. Its bytes are the
same, because an optional and a variant that starts with `monostate` are encoded alike.

## Handshake

- The hello keeps the released layout, and its version now means the newest one. With a range in the
  hello, release 0.1.0 would report a malformed encoding instead of a version. The newer side knows
  its own minimum, so it is the one that refuses.
- A certificate identifies its node by common name. Release 0.1.0 already put the node's name there,
  so generated certificates stay valid. The node id in an extension would also identify nodes that a
  stale cluster file does not list, but would require new certificates everywhere.
- The HMAC covers the TLS exporter value. Links require TLS 1.3, where that value is always unique.

## Time zone data

Refusing a writer with another `tzdata` was considered and not built. A routine package update would
then stop writers, even in a database without an affected index, and an update of all writers would
still go unnoticed. Writers report the difference, and `cluster verify --tables` finds wrong entries.
This detects the fault and does not prevent it. Prevention needs the zone's rules, or their checksum,
stored with the index.

## Read-your-writes behind a proxy

`balance source` keeps a client's connections on one writer only until a writer fails and returns,
and does nothing for a service on several machines. The example makes reads strong instead.
