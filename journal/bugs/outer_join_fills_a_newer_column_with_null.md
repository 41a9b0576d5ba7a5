# A scenario's outer join inserted NULL into a `NOT NULL` column that is newer than its capture

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** `INSERT INTO t SELECT t.* FROM v LEFT JOIN t …` gave rows of the capture, and `23502` on the table.

**Cause.** A newer column may be filled with its own values, which are sure to fit. An outer join's NULLs passed for those.

**Fix.** If the column is `NOT NULL` and an outer join can pad it, its values count as needed, which gets `42703`.

**Test.** `golden/outer_join_into_a_newer_column.slt`.

**Cost.** That comes also if every row has a partner. Write an inner join, list the columns, or refresh the capture.
