# A view of `what_if()` shows one column under another's name once its capture is replaced

State: mended
Class: wrong
Found by: a tester (a model) of upgrades

**How it showed.** The capture got one more column before its last, and the view gave the count of calls as its `fees`. A named scenario that inserts `SELECT * FROM what_if(…)` took the wrong columns too.

**Cause.** The strings of `what_if` go by name, so no binding holds a `*` to its columns.

**Fix.** A view or a scenario notes the columns that it may take by place (`tables/src/called.rs`), and gets `55000` once they have moved. Types are listed by name.
One of an earlier version has no such note: a view is held only to its own columns, and a scenario to nothing until `REFRESH SCENARIO`.

**Test.** `golden/view_over_a_replaced_capture.slt`.

**Cost.** None.
