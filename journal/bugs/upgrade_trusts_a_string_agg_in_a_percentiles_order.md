# The upgrade trusts a capture whose `string_agg` has a percentile's order

State: mended
Class: wrong
Found by: a reader (a model) of [the fix for new captures](string_agg_takes_the_order_of_a_percentile.md), whose page had it as a cost

**How it showed.** A capture of 0.5 over rows sorted by `id DESC` went on giving `abcd` after the upgrade. PostgreSQL, and the same query without the capture, give `dcba`.

**Cause.** To compare a stored plan with today's, all windows lost their tie-breakers, since any order of peers seemed right. But an order that rows inherit is among those keys.

**Fix.** Two windows are alike only if the tie-breakers of one begin with the other's. A plan does not say which keys were inherited, and versions differ only in how many further ones they add.

**Test.** `migration_from_0_5::a_capture_whose_window_broke_its_ties_otherwise_is_in_doubt`, on a folder that 0.5 made.

**Cost.** Such a capture over rows without an order is in doubt too, though any order was right for it.
