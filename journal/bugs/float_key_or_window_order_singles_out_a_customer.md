# A user without the table reads a chosen customer's total, if his id is a float, has a scale, or orders a window

State: mended
Class: security
Found by: a tester (a model) of grants

**How it showed.** Under `ALLOW (ALL)` she inserted a huge call for him, and subtracted it from the largest bill.

**Cause.** [The earlier fix](inserted_group_key_singles_out_a_customer.md) took every number with a fraction for an amount, and looked only at a window's partition.

**Fix.** A key's type no longer counts. To exempt an amount only beside another key would leave `GROUP BY id, month` open, and to allow only scaling would still merge ids by rounding. A window's order is a key too, unless its calls read nothing else, as a rank's do.

**Test.** `rights::a_hidden_group_is_not_chosen_by_a_fraction_or_by_a_windows_order`.

**Cost.** Under `ALL`, such a user can no longer set a fee that is carried along in a hidden `GROUP BY`, until the owner adds a line that names it.
