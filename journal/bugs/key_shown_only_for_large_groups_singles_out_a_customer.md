# A key that is shown only for large groups singles out a customer

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** A user without the table inserted a large fee for a chosen id, and read his bill.

**Cause.** [The new rule](rank_by_id_times_the_fee_singles_out_a_customer.md) took a `CASE` for a copy of the key unless it tested that key.

**Fix.** It is a copy only if no table has a part in its tests, as with `GROUPING()`.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** None.
