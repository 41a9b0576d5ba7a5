# After the upgrade, a view that names the columns of a `COMPARE` shows the difference under the name of the baseline

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** Version 0.2.3 gave three columns for a numeric key of a `COMPARE` without `BY`, and 0.4 gives one. A view's names go by place, so its `baseline` went from 20 to 2. Nothing told of it.

**Cause.** No step in `migrate/src/steps` holds a view's stored columns to those that its text has today.

**Fix.** A replaced capture can change the keys too, so the check is made whenever a view over a question is read (`session/src/view_columns.rs`). One with a `COMPARE` or a list of columns gets `55000` if it has lost a column, or goes by place and has others.
A view that picks some columns by a list, a number or a `NATURAL JOIN` shows no such sign, so the migration refuses it (`migrate/src/steps/comparisons.rs`).

**Test.** `whatif/tests/formats/other-columns.slt`, on a folder of 0.2.3.

**Cost.** Such a view is described once more for each statement. The migration cannot bind, so it also refuses a view whose keys are all texts.
