# A user without the table reads each customer's fee through `lag(fee) OVER (ORDER BY id, fee)`

State: mended
Class: security
Found by: a tester (a model) of the second mends of rights and logs

**How it showed.** Under `ALLOW (ALL)` she inserted a huge row beside each in turn.

**Cause.** [The earlier fix](float_key_or_window_order_singles_out_a_customer.md) exempted a whole order if it had all that the calls read.

**Fix.** A column of the order is exempt only if the calls read no other than that one.

**Test.** `rights::a_hidden_group_is_not_chosen_by_a_fraction_or_by_a_windows_order`.

**Cost.** None.
