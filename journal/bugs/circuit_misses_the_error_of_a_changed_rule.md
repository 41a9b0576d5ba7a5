# A scenario that makes a join's condition divide by zero gets a figure from a circuit

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A scan and PostgreSQL give 22012. Each call takes the first rule that fits. The scenario adds two rules, of which the second has a unit of 0.
The answer is the baseline's. With `circuits = off`, or if that rule alone is added, it is 22012. An UPDATE of two rules can do the same.

**Cause.** `Pass::matching` (crates/circuit/src/partners.rs) looks for the rows to compute again by one OR of the changed rules' conditions. That stops at the
first that holds, so the failing one is never computed. `with_changed_partner` then unmarks those rows, since their winner comes earlier (`Rule::Outranked`).

**Fix.** A second search marks the rows on which a changed partner's conditions fail, and no winner unmarks them. The first plan was to mark every row that shares its keys with a changed partner. But any product or `LIKE` of columns can fail, and rules often have no keys, so everyday edits of a rule would have recomputed all rows.

**Test.** `a_first_match_fails_in_the_test_of_a_later_candidate` in the circuits' tests, which holds them to a scan's errors.

**Cost.** One more pass over the rows that share keys with a changed partner, if a condition can fail.
