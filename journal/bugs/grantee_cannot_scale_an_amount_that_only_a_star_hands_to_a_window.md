# Under `ALLOW (ALL)`, a grantee may not set a whole amount that a `*` hands to a window without an order

State: open
Class: refused
Found by: a tester (a model) of the fixes to purges, grants and dates

**How it showed.** Under `SELECT *, row_number() OVER (PARTITION BY id)`, she gets `42501` for an integer or a date that is only counted, or unused. Version 0.4 allows it.

**Cause.** `is_inherited_id` (`capture/src/exposure/hidden_keys.rs`) takes every such column that breaks ties for an id.

**Fix.** None was tried. [The fix that caused it](coarse_or_second_key_still_singles_out_a_customer.md) stays, since it closes a leak. The owner can add a line that names the column.

**Test.** `bugs/open/refused/grantee_cannot_scale_an_amount_that_only_a_star_hands_to_a_window.py`.

**Cost.** None.
