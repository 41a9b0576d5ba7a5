# ADBC cannot run a write with RETURNING: 0A000

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The driver reads every result through `COPY (…) TO STDOUT (FORMAT binary)`, and COPY takes no change. The statement here is the driver's own.

**Cause.** The brackets of `COPY` took only a query.

**Fix.** The parser makes a change of it, whose rows are sent in the form of a `COPY`. So rights, read-only transactions and retries are those of any change, and the lines are made before the commit. To a file it is refused, since no commit could have both the rows and the file.

**Test.** `upserts::copy_sends_the_rows_of_a_change` in `session`.

**Cost.** None.
