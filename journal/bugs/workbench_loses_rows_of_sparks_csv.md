# The workbench made one row of two, if a CSV had Spark's backslash before a quote

State: mended
Class: wrong
Found by: a tester (a model) of files, lakes and the operator's tools

**How it showed.** Of three products, two ended in an inch mark. The page loaded two rows, one with another's price.

**Cause.** The page parts the fields itself, and quotes them anew. So the server's check never saw the backslash.

**Fix.** The page refuses a field that goes on after `\"`, and names the cause.

**Test.** `test_a_csv_file_that_cannot_be_read_for_certain_names_the_cause` in `clients/workbench.py`.

**Cost.** None.
