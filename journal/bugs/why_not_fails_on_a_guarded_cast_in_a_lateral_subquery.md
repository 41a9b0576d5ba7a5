# WHY NOT gets 22P02 for a cast in a lateral subquery that WHERE guards, though the capture answers

State: mended
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 explains the row.

**Cause.** The first guess was the left join that relaxes a lateral one. But a plain left join answers: its domain repeats the conditions of `WHERE`. One with a switch is not repeated, and the search's second try was that for terms, which only asks whether *any* row needs the subquery.

**Fix.** If a relaxed query fails over terms and the capture has a subquery that can fail, the search is made again by reruns, as a scenario is. Those now take a rerun's second try, which sieves the subquery's domain by the outer rows that are left.

**Test.** The end of `golden/joins_that_drop_rows.slt`.

**Cost.** Such a question is searched twice.
