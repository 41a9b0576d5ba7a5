# `INFER` took a sheet's title for its header

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** `Prices for the spring,,` gave the names, and the header became a row of texts.

**Cause.** The search for the true header went by the table's names, which had just been taken from the title.

**Fix.** A header must name the columns that have values ([why](../a-first-line-without-a-table.md)).

**Test.** `a_first_line_that_is_not_the_tables_gets_the_options_that_read_the_file` in `load_inferred.rs`.

**Cost.** A file without a header whose first row has words above all its numbers needs a list of columns.
