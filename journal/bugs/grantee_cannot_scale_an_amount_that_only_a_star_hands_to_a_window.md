# Under `ALLOW (ALL)`, a grantee may not set a whole amount that a `*` hands to a window without an order

State: mended
Class: refused
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** Under `SELECT *, row_number() OVER (PARTITION BY id)`, she gets `42501` for an integer or a date that is only counted, or unused. Version 0.4 allows it.

**Cause.** `is_inherited_id` (`capture/src/exposure/hidden_keys.rs`) takes every such column that breaks ties for an id.

**Fix.** The promise is withdrawn, and under `ALL` alone she is still refused. [Without `SELECT` on a table, a scenario changes only what a line names](../what-makes-a-key.md#nothing-is-proved-harmless). With such a line she may scale the amount, whatever the query does with it.

**Test.** `rights::a_price_that_ranks_and_groups_rows_is_scaled_whatever_its_type`.

**Cost.** A capture that is granted without its tables needs a line for each change.
