# Under `ALLOW (ALL)`, more forms of a hidden id let a grantee read one customer's fee

State: mended
Class: security
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** She put an id of her choice first, where it is shown only coarsely, is a second tie-breaker, or is compared by `IS NOT DISTINCT FROM` beside a summary.

**Cause.** [The rule for keys](../what-makes-a-key.md) takes the id for an amount there.

**Fix.** [Without `SELECT` on a table, a scenario changes only what a line names](../what-makes-a-key.md#nothing-is-proved-harmless).

**Test.** `rights::whatever_the_query_all_lets_a_grantee_change_nothing`.

**Cost.** A capture that is granted without its tables needs a line for each change.
