# Under `ALL`, a grantee chooses a join's key if it reaches the hidden table through a third

State: mended
Class: security
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** In `accounts JOIN customers USING (id) JOIN offers USING (id)`, she set `offers.id` and read each customer's fee. With `customers` written first she was refused.

**Cause.** Only columns that one test has together were linked.

**Fix.** Links are closed under the query's equalities.

**Test.** `rights::all_lets_nobody_choose_a_key_that_reaches_hidden_rows_through_other_tables`.

**Cost.** More such changes need a line that names them. To change a row of a readable table still picks the rows that it joins, as the manual says.
