# `CREATE TABLE AS` gave a scale to a `CASE` that PostgreSQL does not fold

State: mended
Class: wrong
Found by: a second reader of a fix

**How it showed.** After `CREATE TABLE u AS SELECT CASE WHEN (1, 2) < (1, 3) THEN fee END …` over a `numeric(6,2)`, a later 1.23456 was stored as 1.23. PostgreSQL and version 0.2.2 keep its digits.
So it was with `NOT k = ANY ('{}'::integer[])`, and with `nullif(CASE WHEN true THEN fee END, f)` of a float.

**Cause.** The fix of [`constant_case_loses_the_declared_scale`](constant_case_loses_the_declared_scale.md). Comparisons of rows and with arrays are bound as plain ones, and so were folded. And `nullif` handed on the scale of a value that it casts.

**Fix.** A `CASE` with a row, an `ANY` or an `ALL` keeps all its branches, and `nullif` hands on nothing that was gained (`bind/folded_case.rs`).

**Test.** `golden/declared_types_of_a_new_table.slt`.

**Cost.** Where PostgreSQL does fold such a `CASE`, the column had no scale, as in 0.2.2. [Most of those](folded_case_loses_its_scale_on_the_way_up.md) have it now.
