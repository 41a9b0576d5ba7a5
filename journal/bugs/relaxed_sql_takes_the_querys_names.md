# WHY NOT was refused for a query that had one of the names which relaxed SQL adds

State: mended
Class: refused
Found by: not recorded

**How it showed.** A column called `"place in item 1"` or `"column number 2"`, or an alias `"no places"`, got `0A000` where rows had to be numbered.

**Cause.** Those names were fixed.

**Fix.** They get as many leading underscores as it takes for neither the query's text nor a column of its tables to have them (`NewNames` in `language/src/relaxable/numbering.rs`).

**Test.** `the_names_that_are_added_are_not_the_querys` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
