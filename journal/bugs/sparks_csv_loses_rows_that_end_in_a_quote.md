# Spark's CSV loses rows where values end in a quote

State: mended
Class: wrong
Found by: a tester (a model) of the mends of lakes, CSV and the migration

**How it showed.** `"TV 55\""` and the next row's `"TV 65\""` became one field, and two rows one.

**Cause.** A backslash and a doubled quote left the field open, and the next row's opening quote closed it.

**Fix.** A field that has those three before a delimiter or a line end, and goes on after its closing quote, gets
`22P04` with the option that reads it.

**Test.** `load_text::quotes_that_backslashes_escape_are_not_misread`.

**Cost.** None.
