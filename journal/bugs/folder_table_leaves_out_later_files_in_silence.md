# A folder table leaves out files that arrive under `_late/`, with no notice

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** Only `CREATE EXTERNAL TABLE` named such a file. One that came later was left out of every query and
refresh without a word.

**Cause.** A listing's notices were shown only when columns were taken, and were not a reason to read the folder anew.

**Fix.** A reading has a `Caveat` while a file is left out that is neither a marker nor a checksum, and each statement
of the owner tells of it. The file stays out, as Spark and Arrow leave it out.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_each_statement_tells_of_a_later_file_that_is_left_out`.

**Cost.** None.
