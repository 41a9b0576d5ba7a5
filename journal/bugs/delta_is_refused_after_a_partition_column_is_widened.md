# A Delta table cannot be read once its partition column has been widened

State: mended
Class: refused
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** After a partition column went from `date` to `timestamp_ntz`, or to a decimal with more places, every
statement got `0A000`.

**Cause.** The log keeps old values as they were written. The kernel, and we with its parser, read them strictly as the
type of today.

**Fix.** The kernel no longer parses them, since we use none of its transforms. A value that it refuses is cast, if it
is a date for a timestamp or has fewer places than the decimal.

**Test.** `test_a_partition_column_that_was_widened` in `crates/whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
