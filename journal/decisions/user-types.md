# Domains, composite types and the catalog format

## Problem

Of nine public schemas, two need domains and one a composite type, and PL/pgSQL needs row values. Three things were in the way:

- `TypeId` had 16 bits, of which enumerated types took a range of 4,096.
- The type layer compares, hashes, stores and prints a value from its `TypeId` alone. It has no catalog, and nor have most of its callers.
- Catalog records were positional, so every new attribute had become an `ObjectOption` with a string value.

## Options

None of the rejected options was built, so there are no numbers for them.

| Question | Chosen | Rejected |
|---|---|---|
| How does a record's code learn its fields? | The value holds the field types. A stored field costs 3 bytes more, or 7 for a user type | A process-wide registry of types: schema changes roll back, and the simulator has several databases in one process. A catalog parameter for every comparison: it would change the executor, the sorter and the row format |
| What is a domain? | A third field of `Type`, beside the base type. The planner, executor, indexes and foreign keys see only the base type | A `TypeId` of its own, which each `switch` on types would have to resolve |
| Who checks a domain? | One function call, which asks the session. That binds the constraints once for each catalog | Inlining the constraints into the plan. It cannot check the fields of `'(0,usd)'::price` or the elements of an array, and an `IN` inside a constraint would capture the plan's one `kSubject` |
| Type ids | The kind, the object id and an array bit. A table's row type then needs no record, and ids are never reused | A counter, which needs a lookup to tell an array from its element |
| Catalog fields | A tag before each field that differs from its default. An unknown tag is an error | Skipping unknown tags, as Protocol Buffers do: an older build would then ignore a trigger or a constraint |
| Dependencies | Derived from the definitions by `list_dependencies`, for `DROP`, `pg_depend` and restores | Stored edges, which catalogs of version 4 lack |

## What it replaced

Whole rows had been allowed only as arguments of ten JSON functions, through three private functions. The records of
`jsonb_each` had been lists of slots that seven places in the binder had to refuse. Both are ordinary values now.

## Limits that follow

A stored record has the fields of the day on which it was written. So a composite type cannot change, and a table's row type
cannot be stored. Lifting that needs column ids in the stored form.
