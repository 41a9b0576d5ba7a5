# Under `ALLOW (ALL)`, a window that reads only its order lets a grantee read single rows

State: open
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** A user without the table inserted chosen ids, and read each customer's fee from a sum of the fee times a rank, a count or a gap.

**Cause.** `link_hidden_groups` exempts such a window, though its result weighs a hidden value.

**Fix.** None was tried. Grant such a capture only with lines that insert nothing.

**Test.** `bugs/open/security/rank_by_id_times_the_fee_singles_out_a_customer.py`.

**Cost.** None.
