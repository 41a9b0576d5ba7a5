# Spark's 0001-01-01 was loaded as 30 December 1 BC

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** Dates before 1582 moved by up to ten days.

**Cause.** The footer's note of the Julian calendar was ignored.

**Fix.** `lake/src/parquet_file/conventions.rs` rebases dates and timestamps. A timestamp before 1900 in a zone other than UTC
is refused, since its offset was Java's. The test's files are made by hand, and not by Spark.

**Test.** `load_parquet::sparks_legacy_days_are_those_that_spark_reads`.
