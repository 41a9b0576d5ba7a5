# Under `ALLOW (ALL)`, a grantee may not scale a `numeric` that both ranks and groups rows

State: open
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** `SET price = price * 2` gets `42501`, though every row shows the price. Version 0.4 allows it, and so does an integer price.

**Cause.** Such a key is grouped by its canonical spelling and shown as its `min`, which `Uses::new` (`capture/src/exposure/uses.rs`) takes for no amount.

**Fix.** Sparing the canonical key did not help, since that is not what is shown. The owner can add a line for the price.

**Test.** `bugs/open/refused/grouping_by_a_numeric_price_takes_it_from_a_grantee.py`.

**Cost.** None.
