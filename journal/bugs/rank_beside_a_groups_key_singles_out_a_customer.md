# Under `ALLOW (ALL)`, a grantee may still set an id that orders rows, and so read one customer's values

State: open
Class: security
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Six forms of capture allow it: `min(rank)` beside a group's key; `id - min(id)` under a name, by a window or a subquery; a comparison with a minimum that is also shown; and `generate_series` or `INTERSECT` above a `LIMIT`. Version 0.4 leaks too.

**Cause.** `met_by`, `search` and `take_in` in `capture/src/exposure` miss those uses of the key.

**Fix.** None was tried.

**Test.** `bugs/open/security/rank_beside_a_groups_key_singles_out_a_customer.py`.

**Cost.** None.
