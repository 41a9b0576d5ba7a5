# WHY NOT says no_source, "even with everything relaxed", of an account that an inner join to its empty list has dropped

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Control: the same members in a table, joined by a key.

**Cause.** Switches::inner_join in language/src/bind/relax.rs gives a join a switch only if it has a key equality.

**Fix.** That of [the lateral join](why_not_does_not_relax_a_lateral_join.md), which is the same bug.

**Test.** `golden/joins_that_drop_rows.slt`, and `whatif-bench why-not --whole-rows`.

**Cost.** One more switch for each such join.
