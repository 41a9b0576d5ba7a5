# The workbench's upload merges the rows of a CSV file whose quotes are not doubled

State: mended
Class: wrong
Found by: a tester (a model) of the workbench, as a lead

**How it showed.** The lines `1,"TV 55"",100` and `2,"TV 65"",200` were offered as one row, with no error.

**Cause.** A quote inside a field is taken as part of it, so the field ran on into the next line. Only a backslash before the quote was refused.

**Fix.** Such a field is refused whenever it spans lines (`withoutMergedLines` in `workbench/data/records.js`).

**Test.** `test_a_csv_file_that_cannot_be_read_for_certain_names_the_cause` in `clients/workbench.py`.

**Cost.** A true field of several lines is refused too, unless its quotes are doubled.
