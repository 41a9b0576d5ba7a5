# Under `ALLOW (ALL)`, a grantee may still set an id that orders rows, and so read one customer's values

State: mended
Class: security
Found by: a tester (a model) of the fixes to views, questions and dates

**How it showed.** Six forms of capture allow it: `min(rank)` beside a group's key; `id - min(id)` under a name, by a window or a subquery; a comparison with a minimum that is also shown; and `generate_series` or `INTERSECT` above a `LIMIT`. Version 0.4 leaks too.

**Cause.** `met_by`, `search` and `take_in` in `capture/src/exposure` miss those uses of the key.

**Fix.** The code listed the uses that leak. Now it lists those that are harmless, and [every other use makes a key](../what-makes-a-key.md).

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** Under `ALL`, a user without the table can no longer set a column that ranks rows and is shown only as a `min` or `max` beside other values, nor one whose difference from another row's is only tested. A line that names the column allows both.
