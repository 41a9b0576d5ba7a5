# A scenario's subquery is refused a dropped column behind a `*`. It took the outer row's, and deleted every row

State: open
Class: refused
Found by: a tester of the fixes of binding (a model)

**How it showed.** `DELETE FROM p WHERE grade IN (SELECT grade FROM (SELECT * FROM p WHERE id = 1) x)` deletes one row of three. Once `grade` is dropped it
deletes all three, with no error. So does a renamed column behind a recursion or a sorted union, and the name of today behind `USING (former)`. The program
before b54fca19 answers the first four rightly, and refuses the last. Control: the same scenarios before the ALTER.

**Cause.** language/src/bind. A subquery loses a name that the updated table's row still has, so the name is taken for an outer reference. A `*` hands on only
the former names of the columns that it shows (select.rs, `former_names::of_value`), and so no dropped one. A recursion and the ORDER BY of a set operation make
outputs without `former_names`. `Scope::call_by_former_name` removes the column's name of today.

**Fix.** In part, so that no answer is wrong. A sorted union and a recursion hand former names on. A former name that is found only further out gets `42702` if another scan has it too,
and so does today's name behind `USING (former)`. A dropped column behind a `*`, which 0.6 answered, is thus refused: the `*` would have to hand it on unseen.

**Test.** `bugs/open/refused/former_name_in_a_subquery_goes_to_the_outer_row.py`, which is expected to fail.
