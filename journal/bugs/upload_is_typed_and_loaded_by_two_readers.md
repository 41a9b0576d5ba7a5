# An upload lost rows, quotes and digits

State: mended
Class: wrong
Found by: a tester (a model) of the workbench

**How it showed.** Four rows with `Monitor 24"` and `Monitor 27"` loaded as two. After `"Best" plan`, or a change from CRLF to LF, a rate of 0.049 loaded as 0.0.

**Cause.** The page chose types with one CSV reader, and ignored its errors. The server then parted the file by PostgreSQL's rules, under which a quote anywhere opens a quotation.

**Fix.** The page alone parts the file, with csv-parse, whose errors are shown. It sends the fields that it has typed, each in quotes. Papa Parse
could not serve, since it knows one line end for a file and does not tell `""` from an empty field.

**Test.** `test_a_csv_file_is_loaded_as_a_spreadsheet_shows_it` and `test_a_csv_file_that_cannot_be_read_for_certain_names_the_cause` in `clients/workbench.py`.

**Cost.** The page reads a file twice, and its libraries are 87 kB larger. A file that is not in UTF-8 or UTF-16 is refused, where its `COPY` could be given an `ENCODING`.
