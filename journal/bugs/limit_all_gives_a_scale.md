# `CREATE TABLE AS` gave a scale out of a subquery with `LIMIT ALL`

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** Over `(SELECT CASE WHEN true THEN fee END … LIMIT ALL)`, the new column rounded later values that PostgreSQL keeps whole.

**Cause.** `sqlparser` drops `LIMIT ALL`. PostgreSQL reads it as `LIMIT NULL`, and so does not pull the subquery up.

**Fix.** In `CREATE TABLE` we read it so too. Other statements keep their plans, which captures may have stored.

**Test.** `golden/declared_types_of_a_new_table.slt`.

**Cost.** A `WITH` query with `LIMIT ALL` now [loses a scale](folded_case_loses_its_scale_on_the_way_up.md), as one with any other limit does.
