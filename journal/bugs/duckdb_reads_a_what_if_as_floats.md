# DuckDB's `postgres_query` loses digits of a `numeric(p,s)` column

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** 8944501234567890123 in a `numeric(20,0)` came back as a `DOUBLE`.

**Cause.** `RowDescription` always had the type modifier -1.

**Fix.** It has a declared precision and scale, provided that the values have that scale (`Field::declared_type`). A
prepared statement whose values no longer fit what it was described with gets `0A000`, as for any other change of type.

**Test.** `parameters::a_result_is_described_with_the_digits_that_are_declared`, and
`listed_types::a_prepared_statement_does_not_send_other_digits_than_it_was_described_with`.

**Cost.** None.
