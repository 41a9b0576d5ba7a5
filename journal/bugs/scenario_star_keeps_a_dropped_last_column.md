# A scenario's `*` kept a dropped last column

State: mended
Class: wrong
Found by: a tester (a model) of the last mends to questions, WHY NOT, roles and purges

**How it showed.** `INSERT INTO bills SELECT *, 7 FROM pending` took the dropped column's value for the fee. If another column had been added since, `*` left that out.

**Cause.** The two lists of columns were compared only as far as both went, and new columns at the end were passed over.

**Fix.** A shorter list counts as another. Once columns have moved or gone, a `*` that takes a new one by its place gets `42702`, since the capture has no values for it.

**Test.** `golden/star_in_a_scenario_is_of_today.slt`.

**Cost.** None.
