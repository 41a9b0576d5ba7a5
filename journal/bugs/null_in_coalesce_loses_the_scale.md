# CREATE TABLE AS lost the declared scale of `coalesce(price, NULL)`

State: mended
Class: wrong
Found by: not recorded

**How it showed.** Later writes to that column were not rounded, and a `varchar` had no limit.

**Cause.** PostgreSQL takes the column's type from the plan, in which the NULL is gone.

**Fix.** A NULL in `coalesce` does not count.

**Test.** `golden/what_a_write_stores.slt`.

**Cost.** None.
