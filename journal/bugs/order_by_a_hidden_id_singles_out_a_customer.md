# A grantee may set an id that a capture takes a minimum of, and so read one customer's values

State: open
Class: security
Found by: a tester (a model) of the fixes to grants, dates and views

**How it showed.** Under `ALLOW (ALL)`, `GROUP BY overdue ORDER BY min(id)` told whether a chosen customer was overdue, and `min(id || ':' || fee)` told his fee.

**Cause.** [The rule for keys](../what-makes-a-key.md) did not look at a last `ORDER BY`, and does not take a `min` of several columns for an order.
Nor can it tell from a quantity an id that the query shows, sums, or tests within its own row. Such an id can be set, and so probed; the script does not show that.

**Fix.** A column that only orders the result, and has no fractions, can no longer be set. Rows can still be inserted, or every list with `ORDER BY id` would refuse them; a new row's place tells its neighbours.
The `min` of a text stays. It has the plan of `max(minutes || ':' || name)`, in which an amount ranks. An owner who lists what may be changed is safe.

**Test.** `bugs/open/security/order_by_a_hidden_id_singles_out_a_customer.py`. `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless` has what is mended.

**Cost.** A whole number, a text or a time that only orders the result takes a line of its own.
