# A filtered count over a `LIMIT` or a rank singles out a customer

State: mended
Class: security
Found by: a tester (a model) of the fixes

**How it showed.** A user without the table put a chosen id first, and learnt whether he was overdue.

**Cause.** An order counted as harmless if the result's values were made of nothing else, and a `WHERE` is no value.

**Fix.** What is tested above the order counts too.

**Test.** `rights::a_key_is_chosen_under_all_only_where_that_is_proved_harmless`.

**Cost.** None.
