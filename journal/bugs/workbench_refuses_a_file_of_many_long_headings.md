# The workbench cannot upload a file with 400 long headings

State: open
Class: refused
Found by: a tester (a model) of the workbench

**How it showed.** The server refuses the request. The same tester saw goal seek meet the baseline at −0.01%, where 0 was expected.

**Cause.** An upload's statements travel in its address, and do not fit. The goal seek was not looked into.

**Fix.** None yet. Make the table under **Data**, and load it with `psql`'s `\copy`.

**Test.** `bugs/open/refused/workbench_refuses_a_file_of_many_long_headings.py`, for the upload.

**Cost.** None.
