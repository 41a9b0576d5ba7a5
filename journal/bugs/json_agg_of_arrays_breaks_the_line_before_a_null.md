# `json_agg` of arrays puts a line feed before a NULL

State: mended
Class: wrong
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** Only white space differed, but a `json` is its text.

**Cause.** The separator went by the type alone.

**Fix.** It goes by the value, as in PostgreSQL.

**Test.** A line of `dialect/json.sql`.

**Cost.** None.
