# WHY NOT says no_source, "even with everything relaxed", of an account that an inner join to its empty list has dropped

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Control: the same members in a table, joined by a key.

**Cause.** Switches::inner_join in language/src/bind/relax.rs gives a join a switch only if it has a key equality.

**Fix.** None yet.

**Test.** `bugs/open/wrong/why_not_says_no_source_for_an_empty_array.py`, which is expected to fail.
