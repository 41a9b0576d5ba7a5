# A second file's `tax` was loaded as `discount`

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** The first header had just the table's names, and the second another in one place.

**Cause.** A header is taken by place, and nothing compared those of one load's files.

**Fix.** Under plain `HEADER`, each reader holds its file's names for the columns to those of one file (`Headings` in `load/src/delimited/header.rs`) ([why](../a-first-line-without-a-table.md)).

**Test.** `all_files_of_a_load_have_one_header_unless_it_goes_by_name` in `load_text.rs`.

**Cost.** The coordinator reads the start of one file more.
