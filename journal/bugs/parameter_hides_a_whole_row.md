# `to_jsonb(customer)` in a function with the parameter `customer` gives the argument, and not the row of `customers customer`

State: open
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** `Definition::scope` (crates/language/src/bind/inline.rs) makes parameters outer columns, and any column goes before a whole row.

**Fix.** None yet.

**Test.** `bugs/open/wrong/parameter_hides_a_whole_row.py`, which is expected to fail.
