# `whatif demo` made its tables again on the same `--data`

State: mended
Class: lost
Found by: a tester (a model)

**How it showed.** Rows that had been added were gone after a restart.

**Cause.** The tour dropped its tables and captures first.

**Fix.** It drops nothing. A folder that has a table or a capture is served as it is. The tables are made in one transaction.

**Test.** `the_demo_shows_its_answers_keeps_serving_and_keeps_what_was_added` in `demo.rs`.

**Cost.** A tour that is stopped after its load is not taken up again.
