# `SKIP` passed over a whole file whose lines end in CR

State: mended
Class: lost
Found by: a tester (a model) of the promises

**How it showed.** The title had one quote, or ended in LF. The load succeeded without the file's rows, and `NEW_FILES` remembered it.

**Cause.** The line end was learnt from the lines to be skipped, which were read as CSV for that.

**Fix.** A skipped line ends in any way. The line end is learnt from what follows.

**Test.** `load_text::a_skipped_title_says_nothing_of_how_the_rows_end`.

**Cost.** None.
