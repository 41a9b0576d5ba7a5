# A default that is a time lost its hours when the column's type changed

State: mended
Class: wrong
Found by: not recorded

**How it showed.** After `ALTER … TYPE timestamp`, a `date DEFAULT TIMESTAMP '2026-01-01 10:00'` gave midnight, and PostgreSQL gives ten o'clock.

**Cause.** Only the value in the column's type was kept. PostgreSQL casts anew what was written.

**Fix.** A column also keeps a date or a time in the type that it was written in.

**Test.** `golden/what_a_write_stores.slt`.

**Cost.** A column has a new field, `uncast_default`, which is safe to lose. Defaults that are already stored lack it.
