# Under `ALLOW (ALL)`, more forms of a hidden id let a grantee read one customer's fee

State: open
Class: security
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** She put an id of her choice first, where it is shown only coarsely, is a second tie-breaker, or is compared by `IS NOT DISTINCT FROM` beside a summary.

**Cause.** [The rule for keys](../what-makes-a-key.md) takes the id for an amount there. The script names the three places.

**Fix.** Their simpler forms are mended. No fix of these was tried. List the columns that may be set.

**Test.** `bugs/open/security/coarse_or_second_key_still_singles_out_a_customer.py`.

**Cost.** None.
