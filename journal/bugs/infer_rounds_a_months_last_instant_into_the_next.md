# `INFER` rounds a month's last instant into the next

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** `2026-01-31 23:59:59.9999999` became 1 February, from CSV and from Parquet.

**Cause.** A timestamp has microseconds, and is rounded as in PostgreSQL. `lake/src/kept.rs` compares it with a type that has no more.

**Fix.** Plain Parquet loads and external tables did it too. Another program's nanoseconds are rounded down in one place (`exact/src/vector/foreign.rs`), through which rows, bounds and
Iceberg's partitions all pass. A folder's value is cut likewise. `INFER` refuses those that are not zero: in text, in Parquet's timestamps and times, and in `INT96`, which it reads twice to see them.
A text in a plain `COPY` is rounded as in PostgreSQL.

**Test.** `Nanoseconds` in `clients/lakes/test_names_and_types.py`, and `a_later_value_that_an_inferred_type_would_change_is_refused` in `load_inferred.rs`.

**Cost.** pandas' `Timestamp.now()` has only microseconds, but true nanoseconds need a table made beforehand. Tables that were loaded before keep their rounded values.
