# trace() has no row for an inner join to unnest or jsonb_array_elements, though that drops the rows with empty lists and repeats the others

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Of three accounts, two are dropped and one is doubled, and trace() tells of no operator at all. A user's function in that place has its row.
Control: the same list through a function in SQL.

**Cause.** dependent_join in language/src/build/decorrelate/mod.rs puts a lateral series on top of its left side, so no join is left to carry the mark.

**Fix.** For a trace, a lateral series is joined as any other lateral side is, and so keeps its mark.

**Test.** `golden/joins_that_drop_rows.slt`.

**Cost.** A trace groups the rows by their lists first.
