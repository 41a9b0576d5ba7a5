# `SKIP` refused a file of CR lines whose only row had a quoted LF

State: mended
Class: refused
Found by: a tester (a model), as a lead from the code

**How it showed.** It got `22P04`, if the row had no line end of its own.

**Cause.** Any LF was taken to show that the rows end so.

**Fix.** Only one outside quotes is.

**Test.** `load_text::a_quoted_line_feed_says_nothing_of_how_the_rows_end`.

**Cost.** None.
