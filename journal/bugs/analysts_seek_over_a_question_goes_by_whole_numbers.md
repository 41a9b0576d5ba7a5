# An analyst's `SEEK` over a question went by whole numbers

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Without `STEP`, an administrator was told 2.42 and an analyst 2.

**Cause.** The column that is given the input was looked for in the statement's own scope, which for an analyst lacks a table that only a question reads.

**Fix.** It is also looked for in the questions' `Reach`.

**Test.** `questions::a_range_goes_by_the_same_places_for_an_analyst`.

**Cost.** None.
