# An upload without a header changed its first row

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** With `HEADER` taken out of the `COPY`, −500 became 500.

**Cause.** `csv.js` always sent the columns' cleaned names in the place of line 1.

**Fix.** It does so only if the statement has `HEADER`. The page also says when line 1 has values.

**Test.** `test_a_first_line_is_a_row_as_it_is_once_header_is_taken_out` in `clients/workbench.py`.

**Cost.** None.
