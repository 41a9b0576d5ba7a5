# A constant that fails in an aggregate's order raised no error under a filter that is never true

State: mended
Class: wrong
Found by: the fuzzer

**How it showed.** Seed 10420848 of `whatif-bench fuzz --wide`. `percentile_disc(0.9) WITHIN GROUP (ORDER BY 114 +
2147483646) FILTER (WHERE false)` gave NULL, and in PostgreSQL `22003`. So did `string_agg`.

**Cause.** The filter becomes a `CASE` around the value, which is folded away with it. Only plain aggregates folded
their argument first.

**Fix.** Ordered-set aggregates and `string_agg` do so too (`unless_failing` in `language/src/bind/aggregate.rs`).
They keep the value as it was written, so that stored captures bind to the same plans.

**Test.** `crates/whatif/tests/golden/constant_in_a_filtered_order.slt`.

**Cost.** It [also failed](unneeded_aggregate_fails_on_a_constant.md) where nothing reads the aggregate, until that was mended.
