# `SKIP` counted a stray CR as a line, and loaded the header

State: mended
Class: wrong
Found by: a tester (a model) of the mends to loads and lakes

**How it showed.** The file's lines ended in LF, and its title had a CR. It came with [a fix](skip_passes_over_a_whole_file_of_cr_lines.md), and was in no release.

**Cause.** A skipped line ended at any CR.

**Fix.** Before rows that end in LF, it cannot be told whether that ends a line. So it gets `22P04`.

**Test.** `load_text::a_skipped_title_says_nothing_of_how_the_rows_end`.

**Cost.** None.
