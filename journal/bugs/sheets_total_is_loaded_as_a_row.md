# A sheet's line of totals was loaded as a row, and nothing said so

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** Every sum was doubled.

**Cause.** Nothing looked for it. PostgreSQL loads it too.

**Fix.** A last line that says `Total` or the like, or has a column's sum, gets a notice (`load/src/totals.rs`) ([why](../a-first-line-without-a-table.md)). That was too little, since drivers show no notice: see [sheets_total_doubles_every_sum](sheets_total_doubles_every_sum.md).

**Test.** `a_last_line_of_totals_is_told_of` in `load_text.rs`.

**Cost.** The numbers of each text's first 1,048,576 rows are added up.
