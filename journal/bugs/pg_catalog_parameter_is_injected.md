# In a query on `pg_catalog`, a bound parameter can break out of its string

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** `nothing\' OR true --` matched every table.

**Cause.** The tree was printed with the value in it and parsed again, and the printer leaves some quotes undoubled.

**Fix.** The tree goes to the planner as it is.

**Test.** `a_value_in_a_query_on_the_catalog_is_never_read_as_sql` in `whatif/tests/it/protocol.rs`, against PostgreSQL.

**Cost.** None.
