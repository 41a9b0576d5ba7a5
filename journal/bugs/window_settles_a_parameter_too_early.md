# A parameter without a type got it from a window's keys, and in PostgreSQL from the select list

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `SELECT x * $1, sum(id) OVER w … WINDOW w AS (ORDER BY id + $1)` with 1.5 got `22P02`. With 2, `id / $1 IN (SELECT … WHERE price > $1)` divided integers and gave other rows. `VALUES`, `DISTINCT ON` and the `FILTER` of `string_agg` were out of order too, and beside an interval a parameter became a numeric and not a double.

**Cause.** A call needs its window when it is bound, and operators are numbered as they are written. PostgreSQL binds windows last, and the subquery of `IN` first.

**Fix.** A statement that repeats an untyped parameter is first bound in PostgreSQL's order, only for the types (`bind/rehearsal.rs`). `VALUES` is bound row by row.

**Test.** `protocol::a_parameter_keeps_the_type_of_its_first_use`.

**Cost.** Such a query, and a change with an untyped parameter that reads other tables, is bound twice.
