# A change by a table's old name reached the older of two captures, and not the newer

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to questions and editions

**How it showed.** One answer had the table both changed and unchanged.

**Cause.** `check_nothing_is_missed` looked at the tables that are read, and not at other captures.

**Fix.** It gets `42P01`, as it does beside the table itself.

**Test.** `golden/question_is_asked_at_its_place.slt`.

**Cost.** None.
