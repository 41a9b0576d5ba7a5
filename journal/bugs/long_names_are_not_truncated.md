# A name of over 63 bytes was not truncated

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A result's column kept its whole name, and two names that agree in their first 63 bytes were two names. In PostgreSQL they are one.

**Cause.** The tokeniser keeps names as they are written.

**Fix.** It still does, so that stored texts keep their meaning. A client's statement has its long names truncated when it is written out, with PostgreSQL's notice, also inside the strings of `what_if` and its kin.
A name that an earlier version stored whole (of a relation, a schema or a column, or in a definition) is left whole, and so stays in reach. `search_path`, `scenario`, and the columns of a Parquet file or of a folder's name find either.

**Test.** `golden/long_names_are_truncated.slt`, `dialect/names.sql`, `long_names_that_version_0_2_stored_stay_in_reach` in `whatif/tests/it/formats.rs`, and `a_long_name_in_a_file_or_a_folder_finds_its_truncated_column` in `session/tests/it/copy_files.rs`.

**Cost.** A statement that has a long name goes through the list of all relations. A name inside a bound parameter of `what_if` is not truncated, and has to be written as it is stored.
