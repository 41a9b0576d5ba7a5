# Under `ALLOW (ALL)`, a window that reads only its order lets a grantee read single rows

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** A user without the table inserted chosen ids, and read each customer's fee from a sum of the fee times a rank, a count or a gap.

**Cause.** `link_hidden_groups` exempted such a window, though its result weighs a hidden value. It did not look at a `LIMIT` at all.

**Fix.** Three earlier fixes each listed more operators that leak. Now every key of a group, a partition or an order is hidden unless it is proved harmless
(`capture/src/exposure/hidden_keys.rs`): the result has the key itself for each row, or the order's places meet no other value, as in a median. That also closes
`ORDER BY id LIMIT 3`, a result that shows only a part of its key, such as `id % 2`, and a table that is compared with itself inside a `CASE`.
A ranking by a sum, or by a value that the result is made of, refuses only new rows, so the ten largest bills can still be repriced.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** Under `ALL`, a user without the table cannot insert beneath a `LIMIT`, nor set a column that only orders, until the owner adds a line for it.
