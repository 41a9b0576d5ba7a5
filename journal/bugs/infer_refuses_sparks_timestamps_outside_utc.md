# In a session that is not in UTC, COPY … INFER refuses every Parquet file with an INT96 timestamp, as Spark, Hive and Impala write. 0.6 loads it

State: mended
Class: refused
Found by: a tester of the fixes of loads (a model)

**How it showed.** INFER makes the column a `timestamp`, and then gives 42804 since that type "would change a value". So it is in a list, and for each later
file.

**Cause.** eef100fd. crates/lake/src/kept.rs, `check_foreign`, now reads the stored clock in the session's zone. An INT96 is marked as UTC (conventions.rs,
`is_in_utc`), but its inferred type has no zone.

**Fix.** A column that has the very type which `INFER` gives to the file's field is compared without the session's zone.

**Test.** `test_infer_cuts_no_nanoseconds_off_a_list_of_sparks_timestamps` in `clients/lakes/test_nested.py`, which now runs in Paris.

**Cost.** None.
