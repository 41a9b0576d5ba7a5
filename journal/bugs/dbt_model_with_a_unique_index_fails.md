# A dbt model with a unique index could not be built

State: mended
Class: refused
Found by: a tester (a model) of the clients and the operator's tools

**How it showed.** `CREATE UNIQUE INDEX` got `0A000`, though the manual accepts both indexes and `UNIQUE`.

**Cause.** An index was known only by the word after `CREATE`.

**Fix.** It is a unique key, like a `UNIQUE` column.

**Test.** `golden/constraints_follow_their_tables.slt`.

**Cost.** That of [the constraint](../constraints.md).
