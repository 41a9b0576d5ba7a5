# Under `ALLOW (ALL)`, a grantee may not scale a `numeric` that both ranks and groups rows

State: mended
Class: refused
Found by: a tester (a model) of the later fixes to dates, views and loads

**How it showed.** `SET price = price * 2` gets `42501`, though every row shows the price. Version 0.4 allows it, and so does an integer price.

**Cause.** Such a key is grouped by its canonical spelling and shown as its `min`, which `Uses::new` (`capture/src/exposure/uses.rs`) takes for no amount.

**Fix.** An aggregate of the very column whose canonical spelling is the key shows that column row by row. Floats had the same fault.

**Test.** `rights::a_price_that_ranks_and_groups_rows_is_scaled_whatever_its_type`.

**Cost.** None.
