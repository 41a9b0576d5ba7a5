# `INFER` cut a file of semicolons at its decimal commas

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** Under `plan;fee, EUR`, the line `basic;9,90` became `'basic;9'` and 90.

**Cause.** Another delimiter was looked for only if the header was one field.

**Fix.** One that parts the first records all alike is an error that names it ([why](../a-first-line-without-a-table.md)).

**Test.** `a_first_line_that_is_not_the_tables_gets_the_options_that_read_the_file` in `load_inferred.rs`.

**Cost.** A file of commas whose header and rows all have as many semicolons needs a list of columns.
