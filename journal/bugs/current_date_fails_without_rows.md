# An expression over `current_date` alone fails though there is no row

State: open
Class: refused
Found by: not recorded

**How it showed.** `SELECT 1 / (extract(year FROM current_date) * 0) FROM t` gets `22012` on an empty table, which PostgreSQL answers. So does a stable member that fails in an `IN` list of the select list,
and a cast of a comparison with `now()` (seed 10400058 of `whatif-bench fuzz --wide`).
It is what remains of `stable_constant_fails_without_rows`.

**Cause.** The clock is bound as a literal, and so is a cast of a literal. Nothing shows that they were stable, unless a call on a `timestamptz` stands above them. The members of an `IN` list are computed as they are bound.

**Fix.** None has been tried. The binder decides much by whether a value is a literal, so to mark them could change the plans of stored captures.

**Test.** `bugs/open/refused/current_date_fails_without_rows.py`.

**Cost.** None.
