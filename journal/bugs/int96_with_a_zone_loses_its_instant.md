# A timestamp with a zone becomes a `timestamp` of local clocks, if Arrow wrote it for Spark

State: mended
Class: wrong
Found by: a tester (a model) of lakes and files

**How it showed.** A call of 20 minutes in the night when the clocks go back lasted -40 minutes.

**Cause.** An INT96 is read without a zone, and the column's type came from that. The zone that Arrow had noted was put
back only on the values.

**Fix.** The type and the values follow one `Convention`, so the column is a `timestamptz`.

**Test.** `test_names_and_types.py` in `crates/whatif/tests/clients/lakes`:
`test_an_instant_that_was_written_for_spark_stays_one`.

**Cost.** An external table over such files gets `55000` for the column until `REFRESH COLUMNS`. Tables that `INFER`
made keep their local clocks.
