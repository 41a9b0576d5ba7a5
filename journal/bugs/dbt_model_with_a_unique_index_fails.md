# A dbt model with a unique index could not be built

State: mended
Class: refused
Found by: a tester (a model) of the clients and the operator's tools

**How it showed.** `CREATE UNIQUE INDEX` got `0A000`, though the manual accepts both indexes and `UNIQUE`.

**Cause.** An index was known only by the word after `CREATE`.

**Fix.** It is accepted, with the notice that a `UNIQUE` column gets.

**Test.** `notices::a_unique_index_says_that_it_is_not_enforced`.

**Cost.** None. Like that constraint, it is not enforced.
