# In a file of one column that begins with a blank line, INFER names the column by the header, and then loads the header as a row too

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A list of codes under the heading `code`, below a title and a blank line, is loaded with SKIP 1, HEADER and INFER. The table gets the row
'code', with no notice. A list of numbers becomes text. With two columns the blank line is passed over, and all is right.

**Cause.** crates/load/src/delimited/mod.rs, `first_record`, passes over blank lines with `go_to_record(usize::MAX)`. header.rs, `read`, does not if there is
one column, and takes the blank line for the header.

**Fix.** Blank lines are passed over if the column's name stands below them. Otherwise the first is still the header, as in PostgreSQL, so that no row is lost
under a header without a name.

**Test.** `blank_lines_above_the_header_of_one_column_are_passed_over` in `load_inferred.rs`.

**Cost.** None.
