# A prepared `SELECT *` goes on answering after its columns have changed places

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** The client took the cost for the revenue.

**Cause.** Only the types were compared with the description.

**Fix.** The names are too.

**Test.** `a_prepared_statement_fails_once_its_columns_have_other_names` in `whatif/tests/it/protocol.rs`.

**Cost.** None.
