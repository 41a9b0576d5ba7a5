# relaxed_sql dropped a quote from some names and typed strings

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `text '6'''''` came out with one quote too few.

**Cause.** `sqlparser` does not double a quote that follows a backslash or another quote. Only plain literals were
printed otherwise.

**Fix.** Every string and every quoted name is printed by us.

**Test.** `the_present_and_quotes_are_written_out` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
