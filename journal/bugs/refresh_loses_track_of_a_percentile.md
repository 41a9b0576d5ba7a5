# A refresh fails on terms that hold a percentile or a mode

State: mended
Class: refused
Found by: `whatif-bench refreshes`, seed 13100026

**How it showed.** `REFRESH CAPTURE` got `XX000`, "the terms lack a row that their definition had", under default settings too. The capture kept its old figures.

**Cause.** An ordered-set aggregate is a window function below its grouping. It gave its result in the first row of each group, and any of several peers could be that.
A refresh computes the removed terms again and looks for them by their values, so it failed once the peers came in another order.

**Fix.** Every row of the group gets the result. `string_agg` still has it in the first only, since its peers are put in order.

**Test.** `an_ordered_aggregate_is_followed_though_its_peers_change_places` in `crates/whatif/tests/it/refresh.rs`.
