# A parameter of an upsert or a `MERGE` had a type for each clause

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** With `$1` for a `timestamp` in one clause and a `date` in another, a prepared `MERGE` stored midnight, and an unprepared one 10:00.

**Cause.** Each clause read an untyped parameter afresh, and a `MERGE` was described with `WHEN MATCHED` first, wherever that stood.

**Fix.** `Binder::write` keeps one type for each parameter. A `MERGE` is first rehearsed with its clauses in the order written.

**Test.** `replies::a_parameter_gets_its_type_from_the_clause_that_is_written_first`.

**Cost.** A `MERGE` with untyped parameters is bound once more. A statement whose first use makes a parameter a text, and whose second needs a number, now gets `42804` as in PostgreSQL.
