# Large statements and values

## Problem

Parsing, binding and planning ran on the writer's event loop without a break. One `INSERT` of
1,000,000 `VALUES` rows (41 MB) held it until storage ended the writer's epoch; the statement was then
executed again, and so it lost 17 epochs and stored nothing. 30,000 adjacent comments held it for
4.5 s. A row of 30 values of 60 MB took 4 GB, and a grammar error beside 400,000 terms overflowed the
stack.

## Options

| Stage | Chosen | Rejected |
|---|---|---|
| Parsing | Another thread, for a text above 64 KiB | Yielding from a hook in the scanner: libpg_query keeps its memory context and error handler per thread, so two parses cannot interleave |
| Binding | A yield every 4,096 steps, which also allows cancellation | Another thread: the binder uses the session's settings and name resolver |
| Optimization | Another thread, after a binder yield or above 16 relations | Yields: its long loops are many, and it touches only the new plan |
| Deep grammar errors | A stack of 64 bytes for each token; the library's frame has 32 | A depth estimate from the tokens: `ISNULL`, `BETWEEN` and casts also form chains |
| Comments | Replaced by spaces beforehand | A limit on their number, which would have left the fault below |

The scanner reads `/**//**/...` as one operator and then backs up, which is quadratic. So are `+-+-`
and, in memory, `SET a.a.a...`; both now have limits. Reading the library's patches also showed that
it treats a comment as a token, so `NOT /* why */ IN` was a syntax error. It accepts `$1` in place of
five kinds of literal too.

A limit on the result row alone would not have been enough for large values: constant folding put all
30 into the plan, and nested calls or 30 subqueries hold as much without any wide row. Folding now has
a budget of 4 MiB. The executor keeps a reference to each value of 64 KiB or more, and counts it until
that reference is the only one.

## Result

Single runs on one writer, at a load average of about 70 on 32 cores.
The stall is the longest response time of a second
connection that sent `SHOW` every 5 ms.

| Statement | Time | Stall | Stall before |
|---|---|---|---|
| `INSERT` of 1,000,000 rows of four columns (two runs) | 6.0 s, 10.9 s | 0.09 s, 0.27 s | Lost epochs |
| 30,000 comments | 0.01 s | 0.01 s | 4.5 s |
| 200,000 statements in one message | 1.6 s | 0.33 s | 2.6 s |
| 30 columns of 60 MB (`54000`) | 0.67 s | 0.05 s | 4.2 s |
| 100,000 `AND` terms on 100 rows | 1.2 s | 0.03 s | 0.46 s until lists counted as work |

## What went wrong

- The extended protocol parsed the 41 MB twice, once to classify the batch and once to execute it,
  because the statement cache skips large texts.
- `check_for_interrupt` reads the clock at every 64th call, which assumes small steps. Work on values
  and long lists now yields by itself. One function call still cannot be interrupted.
- Memory is still about 40 times the text, because a syntax node has the size of its largest kind.
