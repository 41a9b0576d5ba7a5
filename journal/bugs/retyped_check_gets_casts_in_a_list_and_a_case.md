# After a retyping, CHECK (r IN (n, 1)) over a real takes a row that PostgreSQL refuses, and CHECK (CASE n WHEN 1 …) refuses one that it takes. 0.6 agrees with PostgreSQL

State: open
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** Control: no retyping.

**Cause.** `cast_operands` (crates/language/src/bind/implicit_casts.rs, 9c087dad) casts a list's columns to `real` as it does its constants, and widens the
subject of a CASE to the type of its result.

**Fix.** None yet.

**Test.** `bugs/open/wrong/retyped_check_gets_casts_in_a_list_and_a_case.py`, which is expected to fail.
