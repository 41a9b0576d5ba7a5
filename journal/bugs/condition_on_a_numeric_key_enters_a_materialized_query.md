# A condition on a computed key enters a `MATERIALIZED` query, and fails below its join

State: open
Class: refused
Found by: a tester (a model) of the fixes

**How it showed.** `WITH s AS MATERIALIZED (SELECT 100 / seconds AS k FROM calls JOIN good USING (id) GROUP BY 1) SELECT * FROM s WHERE k > 1` gets `22012`, and PostgreSQL answers.

**Cause.** `descend` (language/src/build/fence.rs) asks whether the condition can fail, and not the value it reads.

**Fix.** For keys of `numeric`, float or interval, where [a fix](condition_on_a_numeric_key_spares_no_row.md) had just brought it about: that now takes only stored keys. With an integer key version 0.4 fails too, and nothing was tried.

**Test.** `golden/keys_with_several_spellings.slt`, and for what is left `bugs/open/refused/condition_on_a_numeric_key_enters_a_materialized_query.py`.

**Cost.** None.
