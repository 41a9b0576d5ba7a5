# A constant failed in a filtered aggregate that PostgreSQL drops

State: mended
Class: refused
Found by: not recorded

**How it showed.** `CASE WHEN false THEN sum(1 / 0) FILTER (WHERE k > 0) END` gets `22012`, and NULL in PostgreSQL. So does such an aggregate in a subquery's unread column. Version 0.2.2 failed on those too.
But it answered `string_agg((1 / 0)::text, ',') FILTER (WHERE false)` in such a `CASE`, which now fails.

**Cause.** A filtered aggregate's arguments are folded as they are bound, before it is known whether anything reads it. The fix of [`filter_hides_the_error_of_a_constant_order`](filter_hides_the_error_of_a_constant_order.md) extended that to `string_agg` and the ordered-set aggregates.

**Fix.** The constant that fails is moved from the argument to the aggregate's value (`function_with_failure` in `bind/aggregate.rs`), where it is folded or dropped like any other. That holds without a filter too. And a subquery's column that fails to be folded is made NULL if nothing names or needs it (`without_unread_failures` in `build/mod.rs`). For a subquery with a limit see [`unread_constant_fails_under_a_limit`](unread_constant_fails_under_a_limit.md).

**Test.** `golden/constant_in_a_filtered_order.slt`.

**Cost.** Each aggregate's argument is folded once more while it is bound.
