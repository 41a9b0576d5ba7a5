# `json_to_recordset` raises no error for a field that the query does not read

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** `SELECT a FROM jsonb_to_recordset('[{"a": 1, "b": "x"}]') x (a int, b int)` gave a row, and `count(*)` counted elements that are no objects. PostgreSQL fails.

**Cause.** Each column is a cast of its own over a series of places, which pruning, filters and limits pass by.

**Fix.** The call's rows are a whole part, as those of a materialised `WITH` query are, and get a side check. Unlike that, they are computed to the end under a `LIMIT` too (`WholeParts::at_once`). A filter that reads all columns was not enough, since other conditions may go before it.

**Test.** The last section of `dialect/json.sql`.

**Cost.** The fields are converted once more, unless the answer converts them all and the call reads no other table. As all side checks do, it errs towards raising nothing where a `LIMIT` may stop the table that the call reads, and in the step of a recursion.
