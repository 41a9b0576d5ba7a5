# A condition on a computed key enters a `MATERIALIZED` query, and fails below its join

State: mended
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `WITH s AS MATERIALIZED (SELECT 100 / seconds AS k FROM calls JOIN good USING (id) GROUP BY 1) SELECT * FROM s WHERE k > 1` gets `22012`, and PostgreSQL answers.

**Cause.** `descend` (language/src/build/fence.rs) asks whether the condition can fail, and not the value it reads.

**Fix.** The fence counts the values that a condition takes along. Nearly all arithmetic can fail, and [fences for that have broken sound queries](materialized_is_no_fence.md).
So this one is only marked, and goes up in the second try, with the gates, once the plan has failed on a row.

**Test.** `golden/computed_key_of_a_dropped_row.slt`, `golden/keys_with_several_spellings.slt`.

**Cost.** Such a query runs twice if it fails.
