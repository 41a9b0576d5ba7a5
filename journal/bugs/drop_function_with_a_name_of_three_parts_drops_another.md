# DROP FUNCTION staging.billing.fee(integer) drops billing.fee, though there is no `staging`

State: mended
Class: lost
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** Calls of such names are answered too. PostgreSQL gives 0A000, and 0.6 gives 42883. Control: a name of two parts.

**Cause.** `in_each_schema` (crates/tables/src/functions.rs) takes a typed a.b.fee for the list of schemas that the search path writes.

**Fix.** A typed `DROP FUNCTION` of three parts gets `0A000`, as in PostgreSQL, before the path has its say. A call of such a name is still answered: the list
of schemas needs a spelling that nobody can type.

**Test.** `a_drop_takes_no_more_than_postgresqls` in `overloads.rs`.

**Cost.** None.
