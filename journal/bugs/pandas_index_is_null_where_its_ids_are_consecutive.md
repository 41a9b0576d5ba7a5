# A key that pandas wrote as its index is NULL in each file whose keys are evenly spaced

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** An external table, and `COPY` with `FILL_MISSING`, had NULL for the ids 101, 102 and 103.

**Cause.** pandas keeps such an index only in the footer, as a range.

**Fix.** A range that has a name and as many values as the file has rows is the file's last column. Iceberg and Delta do
not see it, as their own readers do not.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_an_index_that_pandas_keeps_in_the_footer_is_a_column`.

**Cost.** `INFER` and `REFRESH COLUMNS` give such files one more column than before.
