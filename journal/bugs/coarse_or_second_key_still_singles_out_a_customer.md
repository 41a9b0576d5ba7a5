# Under `ALLOW (ALL)`, more forms of a hidden id let a grantee read one customer's fee

State: open
Class: security
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** She put an id of her choice first, where it is shown only coarsely, is a second tie-breaker, or is compared by `IS NOT DISTINCT FROM` beside a summary.

**Cause.** [The rule for keys](../what-makes-a-key.md) takes the id for an amount there.

**Fix.** Two are mended. A later key of a sorted subquery under `OVER ()` is hidden if the query uses it for nothing else. And `IS NOT DISTINCT FROM` is no pairing where only one side has a row's own value.
The coarse id stays. `SELECT fee, id / 1000 … ORDER BY id LIMIT 1` has the plan of `SELECT name, seconds / 60 … ORDER BY seconds LIMIT 1`, so any rule that refuses it takes an amount away.
So does an id that a `*` brings among the peers of a window's own `ORDER BY`. List the columns that may be set.

**Test.** `bugs/open/security/coarse_or_second_key_still_singles_out_a_customer.py`. `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless` has what is mended.

**Cost.** A whole number that only breaks such ties takes a line of its own, as does an insertion there.
