# A statement's question crashed on the counts of the changes that it took over

State: mended
Class: crash
Found by: a tester (a model) of the fixes to questions

**How it showed.** `XX000`, or a false notice that a statement changes no row, if the question also read a changed table that the capture lacks. No release had this.

**Cause.** [A change that is taken over](statement_before_a_question_still_meets_todays_table.md) got no place among the counts.

**Fix.** It gets one.

**Test.** `questions::a_question_counts_its_own_changes_beside_those_that_it_takes_over`.

**Cost.** None.
