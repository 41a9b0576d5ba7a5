# A load with INFER and NEW_FILES of headerless files in folders such as month=3 works once

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The same statement then fails for every new file. Spark and Hive write CSV without a header by default. The first COPY makes (column1,
column2, month). With month=4/ added, it gets 22P04, `missing data for column "month"`, and is told to correct the data. If the later file has gained a field,
that is stored as the month.

**Cause.** crates/load/src/files/inference.rs, `of_text`, lists the files' columns in the statement only while it creates the table. Later, `header::read` takes
every column to be in a file without a header.

**Fix.** `header::read` lets the folders give the last columns to a text without a header, under `INFER`.

**Test.** `a_new_field_never_takes_the_place_of_a_folders_value` in `load_folders.rs`.

**Cost.** None.
