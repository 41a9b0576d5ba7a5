# A scenario that makes a join's condition divide by zero gets a figure from a circuit

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A scan and PostgreSQL give 22012. Each call takes the first rule that fits. The scenario adds two rules, of which the second has a unit of 0.
The answer is the baseline's. With `circuits = off`, or if that rule alone is added, it is 22012. An UPDATE of two rules can do the same.

**Cause.** `Pass::matching` (crates/circuit/src/partners.rs) looks for the rows to compute again by one OR of the changed rules' conditions. That stops at the
first that holds, so the failing one is never computed. `with_changed_partner` then unmarks those rows, since their winner comes earlier (`Rule::Outranked`).

**Fix.** None yet.

**Test.** `bugs/open/wrong/circuit_misses_the_error_of_a_changed_rule.py`, which is expected to fail.
