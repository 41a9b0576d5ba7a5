# `CREATE TABLE IF NOT EXISTS` settled for an analyst's capture

State: mended
Class: security
Found by: not recorded

**How it showed.** An analyst captured under the name of a table that an administrator's script was yet to make. The script skipped its
`CREATE TABLE IF NOT EXISTS … AS`, and went on to read her rows.

**Cause.** Whatever had the name counted as the table.

**Fix.** A capture or scenario that is neither the user's own nor an administrator's gives `42P07`, as it does without `IF NOT EXISTS`.
A query of a name that only an analyst's capture has still reads that capture. That is how captures are shared, and nothing tells such a query from one that means a missing table.

**Test.** `access::if_not_exists_does_not_settle_for_an_analysts_capture`.

**Cost.** PostgreSQL skips whoever owns the relation.
