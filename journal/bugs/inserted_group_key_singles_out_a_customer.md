# Under `ALLOW (ALL)`, a user without the table reads a chosen customer's total, if the capture groups by customer

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** She inserted a huge call for that customer, and subtracted it from the largest bill.

**Cause.** Only columns that the query compares counted as keys, and not those by which it puts a table's rows together.

**Fix.** The key of a grouping, a partition or a `DISTINCT` aggregate counts too, unless the result shows each of its groups with its key. A key that is an amount with a fraction does not count, so that a fee which is carried along in `GROUP BY` can still be scaled.

**Test.** `the_key_of_a_group_that_is_not_shown_is_chosen_only_under_a_line_that_names_it` in `whatif/tests/it/rights.rs`.

**Cost.** Under `ALL`, such a user can no longer insert into that table or set such a key, until the owner adds a line for it.
