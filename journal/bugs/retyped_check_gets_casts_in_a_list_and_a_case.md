# After a retyping, CHECK (r IN (n, 1)) over a real takes a row that PostgreSQL refuses, and CHECK (CASE n WHEN 1 …) refuses one that it takes. 0.6 agrees with PostgreSQL

State: mended
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** Control: no retyping.

**Cause.** `cast_operands` (crates/language/src/bind/implicit_casts.rs, 9c087dad) casts a list's columns to `real` as it does its constants, and widens the
subject of a CASE to the type of its result.

**Fix.** The casts are derived for the comparisons that PostgreSQL makes of `IN` and `BETWEEN`, each by itself, and a list of constants becomes an array of its
type. The subject of a `CASE` and what it is compared with get none, as PostgreSQL prints them. The array was found by the new test: `n IN (16777217, 2)` on an
integer that becomes a `real`.

**Test.** `retyped_checks::a_retyped_check_admits_the_rows_that_postgresqls_does`, over 68 pairs of a condition and a change.

**Cost.** After a change of type the condition is shown in PostgreSQL's longer form.
