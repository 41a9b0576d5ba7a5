# A function whose body is `SELECT sum(k) FROM t`, for its parameter k, gets 0A000 when it is called with a column

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Definition::scope` (crates/language/src/bind/inline.rs) makes parameters outer columns, so crates/language/src/bind/aggregate.rs takes the sum for
the caller's.

**Fix.** None yet.

**Test.** `bugs/open/refused/aggregate_of_a_parameter_is_taken_for_an_outer_one.py`, which is expected to fail.
