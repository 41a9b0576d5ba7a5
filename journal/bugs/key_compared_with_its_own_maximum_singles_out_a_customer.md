# A key that is compared with its own maximum or mean singles out a customer

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** A user without the table made a chosen id the greatest, and read his fee.

**Cause.** A window's value passed for one of the same row, and whatever was compared with a total for an amount.

**Fix.** A window's value is another row's. A column that is only tested is no amount.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** None.
