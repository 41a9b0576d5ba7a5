# A question in a sweep's axis fills in a column's captured default

State: open
Class: wrong
Found by: a tester (a model) of the fixes

**How it showed.** After `SET DEFAULT 99`, the question inserted 50 in an axis and 99 alone. Version 0.4 was right.

**Cause.** `Scope::check_places` compares places and types, and no defaults.

**Fix.** None was tried. Name the column, or refresh the capture.

**Test.** `bugs/open/wrong/question_in_an_axis_takes_a_columns_old_default.py`.

**Cost.** None.
