# A `varchar` that `USING` merges was listed as `text`, and some untyped operands were refused

State: mended
Class: wrong
Found by: the test of random descriptions

**How it showed.** A view or a new table of `a JOIN b USING (code)` had a `text` there if the two sides were declared differently. In PostgreSQL it is a `varchar` if the left side is one.
`SELECT + $1` got `42883`, where PostgreSQL takes a `double precision`. So did `stddev($1)`, and `percentile_cont` ordered by `$1`.

**Cause.** The merged column was known only to be one or the other. An untyped operand was read as text or as a boolean.

**Fix.** The merged column has the left side's type (`Declarations::lifted`). Those operands are floats, so the deviation is refused by name, as any of floats is. A table that was made keeps its `text`, which takes the same values.

**Test.** `descriptions.rs` draws queries from `descriptions.grammar`. It holds their descriptions, their parameters' types, their rows for bound values, and the listings of their views and tables to PostgreSQL's.

**Cost.** None.
