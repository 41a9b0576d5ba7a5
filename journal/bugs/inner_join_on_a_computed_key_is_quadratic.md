# An inner join on a coarse key and a computed one takes time by the square of its rows

State: mended
Class: crash
Found by: a tester (a model) of the promises

**How it showed.** `ON a.region = b.region AND a.day + 1 = b.day`, on 100,000 rows a side, passed a timeout of 5 s. The same `LEFT JOIN` did not.

**Cause.** `Forest::join` (`algebra/src/optimize/order.rs`) takes a key that can fail only for want of another, since it would be computed for rows that match nothing.

**Fix.** Where a join is expected to have 2,000 rows on each side, or to make a million pairs, and 64 for each row, it also hashes on the keys that can fail. [Rows on which they do fail are paired as before](../keys-that-can-fail.md).

**Test.** `failing_keys::a_key_that_can_fail_is_hashed_on_and_fails_only_for_a_row_with_a_partner` in `session`.

**Cost.** Such a join has two copies of each row of a side, if the other side's key can fail. That is in vain where the plain keys were fine enough.
Keys that fail are found a row at a time: with five million such rows, none of which had a partner, a join went from 0.11 s to 1.84 s.
