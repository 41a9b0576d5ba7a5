# A scenario, a view or a capture that an earlier version stored can keep that version's mistake

State: open
Class: wrong
Found by: a reader of the documents

**How it showed.** On a folder of 0.2.2, [a scenario over a table that was then
renamed](named_scenario_loses_its_renamed_table.md) gave the baseline, [a view over a capture under a named
scenario](view_misreads_a_replaced_capture.md) mixed up the columns of the replaced capture, and [a captured
count](null_operand_hides_another_operands_error.md) missed a division by zero.
A view with [a question in its `FROM`](view_does_not_bind_its_question.md) mixes up the columns likewise. That was shown by hand, and is in neither script.
On a folder of 0.2, a view and a scenario with `code = N'a '` are silently [read as `'a '`](stored_text_of_0_2_is_refused.md), and so miss
the `'a'` that PostgreSQL finds. So is a capture whose `N'a '` stands beside no sign of comparison.

**Cause.** The fixes go by what is recorded when a table is renamed, a view is made or a query is captured. Earlier
versions did not record it. `N'a '` is respelled so that the definition can still be read.

**Fix.** Those fixes were the attempts, and none was built for the older records. The first cannot be told from a
scenario over a dropped table that the capture never read, which has to be answered. The others could be refused, along
with all the older views and captures of their shapes that are right. [The manual](../../docs/operating.md#upgrading)
says what to make again.

For `N'a '`, only [captures that compare it](misread_capture_keeps_its_rows.md) were made to be refused. Nothing was
tried for views and scenarios.

**Test.** `bugs/open/wrong/older_records_keep_their_mistakes.py` and `bugs/open/wrong/padded_text_of_0_2_keeps_its_spaces.py`.

**Cost.** None.
