# One day's file in which every list is empty makes a whole external table unreadable, and its capture cannot be refreshed

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** Pandas and pyarrow write such a column as list<null>. Every query of the table then gets 0A000, also count(*), and INFER gets 42804. A plain
column of only NULLs is taken for any type, as it should be.

**Cause.** crates/lake/src/parquet_file/conventions.rs, `type_of`, makes text[] of a list of no type, and `common_type` finds none beside bigint[] or jsonb.

**Fix.** None yet.

**Test.** `bugs/open/refused/file_of_empty_lists_stops_a_folder.py`, which is expected to fail.
