# A key of grouping sets and its cast were one key

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `GROUP BY GROUPING SETS (code::text, code)` of a `varchar` showed both in both sets. In PostgreSQL each is NULL in the set of the other. So it was with `x::numeric` and `+k`.

**Cause.** Such a cast computes nothing here, so the two were the same expression.

**Fix.** A `GROUP BY` with grouping sets that has one key both with and without a cast gets `0A000`. By positions, the two are told apart, and an output column is the key that has the same casts.
A cast that does nothing in PostgreSQL either, as `k::integer` of an integer, does not count.

**Test.** `golden/texts_that_are_easily_misread.slt` and `dialect/groupings.sql`.

**Cost.** `s::text` beside `s` is also refused where `s` is not known to be a `text`, as in an older table or a capture.
