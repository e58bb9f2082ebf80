# Sharing plans between unprepared statements

## Problem

psycopg2, Django and sysbench-tpcc write each value into the statement's text. In a profile of one
writer on TPC-C, the connections' fibers took 38% of the samples: 13% for binding and planning and
5.5% for parsing, before the construction and destruction of operators and trees. With INSERTs of
1,000 rows, binding alone took 19% of the process. An earlier profile of point reads
([parser](sql-parser.md)) had suggested that this cost was small; it is spread over many functions.

## Options

| Design | Outcome |
|---|---|
| Speed up the binder | Not built. No function of the batch's profile has more than 1.7% |
| Replace literals by `$n` in the text, and use the cache of prepared statements | Not built. The grammar needs literals in `varchar(10)`, `interval '1 day'` and `-5`, and `ORDER BY 1` changes its meaning. `SET s = 'too long' WHERE false` would stop failing |
| Replace selected literals in the syntax tree, and run their casts before the execution | Chosen |

A scanner separates a text into its shape and its literals. The second text of a shape creates a
template, so that texts which occur once cost only the scan. The literals that do not become parameters
must be equal for a later text to use that template. Wherever the binder would have converted a
literal, the plan records the cast, and the session applies it before the execution. After any failure,
the statement is parsed and planned from its own text, so errors keep their order and positions.

Plans use no statistics, so a value can influence one only through a `LIKE` prefix, the sorting of a
long `IN` list, or a match with the definition of an index. Those keep their literals.

## Result

CPU time of the writer process per commit, in µs, with one writer and a load average of 80 on 32 cores.
The two builds differ only in whether the cache is consulted. Three alternating runs; this virtual
machine has no instruction counters.

| Work | | Without templates | With |
|---|---|---|---|
| TPC-C, 4 warehouses, 4 clients, 4 s | User | 1,581; 1,753; 1,654 | 751; 730; 903 |
| | Total | 2,669; 2,893; 2,626 | 1,573; 1,688; 1,792 |
| 30 INSERTs of 1,000 rows per second, 3 s | User | 11,839; 11,363; 11,235 | 6,086; 7,777; 8,539 |
| | Total | 13,899; 13,592; 12,693 | 7,583; 9,201; 10,328 |

Scanning, the lookup and the conversions now take 2.2% of the TPC-C profile. The largest remaining cost
is the kernel's, for one `send` per statement. For the batch, it is the descents and page copies of
the three indexes, at 43%.

The whole SQL suite, with its comparisons against PostgreSQL, also passed in a build that creates a
template from the first text of each shape.

## Comments, arguments and subqueries

Frameworks write a request id into a comment, and Django compares with `UPPER('x')`. Such texts were
parsed and planned each time. The content of a block comment is now left out of the shape, and literals in
function calls, `CASE` and subqueries become parameters. A lookup of one row also keeps its template on a
table with a partial index; that change was not timed by itself.

Three such point reads through pgbench with 8 clients on 8 cores, alternating with the same texts plus a
nested comment, which has no template. Writer CPU per statement, in µs:

| | Without templates | With |
|---|---|---|
| User | 50; 55; 57 | 17; 12; 14 |
| Scripts/s | 6,871; 6,329; 5,770 | 21,965; 33,095; 26,341 |

Little is left to gain here on TPC-C. With one writer and 32 clients, parsing and planning do not appear
among the first 220 functions of the profile. The template lookup and the literals take 1.8% of the process,
the operators 14.5%, of which about half is tree searches, and `send` 31%. On the `orm` mix, the template
takes 0.8% and `send` 34%. The statements of TPC-C and of sysbench-tpcc that are not lookups of a primary key were
checked with `EXPLAIN`, and use the expected indexes.

## Not covered

- A batch shares a template only with batches of the same row count, and the same positions of `NULL`
  and of minus signs. `batch-load` always has those; loaders that cut their batches by size gain nothing.
- Texts with line comments, and literals in statements of the extended protocol.
