# A grantee may set an id that a capture takes a minimum of, and so read one customer's values

State: mended
Class: security
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** Under `ALLOW (ALL)`, `GROUP BY overdue ORDER BY min(id)` told whether a chosen customer was overdue, and `min(id || ':' || fee)` told his fee.

**Cause.** [The rule for keys](../what-makes-a-key.md) did not look at a last `ORDER BY`, and does not take a `min` of several columns for an order.
Nor can it tell from a quantity an id that the query shows, sums, or tests within its own row. Such an id can be set, and so probed; the script does not show that.

**Fix.** [Without `SELECT` on a table, a scenario changes only what a line names](../what-makes-a-key.md#nothing-is-proved-harmless).

**Test.** `rights::whatever_the_query_all_lets_a_grantee_change_nothing`.

**Cost.** A capture that is granted without its tables needs a line for each change.
