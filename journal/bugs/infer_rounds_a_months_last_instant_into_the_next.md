# `INFER` rounds a month's last instant into the next

State: open
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** `2026-01-31 23:59:59.9999999` became 1 February, from CSV and from Parquet.

**Cause.** A timestamp has microseconds, and is rounded as in PostgreSQL. `lake/src/kept.rs` compares it with a type that has no more.

**Fix.** None was built. To refuse such digits would stop pandas' nanoseconds from loading. To cut them off would store another value than a load without `INFER`, or an earlier version, does.

**Test.** `bugs/open/wrong/infer_rounds_a_months_last_instant_into_the_next.py`.

**Cost.** None.
