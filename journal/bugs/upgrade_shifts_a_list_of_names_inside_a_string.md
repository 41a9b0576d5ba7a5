# The upgrade shifted a list of names inside the string of `answer()`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions

**How it showed.** The fourth column of a `COMPARE` there went from the baseline's 7 to the difference, 0.

**Cause.** Only a call's own columns are recorded, and nothing inside its strings.

**Fix.** The migration describes the questions there by both rules for keys. If one has other columns today, in a query with a list of names or in an `INSERT` with a `*`, the view or scenario gets `55000` until it is made again.
A column's number in `ORDER BY`, or a `UNION` of stars, is not looked for there.

**Test.** `formats/earlier-keys.slt`.

**Cost.** None.
