# A refresh crashes on a grouping over a `UNION ALL`

State: mended
Class: refused
Found by: random bills that were refreshed through random changes

**How it showed.** Every `REFRESH CAPTURE` that met a change got `XX000`, under default settings too. The capture kept its old figures.

**Cause.** One branch of the union was folded, so its rows were parts of groups, and every column of the union counted as a coefficient.
The refresh chose to keep totals for the aggregate above, and took for granted that their keys were no coefficients.

**Fix.** Such an aggregate gets no totals.

**Test.** `groups_over_a_union_with_a_folded_branch_are_refreshed` in `crates/whatif/tests/it/refresh.rs`.
