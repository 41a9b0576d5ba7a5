# ADBC cannot run a write with RETURNING: 0A000

State: open
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** The driver reads every result through `COPY (…) TO STDOUT (FORMAT binary)`, and COPY takes no change. The statement here is the driver's own.

**Cause.** crates/language/src/bind/query.rs takes the brackets of COPY for a subquery. A mend must not let an error of the export follow the commit.

**Fix.** None yet.

**Test.** `bugs/open/refused/adbc_cannot_read_returning.py`, which is expected to fail.
