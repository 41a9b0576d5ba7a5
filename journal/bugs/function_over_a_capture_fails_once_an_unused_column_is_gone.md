# A function that reads a capture gets `42883: function as stored does not exist`, once the capture is replaced by one without a column that it never read

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Control: a view with the same query, and the function before the capture is replaced.

**Cause.** the body's relation is wrapped by AsStored::around (tables/src/write_out.rs), and that marker is then bound as a plain call.

**Fix.** None of its own. It shows on 46331fe9, and is gone since the binder chooses among overloads.

**Test.** `bugs/mended/function_over_a_capture_fails_once_an_unused_column_is_gone.py`.

**Cost.** None.
