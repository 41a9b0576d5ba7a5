# Numbering the items of FROM made relaxed SQL fail on rerun, or be refused

State: mended
Class: wrong
Found by: not recorded

**How it showed.** With two windows over `(SELECT …, 10 / x AS d FROM t) s WHERE x > 0`, relaxed SQL divided by zero in PostgreSQL. With `a.t, b.t` in
`FROM`, `a.t.*`, or `a.t.x` behind an alias or beside `b.t`, `WHY NOT` got `0A000`. Version 0.2.1 explained all of them.

**Cause.** The fix of `relaxed_sql_still_leaves_ties_open`. PostgreSQL does not pull up a subquery that is numbered, and a table that is numbered has no schema, which was taken
from every name that looked like its own.

**Fix.** A schema is dropped only before the table that the binder found there. A table that needs its schema is not numbered, and two windows number nothing over a subquery
that computes a quotient, a cast or the like (`language/src/bind/items.rs`, `peers.rs`).

**Test.** `numbering_rows_loses_no_schema_and_no_guard` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** There, two windows may again take rows that look alike in different orders in PostgreSQL: see `relaxed_sql_numbers_rows_too_coarsely`.
