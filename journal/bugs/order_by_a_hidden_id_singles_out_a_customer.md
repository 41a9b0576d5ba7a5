# A grantee may set an id whose minimum orders a capture's groups, and so read one customer's values

State: open
Class: security
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** Under `ALLOW (ALL)`, `GROUP BY overdue ORDER BY min(id)` told whether a chosen customer was overdue, and `min(id || ':' || fee)` told his fee.

**Cause.** [The rule for keys](../what-makes-a-key.md) does not look at a last `ORDER BY`, nor take a `min` of several columns for an order.
Nor can it tell from a quantity an id that the query shows, sums, or tests within its own row. Such an id can be set, and so probed; the script does not show that.

**Fix.** Three other forms are mended: two with a sorted subquery under `OVER ()`, and a rank beside a coarse key such as `id / 1000`. For these two none was built.
To make every unshown key of a last order a key would also refuse inserts under `GROUP BY month_name ORDER BY min(day)`. An owner who lists the columns that may be set is safe.

**Test.** `bugs/open/security/order_by_a_hidden_id_singles_out_a_customer.py`.

**Cost.** None.
