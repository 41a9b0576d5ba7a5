# An expression over `current_date` alone failed though there was no row

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT 1 / (extract(year FROM current_date) * 0) FROM t` gets `22012` on an empty table, which PostgreSQL answers. So does a stable member that fails in an `IN` list of the select list,
and a cast of a comparison with `now()` (seed 10400058 of `whatif-bench fuzz --wide`).
It is what remains of `stable_constant_fails_without_rows`.

**Cause.** The clock is bound as a literal, and so is a cast of a literal. Nothing shows that they were stable, unless a call on a `timestamptz` stands above them. The members of an `IN` list are computed as they are bound.

**Fix.** A statement whose constants fail is bound again with its stable values marked (`bind/stable.rs`). One that binds at once keeps its plan, so stored captures are not touched. A stable member of an `IN` list that fails is left for a row to compute.

**Test.** `golden/the_clock_fails_only_for_a_row.slt`.

**Cost.** A statement that has a stable value and a constant that fails is bound twice.
