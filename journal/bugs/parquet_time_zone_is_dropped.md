# Midnight in Paris was loaded as the day before

State: mended
Class: wrong
Found by: trials with other programs' files

**How it showed.** A Parquet column of local midnights was stored in a `date` column a day early.

**Cause.** The file's zone was ignored.

**Fix.** A `date` or a `timestamp` gets what that zone's clocks show. The zone is read from the footer by
`lake/src/parquet_file/conventions.rs`, since the library drops it for a column of seconds.

**Test.** `load_parquet::a_zone_holds_though_the_unit_was_changed`.
